#pragma once

#include <optional>

#include "protocol/stream_api.h"
#include "scenario/scenario.h"

namespace wavelength {

// Returns how long `viewer` waits before it repeats a play that was refused with `problem`, after
// `retry_count` earlier retries. Returns nothing if the viewer gives up. The same arguments always
// give the same result.
std::optional<Duration> ChoosePlayRetryDelay(const Scenario& scenario, int64_t viewer,
                                             int retry_count, const Problem& problem);

}  // namespace wavelength
