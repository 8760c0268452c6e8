#pragma once

#include <string>

#include "ingest/source_probe.h"
#include "ingest/subtitle_cues.h"

namespace wavelength {

struct SubtitleOrigin {
  Duration time{};      // That of the cues at the first picture.
  std::string warning;  // Empty if the cues fit the video, and fit it in only this way.
};

// A subtitle file counts from 0, or in the timecode of its master, which often starts at 01:00:00
// or 10:00:00. Returns the origin with which the cues lie within `duration`. The candidates are 0,
// the source's timecode and the start that the track states. Fails if the cues fit none.
Result<SubtitleOrigin> FindSubtitleOrigin(const SubtitleTrack& track, const SourceMedia& source,
                                          Duration duration);

}  // namespace wavelength
