#include "testbed/bench/bench.h"

#include <spdlog/spdlog.h>

#include <boost/json/value_from.hpp>

#include "base/file.h"
#include "catalog/catalog_file.h"
#include "checker/checker.h"
#include "protocol/json_text.h"
#include "scenario/scenario_catalog.h"
#include "scenario/scenario_cluster.h"
#include "testbed/bench/audit_collector.h"
#include "testbed/bench/fault_history.h"
#include "testbed/bench/html_report.h"
#include "testbed/bench/ingested_streams.h"
#include "testbed/bench/load_processes.h"
#include "testbed/bench/scenario_run.h"

namespace wavelength {
namespace {

// One key on each line, so that reports can be searched and compared as text.
std::string FormatReportJson(const boost::json::object& json) {
  std::vector<std::string> lines;
  for (const auto& [key, value] : json)
    lines.push_back(fmt::format("  {}: {}", FormatJson(key), FormatJson(value)));
  return fmt::format("{{\n{}\n}}\n", fmt::join(lines, ",\n"));
}

Duration FindMaxLoadLateness(const History& history) {
  Duration lateness{};
  for (const ViewerEvent& event : history.viewer_events) {
    if (event.kind == ViewerEventKind::kLoadLateness) lateness = std::max(lateness, event.latency);
  }
  return lateness;
}

Result<boost::json::object> WriteReports(const Scenario& scenario,
                                         const std::filesystem::path& scenario_file,
                                         ScenarioRecord record,
                                         const std::filesystem::path& output_directory) {
  if (const std::filesystem::path& directory = record.history.cluster.catalog.directory;
      !directory.empty()) {
    WL_ASSIGN_OR_RETURN(record.history.titles, OpenCatalogDirectory(directory));
  }
  const size_t unchecked_count = EraseIngestedStreams(record.history);
  if (unchecked_count > 0) {
    spdlog::warn("{} streams played ingested titles, and are missing from the links' loads",
                 unchecked_count);
  }
  const Duration max_load_lateness = FindMaxLoadLateness(record.history);
  const Instant start_time = ReadClock();
  const HistoryReport report = CheckHistory(std::move(record.history));
  spdlog::info("Checked the history in {:.1f} s", ToSeconds(ReadClock() - start_time));

  boost::json::object json = ConvertReportToJson(report);
  json["unchecked_stream_count"] = unchecked_count;
  json["crash_count"] = record.crashes.size();
  json["crashes"] = boost::json::value_from(record.crashes);
  json["usage_by_role"] = record.role_usage;
  json["max_delay_line_lateness_ms"] = ToSeconds(record.max_delay_line_lateness) * 1000;
  json["max_load_lateness_ms"] = ToSeconds(max_load_lateness) * 1000;
  json["network"] = {{"backbone_rtt_ms", ToSeconds(scenario.network.backbone_round_trip) * 1000},
                     {"access_rtt_ms", ToSeconds(scenario.network.access_round_trip) * 1000},
                     {"access_loss", scenario.network.access_loss},
                     {"tls", scenario.network.uses_tls}};
  json["faults"] = record.faults;
  json["seed"] = scenario.seed;
  json["duration_s"] = ToSeconds(scenario.duration);
  json["byte_scale"] = scenario.byte_scale;
  WL_RETURN_IF_ERROR(
      WriteFileAtomically(output_directory / "report.html",
                          FormatHtmlReport(scenario_file.filename().string(), report, json)));
  WL_RETURN_IF_ERROR(WriteFileAtomically(output_directory / "report.json", FormatReportJson(json)));
  return json;
}

}  // namespace

Result<boost::json::object> RunBench(const std::filesystem::path& scenario_file,
                                     const std::optional<NetworkProfile>& network,
                                     const std::filesystem::path& output_directory) {
  WL_ASSIGN_OR_RETURN(Scenario scenario, LoadScenario(scenario_file));
  scenario.network = network.value_or(scenario.network);
  if (!scenario.load && scenario.requests_file.empty()) {
    return MakeInvalidArgument("{}: the key requests or a [load] table is required",
                               scenario_file.string());
  }
  WL_ASSIGN_OR_RETURN(ScenarioRecord record,
                      RunScenario(scenario, std::filesystem::absolute(scenario_file),
                                  std::filesystem::current_path() / output_directory));
  return WriteReports(scenario, scenario_file, std::move(record), output_directory);
}

Result<boost::json::object> CheckExternalRun(const std::filesystem::path& scenario_file,
                                             const ExternalRun& run,
                                             const std::filesystem::path& output_directory) {
  WL_ASSIGN_OR_RETURN(const Scenario scenario, LoadScenario(scenario_file));
  History history{DescribePhysicalCluster(scenario), scenario.duration,
                  scenario.measurement_window};
  history.clock_tolerance += run.max_clock_offset;
  for (const std::filesystem::path& file : run.viewer_files) {
    WL_RETURN_IF_ERROR(AppendViewerEvents(file, history.viewer_events));
  }
  WL_ASSIGN_OR_RETURN(history.cluster.catalog.directory, BuildScenarioCatalog(scenario));
  for (const Fault& fault : scenario.faults) {
    WL_ASSIGN_OR_RETURN(const FaultTarget target, ParseFaultTarget(history.cluster, fault.target));
    if (target.kind == FaultTargetKind::kControllerLeader ||
        target.kind == FaultTargetKind::kStoreLeader) {
      return MakeInvalidArgument(
          "fault.target = \"{}\": expected the name of the node that was the leader", fault.target);
    }
    RecordFault(fault, target, {fault.time, fault.time}, history);
  }

  // A collector ignores failed requests, so this reports a wrong URL or token.
  WL_RETURN_IF_ERROR(ClusterClient(run.cluster).FetchJson({.target = "/v1/resources"}));
  WL_RETURN_IF_ERROR(CreateDirectories(output_directory / "history"));
  for (uint32_t shard = 0; shard < history.cluster.GetShardCount(); ++shard) {
    AuditCollector collector(run.cluster, shard, scenario.faults, output_directory / "history");
    WL_ASSIGN_OR_RETURN(history.shard_logs.emplace_back(),
                        collector.FinishCollecting(run.start_unix_time));
  }
  return WriteReports(scenario, scenario_file, {std::move(history)}, output_directory);
}

}  // namespace wavelength
