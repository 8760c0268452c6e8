#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "ingest/timestamp_outliers.h"

namespace wavelength {

// Finds the timestamp discontinuities of a recording. They divide it into
// segments. All tracks of a segment get one offset, so that they stay in sync, and it is the least
// that lets each of them follow its earlier packets.
class TimelineJoiner {
 public:
  // Takes every audio and video packet, in the order of the file.
  explicit TimelineJoiner(std::vector<PacketTiming> packets);
  TimelineJoiner() = default;

  size_t discontinuity_count() const {
    return outliers_.size() + (segments_.empty() ? 0 : segments_.size() - 1);
  }

  bool has_backward_jump() const { return has_backward_jump_ || !outliers_.empty(); }

  // An FFmpeg expression of the packet index N: the offset in seconds that joins the segments.
  std::string FormatOffsetExpression(int stream_index) const;
  // From the track's first packet to its end, once the segments are joined.
  Duration ComputeJoinedDuration(int stream_index) const;

 private:
  // The packets of one track in one segment.
  struct Run {
    int64_t first_packet_index = 0;
    Duration start{};
    Duration end{};
  };
  struct Segment {
    std::map<int, Run> runs;  // By stream index.
    Duration end = Duration::min();
  };
  struct Track {
    int64_t packet_count = 0;
    std::optional<size_t> segment_index;
    Duration last_time{};
  };

  void AddPacket(int stream_index, std::optional<Duration> time, Duration duration);
  // The track's runs, each with the offset that joins it.
  std::vector<std::pair<Run, Duration>> ListShiftedRuns(int stream_index) const;
  size_t ChooseSegment(int stream_index, const Track& track, Duration time) const;

  std::map<int, Track> tracks_;  // By stream index.
  std::vector<Segment> segments_;
  std::vector<TimestampOutlier> outliers_;
  bool has_backward_jump_ = false;
};

}  // namespace wavelength
