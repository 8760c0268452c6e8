#pragma once

#include "client/core/client_core.h"
#include "scenario/request_source.h"

// What the rows of a requests file mean for a client. `title_duration` is that of the viewer's
// title.
namespace wavelength {

Duration ComputeRequestPosition(const ViewerRequest& request, Duration title_duration);
// The same for a kSeek that may have a skip_distance.
Duration ComputeSeekPosition(const ViewerRequest& seek, Duration title_duration,
                             Duration playout_position);

// The history has one stream at a time for each viewer, so the `index`th play that replaces another
// is recorded under this number.
constexpr int64_t MakeSuccessorNumber(int64_t index) { return (int64_t{1} << 48) + index; }

StreamCall MakePlayCall(const ViewerRequest& request, Duration title_duration);

// Executes kPause, kResume, kSeek or kStop.
void ApplyViewerRequest(const ViewerRequest& request, Duration title_duration, ClientCore& client,
                        Instant now);

}  // namespace wavelength
