#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "catalog/title_rights.h"

namespace wavelength {

enum class SourceKind {
  kMedia,   // One file, from which a ladder is encoded.
  kLadder,  // Aligned renditions, which are copied.
  kTrace,   // Frame sizes, which become a synthetic title.
};

struct SubtitleFile {
  std::filesystem::path path;
  std::string language;
};

// The sources of one title.
struct IngestJob {
  std::string GetName() const;

  std::string title_id;
  // If absent, a published title keeps its own; a new one is named after its file.
  std::optional<std::string> name;
  std::optional<std::string> description;
  SourceKind kind = SourceKind::kMedia;
  std::vector<std::filesystem::path> files;  // Empty to keep the media of a published title.
  // Without `files`, each adds or replaces the track of its language.
  std::vector<SubtitleFile> subtitle_files;
  std::vector<std::string> removed_subtitle_languages;  // Only without `files`.
  RightsChange rights;
};

// The arguments of `wavelength ingest` that select titles.
struct IngestInputs {
  std::vector<std::filesystem::path> paths;  // Media files, traces, manifests and directories.
  bool is_ladder = false;                    // `paths` are the renditions of one title.
  // Each requires that the inputs are one title.
  std::optional<std::string> title_id;
  std::optional<std::string> name;
  std::optional<std::string> description;
  std::vector<std::string> removed_subtitle_languages;
  // Selects one of `part_count` disjoint shares of the titles; see GetPartIndex.
  size_t part_count = 1;
  size_t part_index = 0;
  RightsChange rights;  // For every title.
};

struct IngestJobList {
  std::vector<IngestJob> jobs;  // Their title IDs are valid, distinct and in the form NFC.
  std::vector<Error> errors;    // One for each input or manifest row that gives no job.
  std::vector<std::string> warnings;
  // The files of directories that are no known video, trace, manifest or subtitles.
  std::map<std::string, int> skipped_counts_by_extension;
};

// The part that gets the title at `entry_index` of the inputs. The parts' counts differ by at most
// 1, and titles that are appended to the inputs move no other.
size_t GetPartIndex(size_t entry_index, size_t part_count);

// Fails only if the arguments contradict each other or select nothing.
Result<IngestJobList> ListIngestJobs(const IngestInputs& inputs);

}  // namespace wavelength
