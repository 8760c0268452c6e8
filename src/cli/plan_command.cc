#include "base/standard_streams.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "protocol/json_text.h"
#include "scenario/progress_bar.h"
#include "scenario/scenario_catalog.h"
#include "scenario/scenario_cluster.h"
#include "sizing/capacity_plan.h"

namespace wavelength {
namespace {

struct PlanOptions {
  std::string scenario_file;
  std::string config_file;
  std::optional<AdmissionPolicy> policy;
  bool prints_json = false;
};

Result<std::pair<Scenario, ClusterConfig>> LoadInputs(const PlanOptions& options) {
  if (options.config_file.empty()) {
    WL_ASSIGN_OR_RETURN(const Scenario scenario, LoadScenario(options.scenario_file));
    return std::pair(scenario, DescribeScenarioCluster(scenario));
  }
  WL_ASSIGN_OR_RETURN(const ClusterConfig cluster, LoadClusterConfig(options.config_file));
  if (cluster.origins.empty() || cluster.relays.empty()) {
    return MakeInvalidArgument("{}: expected at least one [[origin]] and one [[relay]]",
                               options.config_file);
  }
  WL_ASSIGN_OR_RETURN(const Scenario scenario,
                      LoadScenarioForCluster(options.scenario_file, cluster));
  return std::pair(scenario, cluster);
}

void PrintProgress(size_t finished_step_count, size_t step_count) {
  PrintProgressBar("Planning", finished_step_count, step_count, "steps");
}

Status RunPlan(const PlanOptions& options) {
  WL_ASSIGN_OR_RETURN(auto inputs, LoadInputs(options));
  auto& [scenario, cluster] = inputs;
  if (!scenario.load && scenario.requests_file.empty()) {
    return MakeInvalidArgument("{} has neither requests nor a [load] table", options.scenario_file);
  }
  if (!scenario.faults.empty()) PrintDiagnostic("The scenario's faults are not applied.\n");
  cluster.admission.policy = options.policy.value_or(cluster.admission.policy);
  WL_ASSIGN_OR_RETURN(const auto catalog_directory, BuildScenarioCatalog(scenario));
  WL_ASSIGN_OR_RETURN(const TitleList titles, OpenCatalogDirectory(catalog_directory));
  WL_ASSIGN_OR_RETURN(const CapacityReport report,
                      PlanCapacity(scenario, cluster, titles, PrintProgress));
  fmt::print("{}", options.prints_json ? FormatJson(FormatCapacityJson(report)) + '\n'
                                       : FormatCapacityText(report));
  return {};
}

CommandAction ConfigurePlan(CLI::App& command) {
  auto options = std::make_shared<PlanOptions>();
  const std::map<std::string, AdmissionPolicy> policies{
      {"peak", AdmissionPolicy::kPeak},
      {"profile", AdmissionPolicy::kProfile},
      {"remaining_peak", AdmissionPolicy::kRemainingPeak}};
  command.add_option("SCENARIO", options->scenario_file, "The scenario file")->required();
  command
      .add_option("--config", options->config_file,
                  "A cluster.toml whose network and admission settings replace the scenario's")
      ->type_name("FILE");
  command
      .add_option_function<std::string>(
          "--policy",
          [options, policies](const std::string& name) { options->policy = policies.at(name); },
          "Use this admission policy instead of the scenario's")
      ->check(CLI::IsMember(policies));
  AddJsonFlag(command, options->prints_json);
  return [options] { return RunPlan(*options); };
}

const CommandRegistration kPlan("plan",
                                "Size a network: run a scenario's demand through the planner",
                                ConfigurePlan);

}  // namespace
}  // namespace wavelength
