#include "cli/cluster_options.h"
#include "cli/command.h"
#include "protocol/json_text.h"
#include "testbed/bench/bench.h"

namespace wavelength {
namespace {

struct BenchOptions {
  std::filesystem::path scenario_file;
  std::filesystem::path output_directory;
  bool prints_json = false;
};

void PrintSummary(const boost::json::object& report,
                  const std::filesystem::path& output_directory) {
  for (const char* key : {"admitted_count", "queued_count", "refused_count", "min_playing_count",
                          "min_top_rendition_count", "failover_count", "max_failover_s",
                          "downgrade_count", "max_overcommit_s", "decision_p99_ms",
                          "startup_p99_ms", "seek_p99_ms", "byte_scale", "violation_count"}) {
    fmt::print("{:<24} {}\n", key, FormatJson(report.at(key)));
  }
  for (const char* key : {"first_violations", "crashes"}) {
    for (const boost::json::value& line : report.at(key).as_array())
      fmt::print("  {}\n", line.as_string().c_str());
  }
  fmt::print("Report: {}\n", (output_directory / "report.html").string());
}

Status RunBenchCommand(const BenchOptions& options) {
  WL_ASSIGN_OR_RETURN(const auto report, RunBench(options.scenario_file, options.output_directory));
  if (options.prints_json) {
    fmt::print("{}\n", FormatJson(report));
  } else {
    PrintSummary(report, options.output_directory);
  }
  std::fflush(stdout);
  const auto violation_count = report.at("violation_count").to_number<int64_t>();
  const auto crash_count = report.at("crash_count").to_number<int64_t>();
  if (violation_count == 0 && crash_count == 0) return {};
  return MakeError(ErrorCode::kConflict, "{} promise violations and {} node crashes",
                   violation_count, crash_count);
}

CommandAction ConfigureBench(CLI::App& command) {
  auto options = std::make_shared<BenchOptions>();
  command.add_option("SCENARIO", options->scenario_file, "The scenario file")
      ->type_name("FILE")
      ->required();
  command
      .add_option("--output", options->output_directory,
                  "Write report.json, report.html, history/ and logs/ here")
      ->type_name("DIR")
      ->required();
  AddJsonFlag(command, options->prints_json);
  return [options] { return RunBenchCommand(*options); };
}

const CommandRegistration kRegistration(
    "bench", "Run a scenario on a new local cluster and check every promise", ConfigureBench);

}  // namespace
}  // namespace wavelength
