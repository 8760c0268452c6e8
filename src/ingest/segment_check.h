#pragma once

#include "ingest/playlist.h"

namespace wavelength {

// Refuses a track of MPEG-TS segments of which one has lost packets at its end. FFmpeg
// resynchronizes silently at the next segment, so the joined file does not show that. The files
// must exist.
Status CheckTsSegments(const PlaylistTrack& track);

}  // namespace wavelength
