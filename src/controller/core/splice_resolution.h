#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/plan.pb.h"
#include "protocol/stream_api.h"

namespace wavelength {

using SpliceList = std::vector<pb::Splice>;

// Whether two splice lists of one playback describe the same bytes. Lists only change at their
// ends, so the last splices decide.
bool HaveSameLastSplice(std::span<const pb::Splice> left, std::span<const pb::Splice> right);

// Determines the splices behind the bytes that a client has. `previous` is not empty if a relay may
// have continued with it instead of `current`. Returns nullopt if `position` fits both.
std::optional<SpliceList> ResolveSplices(const SpliceList& current, const SpliceList& previous,
                                         const ClientPosition& position);

}  // namespace wavelength
