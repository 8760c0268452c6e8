#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace wavelength {

struct SourceTrack {
  int stream_index = 0;
  std::string codec;
  std::string language;  // Lower-case letters, digits and hyphens; "und" if unknown.
  Duration start{};      // From the start of the file.
  Duration end{};
  Bytes size;
  bool has_preroll = false;  // An edit list hides some of its packets.
};

// What ingest needs to know about one media file.
struct SourceMedia {
  std::filesystem::path path;
  SourceTrack video;
  int64_t pixel_count = 0;
  bool is_interlaced = false;
  bool is_high_dynamic_range = false;
  std::vector<SourceTrack> audio_tracks;  // The default track first.
  std::vector<SourceTrack> subtitle_tracks;
};

// Reads every packet without decoding. Refuses a file that has no video or is truncated.
Result<SourceMedia> ProbeSource(const std::filesystem::path& path);

// Returns `tag` in lower case if it has the form of a language tag, and "und" otherwise.
std::string NormalizeLanguageTag(std::string_view tag);

}  // namespace wavelength
