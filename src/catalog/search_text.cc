#include "catalog/search_text.h"

#include <fmt/format.h>
#include <unicode/normalizer2.h>
#include <unicode/translit.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "base/check.h"

namespace wavelength {
namespace {

// Removes diacritics and punctuation, and maps letters such as ø and œ to ASCII.
constexpr const char* kTransliteration =
    "NFD; [\\u0300-\\u036F] Remove; Latin-ASCII; [[:Punctuation:]`] Remove; NFC";

// ICU's transliterator takes microseconds for each character, so its results are cached. Unicode's
// size bounds the cache.
std::string TransliterateText(const icu::UnicodeString& text) {
  static std::mutex mutex;
  static std::unordered_map<UChar32, std::string> replacements;
  static const std::unique_ptr<icu::Transliterator> kTransliterator = [] {
    UErrorCode error = U_ZERO_ERROR;
    return std::unique_ptr<icu::Transliterator>(
        icu::Transliterator::createInstance(kTransliteration, UTRANS_FORWARD, error));
  }();
  WL_CHECK(kTransliterator != nullptr);

  std::string result;
  const std::lock_guard lock(mutex);
  for (int32_t index = 0; index < text.length(); index = text.moveIndex32(index, 1)) {
    const auto [entry, is_new] = replacements.try_emplace(text.char32At(index));
    if (is_new) {
      icu::UnicodeString character(entry->first);
      kTransliterator->transliterate(character);
      character.toUTF8String(entry->second);
    }
    result += entry->second;
  }
  return result;
}

// The words of the result are separated by single spaces.
std::string FoldText(std::string_view text) {
  UErrorCode error = U_ZERO_ERROR;
  // Static, because ThreadSanitizer cannot see the lock around ICU's own initialization.
  static const icu::Normalizer2* const kNormalizer =
      icu::Normalizer2::getNFKCCasefoldInstance(error);
  WL_CHECK(kNormalizer != nullptr);
  icu::UnicodeString characters = icu::UnicodeString::fromUTF8(text);
  characters.findAndReplace(u"´", u"'");  // NFKC would turn this apostrophe into a space.
  std::string folded = TransliterateText(kNormalizer->normalize(characters, error));
  std::ranges::replace_if(folded, [](unsigned char byte) { return byte < ' '; }, ' ');
  const auto are_spaces = [](char left, char right) { return left == ' ' && right == ' '; };
  folded.erase(std::ranges::unique(folded, are_spaces).begin(), folded.end());
  return boost::trim_copy(folded);
}

}  // namespace

SearchDocument::SearchDocument(std::string_view title_id, std::string_view title_name,
                               std::string_view description)
    : id(FoldText(title_id)),
      name(FoldText(title_name)),
      all_fields(fmt::format("{} {} {}", id, name, FoldText(description))) {}

SearchQuery::SearchQuery(std::string_view text) : phrase_(FoldText(text)) {
  if (!phrase_.empty()) boost::split(words_, phrase_, boost::is_any_of(" "));
  std::ranges::sort(words_);
  words_.erase(std::ranges::unique(words_).begin(), words_.end());
}

std::optional<SearchRank> SearchQuery::RankDocument(const SearchDocument& document) const {
  if (!MatchesAllWords(document.all_fields)) return std::nullopt;
  if (document.name == phrase_ || document.id == phrase_) return SearchRank::kExactName;
  if (document.name.starts_with(phrase_)) return SearchRank::kNamePrefix;
  return MatchesAllWords(document.name) ? SearchRank::kInName : SearchRank::kInAnyField;
}

bool SearchQuery::MatchesAllWords(const std::string& text) const {
  return std::ranges::all_of(
      words_, [&](const std::string& word) { return text.find(word) != std::string::npos; });
}

}  // namespace wavelength
