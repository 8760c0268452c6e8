#pragma once

#include "checker/history.h"

namespace wavelength {

// Erases the records of each stream whose title was published in one of the logs and is not in
// history.titles, since its schedules are unknown. If release 0.1.1, which logs no publication, has
// written a batch, any title that history.viewer_events do not play counts as published. Returns
// the number of those streams.
size_t EraseIngestedStreams(History& history);

}  // namespace wavelength
