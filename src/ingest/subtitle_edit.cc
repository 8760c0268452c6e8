#include "ingest/subtitle_edit.h"

#include <xxhash.h>

#include <algorithm>
#include <map>

#include "base/file.h"
#include "catalog/catalog_format.h"
#include "media/title_files.h"
#include "replication/title_manifest.h"

namespace wavelength {
namespace {

namespace fs = std::filesystem;

// 0 if no file has the language.
uint64_t ComputeChecksum(const WebVttFiles& files, const std::string& language) {
  const auto file = std::ranges::find(files, language, &WebVttFile::language);
  return file == files.end() ? 0 : XXH3_64bits(file->text.data(), file->text.size());
}

// Gives `files` the file that `other_files` has for `language`, or none.
void CopyLanguage(const WebVttFiles& other_files, const std::string& language, WebVttFiles& files) {
  const auto other = std::ranges::find(other_files, language, &WebVttFile::language);
  const auto file = std::ranges::find(files, language, &WebVttFile::language);
  if (other == other_files.end()) {
    if (file != files.end()) files.erase(file);
  } else if (file == files.end()) {
    files.push_back(*other);
  } else {
    *file = *other;
  }
}

// The schedules are copied, so they need no frame index.
Status WriteEditedCatalog(const fs::path& base_file, const WebVttFiles& files,
                          uint64_t content_hash, const fs::path& output_file) {
  WL_ASSIGN_OR_RETURN(const std::string bytes, ReadFile(base_file));
  std::vector<uint64_t> words(bytes.size() / sizeof(uint64_t));
  bytes.copy(reinterpret_cast<char*>(words.data()), std::span(words).size_bytes());
  WL_ASSIGN_OR_RETURN(const auto titles, DecodeCatalogIndex(words, words.size()));
  if (titles.size() != 1)
    return MakeInvalidArgument("{} holds {} titles instead of 1", base_file.native(),
                               titles.size());
  const auto ladder =
      std::span(words).subspan(titles[0].ladder_offset, titles[0].ladder_word_count);
  PrecomputedTitle title{titles[0].entry, {ladder.begin(), ladder.end()}};
  TitleMetadata& metadata = title.entry.metadata;
  metadata.subtitle_languages.clear();
  // Only its content hash tells the traces of two synthetic titles apart.
  if (!metadata.recipe) metadata.content_hash = content_hash;
  for (const auto& [language, text] : files) {
    metadata.subtitle_languages.push_back(language);
    metadata.content_hash = XXH3_64bits_withSeed(text.data(), text.size(), metadata.content_hash);
  }
  title.entry.version = ComputeTitleVersion(title.entry);
  return WriteCatalogFile(output_file, std::span(&title, 1));
}

}  // namespace

pb::SubtitleTimeline EncodeTimeline(const SubtitleTimeline& timeline) {
  // The title's record must stay small. A later subtitle file of a source with more gaps is late
  // after the last one that is kept.
  constexpr int kMaxGapCount = 512;
  pb::SubtitleTimeline message;
  message.set_timecode(timeline.timecode);
  message.set_frame_rate(timeline.frame_rate);
  message.set_start_us(timeline.start.count());
  for (const TimelineGap& gap : timeline.gaps) {
    if (message.gaps_size() == kMaxGapCount) break;
    pb::SubtitleTimeline::Gap& entry = *message.add_gaps();
    entry.set_start_us(gap.start.count());
    entry.set_end_us(gap.end.count());
  }
  return message;
}

SubtitleTimeline DecodeTimeline(const pb::SubtitleTimeline& message) {
  SubtitleTimeline timeline{message.timecode(), message.frame_rate(), Duration(message.start_us())};
  for (const pb::SubtitleTimeline::Gap& gap : message.gaps())
    timeline.gaps.push_back({Duration(gap.start_us()), Duration(gap.end_us())});
  return timeline;
}

Result<WebVttFiles> ReadWebVttFiles(const fs::path& directory,
                                    std::span<const std::string> languages) {
  WebVttFiles files;
  for (const std::string& language : languages) {
    WL_ASSIGN_OR_RETURN(std::string text, ReadFile(directory / GetSubtitleFileName(language)));
    files.push_back({language, std::move(text)});
  }
  return files;
}

void OverrideSubtitles(const WebVttFiles& added_files,
                       std::span<const std::string> removed_languages, WebVttFiles& files,
                       pb::TitleSource& source) {
  const auto override_language = [&](const std::string& language) {
    // After an earlier override, `files` no longer has the track of the sources.
    source.mutable_overridden_checksums_by_language()->insert(
        {language, ComputeChecksum(files, language)});
    CopyLanguage(added_files, language, files);
  };
  for (const std::string& language : removed_languages) override_language(language);
  for (const WebVttFile& file : added_files) override_language(file.language);
}

void KeepOverrides(const WebVttFiles& published_files, const pb::TitleSource& published_source,
                   WebVttFiles& files, pb::TitleSource& source) {
  const auto& overridden = published_source.overridden_checksums_by_language();
  // Sorted, so that the version does not depend on the order of a hash table.
  for (const auto& [language, former_checksum] :
       std::map<std::string, uint64_t>(overridden.begin(), overridden.end())) {
    const uint64_t checksum = ComputeChecksum(files, language);
    if (checksum != 0 && checksum != former_checksum) continue;
    (*source.mutable_overridden_checksums_by_language())[language] = checksum;
    CopyLanguage(published_files, language, files);
  }
}

Result<pb::TitleManifest> WriteEditedTitle(const pb::TitleManifest& base,
                                           const fs::path& base_directory, const WebVttFiles& files,
                                           const fs::path& output_directory) {
  std::vector<pb::TitleFile> media_files;
  std::string catalog_name;
  uint64_t media_hash = 0;
  for (const pb::TitleFile& file : base.files()) {
    if (file.name().ends_with(kCatalogFileExtension)) catalog_name = file.name();
    if (!IsMediaFileName(file.name())) continue;
    media_files.push_back(file);
    const uint64_t checksum = file.checksum();
    media_hash = XXH3_64bits_withSeed(&checksum, sizeof(checksum), media_hash);
  }
  WL_RETURN_IF_ERROR(WriteEditedCatalog(base_directory / catalog_name, files, media_hash,
                                        output_directory / catalog_name));
  for (const auto& [language, text] : files) {
    WL_RETURN_IF_ERROR(WriteFileAtomically(output_directory / GetSubtitleFileName(language), text,
                                           {.sync = false}));
  }
  WL_ASSIGN_OR_RETURN(pb::TitleManifest manifest, BuildTitleManifest(output_directory));
  for (const pb::TitleFile& file : media_files) {
    *manifest.add_files() = file;
    std::error_code error;
    const fs::path path = fs::absolute(base_directory / file.name(), error);
    if (fs::exists(path, error)) fs::create_symlink(path, output_directory / file.name(), error);
    if (error) return MakeError(ErrorCode::kIo, "{}: {}", path.native(), error.message());
  }
  std::ranges::sort(*manifest.mutable_files(), {}, &pb::TitleFile::name);
  return manifest;
}

}  // namespace wavelength
