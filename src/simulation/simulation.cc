#include "simulation/simulation.h"

#include "catalog/generated_catalog.h"
#include "replication/placement.h"
#include "scenario/scenario_catalog.h"
#include "simulation/history_check.h"
#include "simulation/recovery_check.h"
#include "simulation/simulated_cluster.h"
#include "simulation/simulated_faults.h"

namespace wavelength {
namespace {

Result<TitleList> RegisterTitles(const Scenario& scenario, const ClusterConfig& cluster,
                                 TitleRegistry& registry) {
  WL_ASSIGN_OR_RETURN(const GeneratedCatalogSpec spec, MakeCatalogSpec(scenario));
  WL_ASSIGN_OR_RETURN(TitleList titles, GenerateTitles(spec, {.thread_count = 1}));
  const ReplicaPlacement placement(cluster.origins);
  for (const auto& title : titles) {
    registry.Put({title, placement.SelectOrigins(title->id(), cluster.catalog.replica_count)});
  }
  return titles;
}

SimulationResult SummarizeWorld(SimulatedWorld& world, HistoryReport report) {
  SimulationResult result{.violations = std::move(world.violations), .report = std::move(report)};
  const auto add_to_hash = [&](const std::string& text) {
    result.history_hash = MixBits(result.history_hash + std::hash<std::string>()(text));
  };
  for (const ViewerEvent& event : world.viewer_events) {
    add_to_hash(FormatViewerEvent(event));
    result.admitted_count += event.kind == ViewerEventKind::kAdmitted;
  }
  for (const auto& batch : world.log.batches()) {
    add_to_hash(batch->SerializeAsString());
    for (const pb::LogRecord& record : batch->records()) {
      result.stream_change_count += record.has_stream() && !record.is_snapshot();
    }
  }
  return result;
}

}  // namespace

Result<SimulationResult> RunSimulation(const SimulationPlan& plan, std::FILE* trace) {
  const Scenario& scenario = plan.scenario;
  TitleRegistry titles;
  SimulatedWorld world(scenario, titles, plan.model, trace);
  History history{world.physical_cluster, scenario.duration, scenario.measurement_window};
  WL_ASSIGN_OR_RETURN(history.titles, RegisterTitles(scenario, world.cluster, titles));
  WL_ASSIGN_OR_RETURN(const auto requests, OpenRequestSource(scenario));
  StartSimulatedCluster(world);

  SimulatedFaults faults(world, history);
  for (const Fault& fault : scenario.faults) {
    world.clock.ScheduleAt(fault.time, [&] { faults.ApplyFault(fault); });
  }
  for (const OperatorAction& action : plan.operator_actions) {
    world.clock.ScheduleAt(action.time, [&] { ExecuteOperatorCommand(world, action.command); });
  }
  while (const std::optional<ViewerRequest> request = requests->ReadNext()) {
    world.clock.RunUntil(request->time);
    ExecuteViewerRequest(world, *request);
  }
  world.clock.RunUntil(scenario.duration);
  HistoryReport report = CheckRecordedHistory(plan, std::move(history), world);

  faults.RepairAll();
  CheckRecovery(world);
  return SummarizeWorld(world, std::move(report));
}

}  // namespace wavelength
