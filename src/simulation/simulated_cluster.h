#pragma once

#include "scenario/fault.h"
#include "scenario/request_source.h"
#include "simulation/model/world.h"
#include "simulation/process/controller_process.h"

// What happens to a simulated cluster from outside.
namespace wavelength {

// Creates and starts the hosts of world.cluster.
void StartSimulatedCluster(SimulatedWorld& world);

// Sets every link to its configured rate.
void ResetLinkRates(SimulatedWorld& world);
// Sets the rate of each present and later viewer's own link.
void SetAccessGoodput(SimulatedWorld& world, Rate goodput);

void ExecuteViewerRequest(SimulatedWorld& world, ViewerRequest request);

// Gives `command` to the leader of each shard that has one.
void ExecuteOperatorCommand(SimulatedWorld& world, const pb::OperatorRecord& command);

// The author of the shard's newest batch.
std::string GetLeaderName(const SimulatedWorld& world, uint32_t shard);

}  // namespace wavelength
