#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

// Title search. It ignores letter case, diacritics, punctuation and the Unicode normalization form.
namespace wavelength {

// Better matches compare less.
enum class SearchRank { kExactName, kNamePrefix, kInName, kInAnyField };

// The searchable fields of one title, in folded form.
struct SearchDocument {
  SearchDocument() = default;
  SearchDocument(std::string_view title_id, std::string_view title_name,
                 std::string_view description);

  std::string id;
  std::string name;
  std::string all_fields;
};

class SearchQuery {
 public:
  explicit SearchQuery(std::string_view text);

  bool empty() const { return words_.empty(); }
  // Absent unless every word of the query occurs in `document`.
  std::optional<SearchRank> RankDocument(const SearchDocument& document) const;

 private:
  bool MatchesAllWords(const std::string& text) const;

  std::string phrase_;
  // Without duplicates, so that repeating a word does not multiply the cost of a search.
  std::vector<std::string> words_;
};

}  // namespace wavelength
