#pragma once

#include <atomic>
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

// An immutable, thread-safe view of one version of a title. References into it, recipe().trace
// included, are valid for its lifetime.
class Title {
 public:
  // Fills its argument with the title's ladder.
  using LadderReader = std::function<Status(std::span<uint64_t>)>;

  // `storage` owns `ladder_words` and the recipe's trace.
  Title(TitleIndexEntry entry, WordSpan ladder_words, std::shared_ptr<const void> storage);
  // `read_ladder` is called once the precomputed data is needed.
  Title(TitleIndexEntry entry, size_t ladder_word_count, LadderReader read_ladder,
        std::shared_ptr<const void> storage);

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

  // Checks the checksum and the values of the precomputed data. No call reads it after a success,
  // or within a second after a failure.
  Status VerifyChecksums() const;
  // Calls VerifyChecksums(), and is empty if that fails. A title from a TitleRegistry lookup has
  // passed it.
  RenditionLadder renditions() const;

 private:
  Status LoadRenditions() const;

  TitleIndexEntry entry_;
  WordSpan ladder_words_;  // Unless read_ladder_ is set.
  std::shared_ptr<const void> storage_;
  LadderReader read_ladder_;
  size_t ladder_word_count_ = 0;
  mutable std::atomic<bool> is_loaded_ = false;
  mutable std::mutex load_mutex_;  // Guards the following members until is_loaded_ is set.
  mutable std::vector<uint64_t> ladder_copy_;
  mutable std::vector<Rendition> renditions_;
  mutable Status load_status_;
  mutable Instant next_load_time_ = Instant::min();
};

using TitleList = std::vector<std::shared_ptr<const Title>>;

}  // namespace wavelength
