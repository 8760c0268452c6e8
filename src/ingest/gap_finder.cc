#include "ingest/gap_finder.h"

#include <fmt/format.h>

#include <algorithm>

namespace wavelength {
namespace {

constexpr Duration kMaxKeptGap = 2s;

}  // namespace

GapStatistics MeasureGaps(std::vector<Duration> presentation_times) {
  std::ranges::sort(presentation_times);
  GapStatistics gaps;
  for (size_t index = 1; index < presentation_times.size(); ++index) {
    const Duration interval = presentation_times[index] - presentation_times[index - 1];
    gaps.longest_interval = std::max(gaps.longest_interval, interval);
    if (index <= 2) gaps.initial_span += interval;
    gaps.total_excess += std::max<Duration>(interval - 1s, 0s);
  }
  return gaps;
}

void GapFinder::AddPacket(int stream_index, bool is_audio, Duration presentation_time,
                          Duration duration) {
  // MP4 has no gaps, but extends the packet before one.
  if (duration <= kMaxKeptGap) packet_durations_[stream_index] = duration;
  const Duration end = presentation_time + packet_durations_[stream_index];
  intervals_.emplace_back(presentation_time, end);
  if (!is_audio) return;
  audio_start_ = std::min(audio_start_, presentation_time);
  audio_end_ = std::max(audio_end_, end);
}

std::vector<TimelineGap> GapFinder::ListGaps(Duration file_start) const {
  auto intervals = intervals_;
  std::ranges::sort(intervals);
  std::vector<TimelineGap> gaps;
  Duration covered_end = audio_start_;
  for (const auto& [start, end] : intervals) {
    if (start >= audio_end_) break;
    if (start > covered_end + kMaxKeptGap)
      gaps.push_back({covered_end - file_start, start - file_start});
    covered_end = std::max(covered_end, end);
  }
  return gaps;
}

Duration SubtractGaps(Duration time, std::span<const TimelineGap> gaps) {
  Duration result = time;
  for (const auto& [start, end] : gaps) result -= std::clamp(time, start, end) - start;
  return result;
}

std::string FormatGapOffsetExpression(std::string_view time, std::span<const TimelineGap> gaps) {
  std::string expression = "0";
  // With reordered frames, the first decode times after a gap are within its last part.
  for (const auto& [start, end] : gaps) {
    expression += fmt::format("-gte({},{:.6f})*{:.6f}", time, ToSeconds(start + (end - start) / 2),
                              ToSeconds(end - start));
  }
  return expression;
}

}  // namespace wavelength
