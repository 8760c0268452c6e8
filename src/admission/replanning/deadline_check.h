#pragma once

#include "admission/replanning/reported_stream.h"

// Whether streams meet their frame deadlines on a link that has a backlog. The ledger cannot tell,
// because it assumes that every schedule starts on time. See journal/deep-drop-backlog.md.
namespace wavelength {

// The streams without which the others receive every frame in time, if `link` transfers the sum of
// their schedules `queue_delay` late, earliest deadline first. At the first deadline that would
// be missed, the streams with the largest deficits are selected. Each of `streams` must have a
// schedule for `link`.
std::vector<ReportedStream*> SelectLateStreams(std::span<ReportedStream* const> streams,
                                               ResourceId link, Duration queue_delay,
                                               LedgerTime now);

}  // namespace wavelength
