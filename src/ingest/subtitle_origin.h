#pragma once

#include <string>

#include "ingest/gap_finder.h"
#include "ingest/subtitle_cues.h"

namespace wavelength {

// What relates the times of subtitles to those of a title.
struct SubtitleTimeline {
  std::string timecode;   // Of the source's first picture; empty if it states none.
  double frame_rate = 0;  // At which `timecode` counts.
  Duration start{};       // The time of the source at which the title starts.
  std::vector<TimelineGap> gaps;
};

struct SubtitleOrigin {
  Duration time{};      // That of the cues at the first picture.
  std::string warning;  // Empty if the cues fit the video, and fit it in only this way.
};

// A subtitle file counts from 0, or in the timecode of its master, which often starts at 01:00:00
// or 10:00:00. Returns the origin with which the cues lie within `duration`. The candidates are 0,
// the source's timecode and the start that the track states. Fails if the cues fit none.
Result<SubtitleOrigin> FindSubtitleOrigin(const SubtitleTrack& track,
                                          const SubtitleTimeline& source, Duration duration);

}  // namespace wavelength
