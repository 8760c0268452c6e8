#include "simulation/simulation.h"

#include "base/unit_text.h"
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

// Whether a relay stops answering a viewer without resetting its connection.
bool MaySilenceRelay(const Fault& fault) {
  using enum FaultAction;
  const bool reaches_viewers = fault.action == kIsolate && !fault.peers.empty() &&
                               std::ranges::count(fault.peers, "viewers") == 0;
  return (fault.action == kPause || fault.action == kPowerLoss || fault.action == kIsolate) &&
         !reaches_viewers && (fault.target.starts_with("relay") || fault.target == "all");
}

void TracePlan(const SimulationPlan& plan, const SimulatedWorld& world) {
  const Scenario& scenario = plan.scenario;
  const ScenarioTopology& topology = scenario.topology;
  world.WriteTrace(fmt::format(
      "PLAN has_overlapping_faults: {} access_rtt_us: {} store_latency_us: {} "
      "node_answer_delay_us: {} shards: {} sites: {} origins: {} x {} relays: {} x {} in, {} out",
      plan.has_overlapping_faults, scenario.network.access_round_trip.count(),
      plan.model.store_latency.count(), plan.model.node_answer_delay.count(), topology.shard_count,
      topology.site_count, topology.origin_count, FormatRate(topology.origin_link),
      topology.relay_count, FormatRate(topology.relay_ingress), FormatRate(topology.relay_egress)));
  if (topology.origin_disk)
    world.WriteTrace(fmt::format("PLAN origin_disk: {}", FormatRate(*topology.origin_disk)));
  for (const ScenarioLink& link : scenario.links) {
    world.WriteTrace(fmt::format("PLAN link: {} rate: {} declared: {} origins: [{}] regions: [{}]",
                                 link.name, FormatRate(link.rate.value()), link.is_declared,
                                 fmt::join(link.origins, " "), fmt::join(link.regions, " ")));
  }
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
      const pb::SharedLinkRecord& link = record.shared_link();
      if (link.probed_limit_bps() != 0 || link.delivery_limit_bps() != 0)
        result.limited_shared_links.insert(link.name());
    }
  }
  return result;
}

}  // namespace

Result<SimulationResult> RunSimulation(const SimulationPlan& plan, std::FILE* trace) {
  const Scenario& scenario = plan.scenario;
  TitleRegistry titles;
  ModelOptions model = plan.model;
  model.excuses_segment_player_stalls = std::ranges::any_of(scenario.faults, MaySilenceRelay);
  SimulatedWorld world(scenario, titles, model, trace);
  History history{world.physical_cluster, scenario.duration, scenario.measurement_window};
  WL_ASSIGN_OR_RETURN(history.titles, RegisterTitles(scenario, world.cluster, titles));
  WL_ASSIGN_OR_RETURN(const auto requests, OpenRequestSource(scenario));
  TracePlan(plan, world);
  StartSimulatedCluster(world);

  SimulatedFaults faults(world, history);
  for (const Fault& fault : scenario.faults) {
    world.clock.ScheduleAt(fault.time, [&] { faults.ApplyFault(fault); });
  }
  for (const Starvation& starvation : plan.starvations) faults.ScheduleStarvation(starvation);
  if (plan.steal.max_fraction > 0 || plan.steal.burst_fraction > 0) faults.StartSteal(plan.steal);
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
  CheckRecovery(scenario, world);
  // A stock player names no rendition, so only its relay or the log can resolve a switch.
  if (!plan.has_overlapping_faults && world.unresolved_stock_player_count > 0) {
    world.ReportViolation("a stock player lost its stream: switch_unresolved");
  }
  return SummarizeWorld(world, std::move(report));
}

}  // namespace wavelength
