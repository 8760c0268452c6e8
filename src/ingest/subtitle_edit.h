#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "ingest/subtitle_origin.h"
#include "protocol/title.pb.h"

// Makes a version of a title that has the media of another, and other subtitles.
namespace wavelength {

struct WebVttFile {
  bool operator==(const WebVttFile&) const = default;

  std::string language;
  std::string text;
};
using WebVttFiles = std::vector<WebVttFile>;

pb::SubtitleTimeline EncodeTimeline(const SubtitleTimeline& timeline);
SubtitleTimeline DecodeTimeline(const pb::SubtitleTimeline& message);

Result<WebVttFiles> ReadWebVttFiles(const std::filesystem::path& directory,
                                    std::span<const std::string> languages);

// Adds each of `added_files` to `files` or replaces the one of its language, and erases
// `removed_languages`. Records in `source` that they override what the title's sources give.
void OverrideSubtitles(const WebVttFiles& added_files,
                       std::span<const std::string> removed_languages, WebVttFiles& files,
                       pb::TitleSource& source);

// `files` are newly converted from the sources. Applies the overrides of the published title to
// them, except where the sources have got another track of that language, and records those in
// `source`.
void KeepOverrides(const WebVttFiles& published_files, const pb::TitleSource& published_source,
                   WebVttFiles& files, pb::TitleSource& source);

// `base_directory` has the catalog file of `base`. Fills the empty `output_directory` with `files`,
// a catalog file that lists them, and a link to each media file that `base_directory` has. Returns
// the new version's manifest, which lists all media files of `base`.
Result<pb::TitleManifest> WriteEditedTitle(const pb::TitleManifest& base,
                                           const std::filesystem::path& base_directory,
                                           const WebVttFiles& files,
                                           const std::filesystem::path& output_directory);

}  // namespace wavelength
