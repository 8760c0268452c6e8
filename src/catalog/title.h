#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "media/synthetic_recipe.h"
#include "smoothing/rendition.h"

namespace wavelength {

// What the publisher of a title states about it.
struct TitleMetadata {
  std::string id;
  std::string name;
  std::string description;
  std::vector<std::string> audio_languages;
  std::vector<std::string> subtitle_languages;
  // A hash of the title's media and subtitle files, so that other bytes give another version.
  uint64_t content_hash = 0;
  std::optional<SyntheticRecipe> recipe;  // Absent for MPEG-TS media.
};

// One title's entry in the index of a catalog file.
struct TitleIndexEntry {
  TitleMetadata metadata;
  uint64_t version = 0;
  Duration duration{};
  uint32_t frame_count = 0;
  int rendition_count = 0;
  uint64_t ladder_checksum = 0;
};

// An immutable, thread-safe view of one version of a title. It keeps its catalog file mapped, so
// references into it, recipe().trace included, are valid for its lifetime.
class Title {
 public:
  // `storage` owns `ladder_words` and the recipe's trace.
  Title(TitleIndexEntry entry, WordSpan ladder_words, std::shared_ptr<const void> storage);

  // Returns a title that does not refer to the catalog file, in which this must be the only title.
  // `read_file` returns that file's contents, and is called once the precomputed data is needed.
  std::shared_ptr<const Title> CopyToMemory(std::function<Result<std::string>()> read_file) const;

  const std::string& id() const { return entry_.metadata.id; }
  // A hash of the ID and the content; never 0.
  uint64_t version() const { return entry_.version; }
  const std::string& name() const { return entry_.metadata.name; }
  const std::string& description() const { return entry_.metadata.description; }
  const TitleMetadata& metadata() const { return entry_.metadata; }
  Duration duration() const { return entry_.duration; }
  uint32_t frame_count() const { return entry_.frame_count; }
  int rendition_count() const { return entry_.rendition_count; }
  bool is_synthetic() const { return entry_.metadata.recipe.has_value(); }
  const SyntheticRecipe& recipe() const { return entry_.metadata.recipe.value(); }

  // Checks the checksum and structure of the precomputed data. Only the first call reads it.
  Status VerifyChecksums() const;
  // Calls VerifyChecksums(), and is empty if that fails. A title from a TitleRegistry lookup has
  // passed it.
  RenditionLadder renditions() const;

 private:
  Result<WordSpan> ReadLadderWords() const;
  const Result<std::vector<Rendition>>& LoadRenditions() const;

  TitleIndexEntry entry_;
  WordSpan ladder_words_;
  std::shared_ptr<const void> storage_;
  // If set, the ladder is the last ladder_word_count_ words of what it returns.
  std::function<Result<std::string>()> read_file_;
  size_t ladder_word_count_ = 0;
  mutable std::vector<uint64_t> ladder_copy_;
  mutable std::once_flag load_flag_;
  mutable Result<std::vector<Rendition>> renditions_;
};

using TitleList = std::vector<std::shared_ptr<const Title>>;

}  // namespace wavelength
