#include "ingest/timeline_joiner.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace wavelength {
namespace {

// A gap in one track is no discontinuity, and tracks are multiplexed at most this far apart.
constexpr Duration kMaxTrackSkew = 2s;
// Nothing distinguishes a shorter gap in the only track from a still picture.
constexpr Duration kMaxSingleTrackGap = 10s;

}  // namespace

TimelineJoiner::TimelineJoiner(std::vector<PacketTiming> packets)
    : outliers_(CorrectOutliers(packets)) {
  for (const auto& [stream_index, time, duration] : packets)
    AddPacket(stream_index, time, duration);
}

void TimelineJoiner::AddPacket(int stream_index, std::optional<Duration> time, Duration duration) {
  Track& track = tracks_[stream_index];
  const int64_t packet_index = track.packet_count++;
  if (!time) {
    if (!track.segment_index) return;
    time = segments_[*track.segment_index].runs.at(stream_index).end;
  }
  has_backward_jump_ |= track.segment_index && *time < track.last_time - kTimestampTolerance;
  const size_t segment_index = ChooseSegment(stream_index, track, *time);
  if (segment_index == segments_.size()) segments_.emplace_back();
  Segment& segment = segments_[segment_index];
  Run& run = segment.runs.try_emplace(stream_index, Run{packet_index, *time, *time}).first->second;
  run.end = std::max(run.end, *time + duration);
  segment.end = std::max(segment.end, run.end);
  track.segment_index = segment_index;
  track.last_time = *time;
}

size_t TimelineJoiner::ChooseSegment(int stream_index, const Track& track, Duration time) const {
  if (!track.segment_index) return segments_.empty() ? 0 : segments_.size() - 1;
  const Segment& own = segments_[*track.segment_index];
  const bool is_backward = time < track.last_time - kTimestampTolerance;
  if (!is_backward && time <= own.runs.at(stream_index).end + kTimestampTolerance) {
    return *track.segment_index;
  }
  const Segment& newest = segments_.back();
  if (&own != &newest && abs(time - newest.end) < kMaxSingleTrackGap) return segments_.size() - 1;
  const Duration max_gap = tracks_.size() > 1 ? kMaxTrackSkew : kMaxSingleTrackGap;
  return is_backward || time > own.end + max_gap ? segments_.size() : *track.segment_index;
}

std::string TimelineJoiner::FormatOffsetExpression(int stream_index) const {
  std::string expression = "0";
  Duration track_offset{};
  for (const auto& [run, offset] : ListShiftedRuns(stream_index)) {
    const Duration step = offset - std::exchange(track_offset, offset);
    expression += fmt::format("+gte(N,{})*({:.6f})", run.first_packet_index, ToSeconds(step));
  }
  for (const TimestampOutlier& outlier : outliers_) {
    if (outlier.stream_index != stream_index) continue;
    expression += fmt::format("+between(N,{},{})*({:.6f})", outlier.first_packet_index,
                              outlier.last_packet_index, ToSeconds(outlier.correction));
  }
  return expression;
}

Duration TimelineJoiner::ComputeJoinedDuration(int stream_index) const {
  const auto runs = ListShiftedRuns(stream_index);
  if (runs.empty()) return {};
  return runs.back().first.end + runs.back().second - runs[0].first.start - runs[0].second;
}

std::vector<std::pair<TimelineJoiner::Run, Duration>> TimelineJoiner::ListShiftedRuns(
    int stream_index) const {
  std::vector<std::pair<Run, Duration>> runs;
  std::map<int, Duration> joined_ends;  // By stream index.
  for (const Segment& segment : segments_) {
    Duration offset = joined_ends.empty() ? 0s : Duration::min();
    for (const auto& [index, run] : segment.runs) {
      if (joined_ends.contains(index)) offset = std::max(offset, joined_ends[index] - run.start);
    }
    for (const auto& [index, run] : segment.runs) joined_ends[index] = run.end + offset;
    if (const auto run = segment.runs.find(stream_index); run != segment.runs.end())
      runs.emplace_back(run->second, offset);
  }
  return runs;
}

}  // namespace wavelength
