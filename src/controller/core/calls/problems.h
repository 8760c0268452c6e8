#pragma once

#include "admission/stream_types.h"
#include "controller/core/nodes/node_table.h"
#include "protocol/stream_api.h"

namespace wavelength {

Problem ToProblem(const Refusal& refusal, const NodeTable& nodes);

// A problem that is expected to pass within a second.
Problem MakeTransientProblem(ProblemReason reason, std::string detail);

Problem MakeTitleDamagedProblem(const PlacedTitle& placed);

}  // namespace wavelength
