#include <thread>

#include "base/logging.h"
#include "base/standard_streams.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "protocol/json_text.h"
#include "simulation/history_check.h"
#include "simulation/random_plan.h"
#include "simulation/seed_sweep.h"

namespace wavelength {
namespace {

struct SimulateArguments {
  std::string scenario_file;
  std::optional<uint64_t> seed;
  std::optional<FaultProfile> profile;
  std::optional<NetworkProfile> network;
  std::optional<double> hls_fraction;
  StealOptions steal;
  int bucket_ms = 0;
  bool prints_trace = false;
  bool prints_json = false;
  SeedSweep sweep{.thread_count = std::thread::hardware_concurrency()};
};

void PrintResult(uint64_t seed, const Result<SimulationResult>& result, bool is_verbose) {
  if (!result) {
    PrintText(stdout, "seed {}: {}\n", seed, result.error().message);
    return;
  }
  for (const std::string& violation : result->violations) {
    PrintText(stdout, "seed {}: {}\n", seed, violation);
    if (!is_verbose) break;
  }
  if (is_verbose) {
    PrintText(stdout, "seed {}: {} admissions, {} stream changes, history hash {:016x}\n", seed,
              result->admitted_count, result->stream_change_count, result->history_hash);
  }
  std::fflush(stdout);
}

Status ExecuteSimulate(const SimulateArguments& arguments) {
  ConfigureLogging("simulate");
  std::optional<Scenario> scenario;
  if (!arguments.scenario_file.empty()) {
    WL_ASSIGN_OR_RETURN(scenario, LoadScenario(arguments.scenario_file));
  }
  SeedSweep sweep = arguments.sweep;
  sweep.first_seed = arguments.seed.value_or(scenario ? scenario->seed : 1);
  if (arguments.prints_trace) sweep.trace = stdout;
  sweep.make_plan = [&](uint64_t seed) {
    SimulationPlan plan = scenario ? SimulationPlan{*scenario}
                                   : DrawSimulationPlan(seed, arguments.profile, arguments.network);
    if (arguments.hls_fraction && plan.scenario.load) {
      plan.scenario.load->hls_fraction = *arguments.hls_fraction;
    }
    if (!scenario) return plan;
    plan.steal = arguments.steal;
    plan.model.shaper_bucket_size = 1ms * arguments.bucket_ms;
    plan.scenario.seed = seed;
    plan.scenario.network = arguments.network.value_or(scenario->network);
    return plan;
  };
  uint64_t failure_count = 0;
  sweep.report_result = [&](uint64_t seed, const Result<SimulationResult>& result) {
    if (!result || !result->violations.empty()) ++failure_count;
    if (result && arguments.prints_json) {
      PrintText(stdout, "{}\n", FormatJson(ConvertReportToJson(result->report)));
    } else {
      PrintResult(seed, result, sweep.seed_count == 1);
    }
  };
  RunSeedSweep(sweep);
  if (failure_count > 0) {
    return MakeError(ErrorCode::kConflict, "{} of {} seeds failed", failure_count,
                     sweep.seed_count);
  }
  if (!arguments.prints_json) PrintText(stdout, "{0} of {0} seeds passed\n", sweep.seed_count);
  return {};
}

CommandAction ConfigureSimulate(CLI::App& command) {
  const auto arguments = std::make_shared<SimulateArguments>();
  const std::map<std::string, FaultProfile> profiles{
      {"none", FaultProfile::kNone},
      {"single", FaultProfile::kSingle},
      {"overlapping", FaultProfile::kOverlapping},
      {"correlated", FaultProfile::kCorrelated},
      {"overlapping-groups", FaultProfile::kOverlappingGroups},
      {"starvation", FaultProfile::kStarvation}};
  CLI::Option* scenario =
      command.add_option("SCENARIO", arguments->scenario_file,
                         "A scenario file (default: each seed draws a scenario)");
  command.add_option("--seed", arguments->seed, "The first seed");
  CLI::Option* seed_count = command
                                .add_option("--seed-count", arguments->sweep.seed_count,
                                            "The number of consecutive seeds")
                                ->check(CLI::PositiveNumber);
  command
      .add_option_function<std::string>(
          "--faults",
          [arguments, profiles](const std::string& name) {
            arguments->profile = profiles.at(name);
          },
          "The faults of drawn scenarios (default: the seed chooses)")
      ->check(CLI::IsMember(profiles))
      ->excludes(scenario);
  AddNetworkOption(command, arguments->network, "the scenario's, or the seed chooses");
  command
      .add_option("--hls-fraction", arguments->hls_fraction,
                  "Set load.hls_fraction in every scenario")
      ->check(CLI::Range(0.0, 1.0));
  command
      .add_option("--max-steal", arguments->steal.max_fraction,
                  "Each machine loses up to this fraction of its CPU time to its hypervisor")
      ->check(CLI::Range(0.0, 0.9))
      ->needs(scenario);
  command
      .add_option("--burst-steal", arguments->steal.burst_fraction,
                  "Each machine loses this fraction for a few seconds, about once a minute")
      ->check(CLI::Range(0.0, 0.9))
      ->needs(scenario);
  command
      .add_option("--nodes-per-machine", arguments->steal.nodes_per_machine,
                  "This many origins or relays lose their CPU time together")
      ->check(CLI::Range(1, 1000))
      ->needs(scenario);
  command
      .add_flag("--steal-from-links", arguments->steal.stops_links,
                "The links of a machine stop for the same fraction of the time")
      ->needs(scenario);
  command
      .add_option("--bucket-ms", arguments->bucket_ms,
                  "A link whose capacity a fault sets has a token bucket of this time at its rate")
      ->check(CLI::Range(0, 10'000))
      ->needs(scenario);
  command.add_option("--threads", arguments->sweep.thread_count, "Seeds that run in parallel")
      ->check(CLI::Range(1, 1024));
  CLI::Option* trace = command
                           .add_flag("--trace", arguments->prints_trace,
                                     "Print every message, fault and viewer event")
                           ->excludes(seed_count);
  command.add_flag("--json", arguments->prints_json, "Print the report of bench for the seed")
      ->excludes(seed_count, trace);
  return [arguments] { return ExecuteSimulate(*arguments); };
}

const CommandRegistration kRegistration(
    "simulate", "Run a cluster through faults on a virtual clock, and check its promises",
    ConfigureSimulate);

}  // namespace
}  // namespace wavelength
