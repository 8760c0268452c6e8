#include "base/logging.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "protocol/json_text.h"
#include "scenario/scenario.h"
#include "testbed/bench/bench.h"
#include "testbed/bench/report_status.h"
#include "testbed/summary/summary_text.h"

namespace wavelength {
namespace {

struct BenchOptions {
  std::filesystem::path scenario_file;
  std::filesystem::path output_directory;
  std::optional<NetworkProfile> network;
  std::string load_executable;
  bool prints_json = false;
};

void PrintSummary(const boost::json::object& report,
                  const std::filesystem::path& output_directory) {
  fmt::print("{}", FormatSummaryTables(report));
  for (const char* key :
       {"admitted_count", "queued_count", "refused_count", "min_playing_count",
        "min_top_rendition_count", "failover_count", "max_failover_s", "downgrade_count",
        "max_overcommit_s", "max_measured_overcommit_s", "shard_sum_end_s", "decision_p99_ms",
        "startup_p99_ms", "seek_p99_ms", "byte_scale", "violation_count"}) {
    fmt::print("{:<24} {}\n", key, FormatJson(report.at(key)));
  }
  for (const char* key : {"first_violations", "crashes"}) {
    for (const boost::json::value& line : report.at(key).as_array())
      fmt::print("  {}\n", line.as_string().c_str());
  }
  fmt::print("Report: {}\n", (output_directory / "report.html").string());
}

// Fails if the report shows a broken promise.
Status PrintReport(const BenchOptions& options, const boost::json::object& report) {
  if (options.prints_json) {
    fmt::print("{}\n", FormatJson(report));
  } else {
    PrintSummary(report, options.output_directory);
  }
  std::fflush(stdout);
  return GetReportStatus(report);
}

std::shared_ptr<BenchOptions> AddBenchOptions(CLI::App& command) {
  auto options = std::make_shared<BenchOptions>();
  command.add_option("SCENARIO", options->scenario_file, "The scenario file")
      ->type_name("FILE")
      ->required();
  command
      .add_option("--output", options->output_directory,
                  "Write report.json, report.html and the history here")
      ->type_name("DIR")
      ->required();
  AddJsonFlag(command, options->prints_json);
  return options;
}

CommandAction ConfigureBench(CLI::App& command) {
  const auto options = AddBenchOptions(command);
  AddNetworkOption(command, options->network, "the scenario's");
  command
      .add_option("--load-executable", options->load_executable,
                  "Run the viewers with the `load` of this executable, such as an older release")
      ->check(CLI::ExistingFile);
  return [options]() -> Status {
    WL_ASSIGN_OR_RETURN(const auto report,
                        RunBench(options->scenario_file, options->network,
                                 options->output_directory, options->load_executable));
    return PrintReport(*options, report);
  };
}

struct CheckOptions {
  ClusterOptions cluster;
  int64_t start_unix_us = 0;
  int max_clock_offset_ms = 0;
  ExternalRun run;
};

CommandAction ConfigureCheck(CLI::App& command) {
  const auto options = AddBenchOptions(command);
  const auto check = std::make_shared<CheckOptions>();
  command.add_option("VIEWERS", check->run.viewer_files, "The output of each `wavelength load`")
      ->type_name("FILE")
      ->required();
  command.add_option("--start-unix-us", check->start_unix_us, "As given to `wavelength load`")
      ->required();
  command
      .add_option("--max-clock-offset-ms", check->max_clock_offset_ms,
                  "How far the clocks of a load machine and a controller may differ")
      ->check(CLI::Range(0, 1000))
      ->capture_default_str();
  command
      .add_option("--host-samples", check->run.host_files,
                  "The output of each `wavelength sample-host`")
      ->type_name("FILE");
  AddClusterOptions(command, check->cluster);
  command
      .add_option("--log-directory", check->run.log_directory,
                  "The output of `wavelength save-log`, in place of a running cluster")
      ->type_name("DIR")
      ->excludes("--cluster", "--url");
  return [options, check]() -> Status {
    ConfigureLogging("check");
    ExternalRun& run = check->run;
    if (run.log_directory.empty()) {
      WL_ASSIGN_OR_RETURN(run.cluster, ResolveClusterAccess(check->cluster));
    }
    run.start_unix_time = Duration(check->start_unix_us);
    run.max_clock_offset = 1ms * check->max_clock_offset_ms;
    WL_ASSIGN_OR_RETURN(const auto report,
                        CheckExternalRun(options->scenario_file, run, options->output_directory));
    return PrintReport(*options, report);
  };
}

struct SaveLogOptions {
  std::filesystem::path scenario_file;
  std::filesystem::path output_directory;
  ClusterOptions cluster;
};

CommandAction ConfigureSaveLog(CLI::App& command) {
  const auto options = std::make_shared<SaveLogOptions>();
  command.add_option("SCENARIO", options->scenario_file, "The scenario that the cluster runs")
      ->type_name("FILE")
      ->required();
  command.add_option("--output", options->output_directory, "Write shard-N.binpb here")
      ->type_name("DIR")
      ->required();
  AddClusterOptions(command, options->cluster);
  return [options]() -> Status {
    WL_ASSIGN_OR_RETURN(const Scenario scenario, LoadScenario(options->scenario_file));
    WL_ASSIGN_OR_RETURN(const ClusterAccess access, ResolveClusterAccess(options->cluster));
    return SaveAuditLogs(access, scenario.topology.shard_count, options->output_directory);
  };
}

const CommandRegistration kSaveLogRegistration(
    "save-log", "Save a test cluster's audit record for a later `check`", ConfigureSaveLog);
const CommandRegistration kBenchRegistration(
    "bench", "Run a scenario on a new local cluster and check every promise", ConfigureBench);
const CommandRegistration kCheckRegistration(
    "check", "Check every promise of a finished `load` run on any cluster", ConfigureCheck);

}  // namespace
}  // namespace wavelength
