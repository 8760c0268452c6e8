#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "ingest/ingest_job.h"
#include "ingest/ingest_observer.h"
#include "ingest/source_probe.h"
#include "ingest/subtitle_origin.h"

namespace wavelength {

struct SubtitleSources {
  std::vector<SubtitleFile> files;
  SubtitleTimeline file_timeline;
  // With the times of their own files. `video.start` is the time at which the title starts.
  std::vector<SourceMedia> media;
  std::optional<SourceMedia> captioned_video;
  Duration title_duration{};
};

SubtitleTimeline GetSubtitleTimeline(const SourceMedia& source);

// Writes a WebVTT file to `output_directory` for each subtitle file, text track and caption
// channel, timed from the first video frame. Omits one without cues, and a track whose language an
// earlier source has. Returns their languages; a repeated language gets a suffix, as in "eng-2".
Result<std::vector<std::string>> ConvertSubtitles(const SubtitleSources& sources,
                                                  const std::filesystem::path& output_directory,
                                                  const IngestObserver& observer);

}  // namespace wavelength
