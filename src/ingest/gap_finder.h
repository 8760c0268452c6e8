#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/units.h"

namespace wavelength {

// An interval in which no audio or video track has a packet. Times count from the file's start.
struct TimelineGap {
  Duration start{};
  Duration end{};
};

// Of the intervals between the consecutive frames of one track.
struct GapStatistics {
  Duration longest_interval{};
  Duration total_excess{};  // By which they exceed 1 s.
  Duration initial_span{};  // The sum of the first two intervals.
};

GapStatistics MeasureGaps(std::vector<Duration> presentation_times);

// Finds the gaps of a container whose timestamps only increase, such as a remultiplexed recording.
class GapFinder {
 public:
  void AddPacket(int stream_index, bool is_audio, Duration presentation_time, Duration duration);

  // In ascending order. Omits those that audio does not both precede and follow, because nothing
  // distinguishes them from a still picture.
  std::vector<TimelineGap> ListGaps(Duration file_start) const;

 private:
  std::vector<std::pair<Duration, Duration>> intervals_;
  std::map<int, Duration> packet_durations_;  // The last plausible one, by stream index.
  Duration audio_start_ = Duration::max();
  Duration audio_end_ = Duration::min();
};

// The time that `time` has once `gaps` are removed.
Duration SubtractGaps(Duration time, std::span<const TimelineGap> gaps);

// An FFmpeg expression of the time in seconds `time`: the offset that removes `gaps`.
std::string FormatGapOffsetExpression(std::string_view time, std::span<const TimelineGap> gaps);

}  // namespace wavelength
