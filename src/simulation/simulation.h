#pragma once

#include <cstdio>
#include <set>
#include <string>
#include <vector>

#include "checker/report.h"
#include "protocol/log.pb.h"
#include "scenario/scenario.h"
#include "simulation/model/model_options.h"

namespace wavelength {

struct OperatorAction {
  Duration time{};
  pb::OperatorRecord command;
};

// A lack of CPU time: during `period`, the programs of `group` alternate between stopping and
// running. Their kernels keep accepting connections and data.
struct Starvation {
  std::string group;  // "viewers", "controllers", "origins" or "relays".
  ValueInterval<Duration> period;
  Duration stop_time{};
  Duration run_time{};
};

struct SimulationPlan {
  Scenario scenario;
  std::vector<OperatorAction> operator_actions;
  std::vector<Starvation> starvations;
  StealOptions steal;  // Not for a scenario that pauses nodes.
  ModelOptions model;
  // Faults overlap, so only the promises without a time bound must hold.
  bool has_overlapping_faults = false;
  // Also requires what is expected beyond the promises, such as no suspension.
  bool checks_targets = false;
  // Groups of nodes fail, and the links that remain can carry every floor.
  bool has_correlated_faults = false;
};

struct SimulationResult {
  std::vector<std::string> violations;
  uint64_t history_hash = 0;  // Of the log and of the viewers' events.
  int64_t admitted_count = 0;
  int64_t stream_change_count = 0;
  std::set<std::string> limited_shared_links;  // Those that ever had a limit.
  HistoryReport report;                        // Of the scenario, without the recovery.
};

// Runs the real cores through `plan` on a virtual clock. It then repairs every fault and requires
// the cluster to recover. The result is a function of `plan` alone. If `trace` is not null, it gets
// a line for each message.
Result<SimulationResult> RunSimulation(const SimulationPlan& plan, std::FILE* trace = nullptr);

}  // namespace wavelength
