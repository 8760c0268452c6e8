#pragma once

#include "admission/stream_types.h"
#include "controller/core/nodes/node_table.h"
#include "protocol/stream_api.h"

namespace wavelength {

Problem ToProblem(const Refusal& refusal, const NodeTable& nodes);

// A problem that is expected to pass within a second.
Problem MakeTransientProblem(ProblemReason reason, std::string detail);

// For a current title that fails its verification, until the controller has fetched it again.
Problem MakeTitleReloadingProblem(std::string_view title_id);

Problem MakeTitleDamagedProblem(const PlacedTitle& placed);

}  // namespace wavelength
