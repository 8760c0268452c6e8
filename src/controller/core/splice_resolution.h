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

// Updates the histories that a client may have received instead of its plan's, for a change of that
// plan from `former` to `current`.
void RecordSwitch(SpliceList former, const SpliceList& current, std::vector<SpliceList>& previous);

// Determines the splices behind the bytes that a client has. It may have received any of `previous`
// instead of `current`. Returns nullopt if they differ before position.offset, and
// position.rendition does not select one.
std::optional<SpliceList> ResolveSplices(const SpliceList& current,
                                         std::span<const SpliceList> previous,
                                         const ClientPosition& position);

}  // namespace wavelength
