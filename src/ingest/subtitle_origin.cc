#include "ingest/subtitle_origin.h"

#include <algorithm>
#include <cmath>

namespace wavelength {
namespace {

// A right origin can leave this fraction of the cues outside, as for a slate or for cut credits.
constexpr double kMaxOutsideFraction = 0.1;
// No title is silent for so long at its start, and a master's first timecode is rarely earlier.
constexpr Duration kMinTimecodeOrigin = 58min;

// The source's timecode, read as the track reads its own.
std::optional<Duration> GetSourceOrigin(const SubtitleTrack& track,
                                        const SubtitleTimeline& source) {
  std::optional<Timecode> timecode = Timecode::Parse(source.timecode);
  if (!timecode) return std::nullopt;
  const TimecodeRate rate = track.timecode_rate.value_or(TimecodeRate());
  timecode->frame_index *= rate.frames_per_second / std::max(1.0, std::round(source.frame_rate));
  return timecode->ToDuration(rate);
}

}  // namespace

Result<SubtitleOrigin> FindSubtitleOrigin(const SubtitleTrack& track,
                                          const SubtitleTimeline& source, Duration duration) {
  const auto count_outside = [&](Duration origin) {
    return std::ranges::count_if(track.cues, [&](const SubtitleCue& cue) {
      return cue.end < origin || cue.start > origin + duration;
    });
  };
  const auto tolerated_count = static_cast<int64_t>(kMaxOutsideFraction * std::ssize(track.cues));
  // In order of preference. A format without timecodes normally counts from 0.
  std::vector<Duration> origins;
  const std::optional<Duration> source_origin = GetSourceOrigin(track, source);
  if (source_origin > 0s) origins.push_back(*source_origin);
  if (track.program_start) origins.push_back(*track.program_start);
  origins.insert(track.timecode_rate ? origins.end() : origins.begin(), 0s);
  const Duration origin = std::ranges::min(origins, {}, [&](Duration candidate) {
    return std::max(count_outside(candidate), tolerated_count);
  });

  const int64_t outside_count = count_outside(origin);
  const Duration first_start = track.cues.front().start;
  if (outside_count == std::ssize(track.cues) ||
      (outside_count > tolerated_count && first_start - origin >= kMinTimecodeOrigin)) {
    return MakeInvalidArgument(
        "its first cue is at {}, but the video lasts {} and {}; time the cues from 0, or give the "
        "video the timecode that they count from",
        FormatCueTime(first_start), FormatCueTime(duration),
        source_origin ? "starts at the timecode " + source.timecode : "has no timecode");
  }
  if (outside_count > tolerated_count) {
    return SubtitleOrigin{origin,
                          fmt::format("{} of its {} cues lie outside the video's {}", outside_count,
                                      track.cues.size(), FormatCueTime(duration))};
  }
  if (!track.timecode_rate && origin == 0s && source_origin >= 1s &&
      count_outside(*source_origin) <= outside_count) {
    return SubtitleOrigin{
        origin, fmt::format("its times count from 0, but would also fit the video's timecode {}",
                            source.timecode)};
  }
  return SubtitleOrigin{origin};
}

}  // namespace wavelength
