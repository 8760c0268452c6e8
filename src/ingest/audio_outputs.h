#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "ingest/data_bursts.h"
#include "ingest/dual_mono.h"
#include "ingest/ingest_observer.h"
#include "ingest/source_probe.h"

// Decides which channels of a source form each audio track of its title.
namespace wavelength {

inline constexpr int kTitleSampleRate = 48'000;

// One audio track of the title.
struct AudioOutput {
  // FFmpeg filters that give its sound. The input `input_index` is `burst_file` if there is one,
  // and otherwise the source.
  std::string FormatSourceFilter(size_t input_index) const;
  std::vector<SourceChannel> ListChannels() const;
  // Whether it is anything but one whole track of the source.
  bool is_assembled() const { return !mono_streams.empty() || !channel_indexes.empty(); }

  SourceTrack track;  // With `mono_streams`, the first one, extended to span them all.
  std::map<size_t, int> mono_streams;  // Stream indexes, by FFmpeg's number of the channel.
  std::vector<int> channel_indexes;    // The one or two channels of `track` that it has.
  // If not empty, `channel_indexes` applies only in these, and the other parts are stereo.
  std::vector<TimeRange> dual_mono_ranges;
  // The AC-3 that its PCM channels carry, in FFmpeg's format "spdif". `track` describes that.
  std::filesystem::path burst_file;
};

// The default track first. The results may refer to files in `scratch_directory`. Refuses a source
// whose only sound is data that cannot be decoded.
Result<std::vector<AudioOutput>> PlanAudioOutputs(const SourceMedia& source,
                                                  const std::filesystem::path& scratch_directory,
                                                  const IngestObserver& observer);

}  // namespace wavelength
