#include "testbed/bench/bench.h"

#include <spdlog/spdlog.h>

#include <boost/json/value_from.hpp>
#include <ranges>

#include "base/file.h"
#include "base/parallel_for.h"
#include "catalog/catalog_file.h"
#include "checker/checker.h"
#include "protocol/json_text.h"
#include "scenario/scenario_catalog.h"
#include "scenario/scenario_cluster.h"
#include "testbed/bench/audit_collector.h"
#include "testbed/bench/audit_file.h"
#include "testbed/bench/fault_history.h"
#include "testbed/bench/html_report.h"
#include "testbed/bench/ingested_streams.h"
#include "testbed/bench/load_processes.h"
#include "testbed/bench/scenario_run.h"
#include "testbed/summary/host_summary.h"
#include "testbed/summary/play_summary.h"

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

// A title reads and verifies its schedules at their first use, which the checker would do serially.
void LoadPlayedTitles(const History& history) {
  TitlesByVersion unplayed_titles = IndexTitles(history);
  std::vector<const Title*> played_titles;
  for (const TimedBatch& entry : std::views::join(history.shard_logs)) {
    for (const pb::LogRecord& record : entry.batch->records()) {
      const uint64_t version = record.stream().reservation().request().title_version();
      if (const auto title = unplayed_titles.extract(version))
        played_titles.push_back(title.mapped());
    }
  }
  RunInParallel(played_titles.size(), 0, [&](size_t index) { played_titles[index]->renditions(); });
}

Result<boost::json::object> WriteReports(const Scenario& scenario,
                                         const std::filesystem::path& scenario_file,
                                         ScenarioRecord record,
                                         const std::filesystem::path& output_directory) {
  if (const std::filesystem::path& directory = record.history.cluster.catalog.directory;
      !directory.empty()) {
    WL_ASSIGN_OR_RETURN(record.history.titles, OpenCatalogDirectory(directory));
  }
  const boost::json::object play_summary =
      SummarizePlays(record.viewers, {0s, scenario.duration}, scenario.duration);
  for (ViewerHistory& viewers : std::exchange(record.viewers, {}))
    std::ranges::move(viewers.events, std::back_inserter(record.history.viewer_events));
  const size_t unchecked_count = EraseIngestedStreams(record.history);
  if (unchecked_count > 0) {
    spdlog::warn("{} streams played ingested titles, and are missing from the links' loads",
                 unchecked_count);
  }
  const Duration max_load_lateness = FindMaxLoadLateness(record.history);
  const Instant start_time = ReadClock();
  LoadPlayedTitles(record.history);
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
  for (const auto& table : play_summary) json.insert(table);
  for (const auto& table : record.host_usage) json.insert(table);
  WL_RETURN_IF_ERROR(
      WriteFileAtomically(output_directory / "report.html",
                          FormatHtmlReport(scenario_file.filename().string(), report, json)));
  WL_RETURN_IF_ERROR(WriteFileAtomically(output_directory / "report.json", FormatReportJson(json)));
  return json;
}

}  // namespace

Result<boost::json::object> RunBench(const std::filesystem::path& scenario_file,
                                     const std::optional<NetworkProfile>& network,
                                     const std::filesystem::path& output_directory,
                                     const std::string& load_executable) {
  WL_ASSIGN_OR_RETURN(Scenario scenario, LoadScenario(scenario_file));
  scenario.network = network.value_or(scenario.network);
  if (!scenario.load && scenario.requests_file.empty()) {
    return MakeInvalidArgument("{}: the key requests or a [load] table is required",
                               scenario_file.string());
  }
  WL_ASSIGN_OR_RETURN(
      ScenarioRecord record,
      RunScenario(scenario, std::filesystem::absolute(scenario_file),
                  std::filesystem::current_path() / output_directory, load_executable));
  return WriteReports(scenario, scenario_file, std::move(record), output_directory);
}

Status SaveAuditLogs(const ClusterAccess& cluster, uint32_t shard_count,
                     const std::filesystem::path& directory) {
  // After the load, a controller is busy with the viewers that have left, and no later round of
  // requests would fetch a page that timed out.
  constexpr Duration kPageTimeout = 10s;
  // A collector ignores failed requests, so this reports a wrong URL or token.
  WL_RETURN_IF_ERROR(
      ClusterClient(cluster).FetchJson({.target = "/v1/resources"}, {.timeout = kPageTimeout}));
  WL_RETURN_IF_ERROR(CreateDirectories(directory));
  for (uint32_t shard = 0; shard < shard_count; ++shard) {
    AuditCollector collector(cluster, shard, {}, directory, kPageTimeout);
    WL_RETURN_IF_ERROR(collector.FinishCollecting({}));
  }
  return {};
}

Result<boost::json::object> CheckExternalRun(const std::filesystem::path& scenario_file,
                                             const ExternalRun& run,
                                             const std::filesystem::path& output_directory) {
  WL_ASSIGN_OR_RETURN(const Scenario scenario, LoadScenario(scenario_file));
  const ValueInterval<Duration> window = scenario.measurement_window;
  ScenarioRecord record{.history = {DescribePhysicalCluster(scenario), scenario.duration, window}};
  History& history = record.history;
  history.clock_tolerance += run.max_clock_offset;
  WL_ASSIGN_OR_RETURN(record.viewers, ReadViewerHistories(run.viewer_files));
  WL_ASSIGN_OR_RETURN(const auto hosts, ReadHostHistories(run.host_files));
  record.host_usage =
      SummarizeHosts(hosts, {run.start_unix_time + window.low, run.start_unix_time + window.high});
  WL_ASSIGN_OR_RETURN(history.cluster.catalog.directory, BuildScenarioCatalog(scenario));
  for (const Fault& fault : scenario.faults) {
    WL_ASSIGN_OR_RETURN(const FaultTarget target, ParseFaultTarget(history.cluster, fault.target));
    if (target.kind == FaultTargetKind::kControllerLeader ||
        target.kind == FaultTargetKind::kStoreLeader) {
      return MakeInvalidArgument(
          "fault.target = \"{}\": expected the name of the node that was the leader", fault.target);
    }
    RecordFault(fault, target, {fault.time, fault.time}, history);
    record.faults.push_back({{"time_s", ToSeconds(fault.time)},
                             {"action", GetFaultActionName(fault.action)},
                             {"target", fault.target},
                             {"nodes", boost::json::value_from(target.nodes)}});
  }

  std::filesystem::path log_directory = run.log_directory;
  if (log_directory.empty()) {
    log_directory = output_directory / "history";
    WL_RETURN_IF_ERROR(SaveAuditLogs(run.cluster, history.cluster.GetShardCount(), log_directory));
  }
  for (uint32_t shard = 0; shard < history.cluster.GetShardCount(); ++shard) {
    WL_ASSIGN_OR_RETURN(history.shard_logs.emplace_back(),
                        ReadAuditFile(GetAuditFilePath(log_directory, shard), scenario.faults,
                                      run.start_unix_time));
  }
  WL_RETURN_IF_ERROR(CreateDirectories(output_directory));
  return WriteReports(scenario, scenario_file, std::move(record), output_directory);
}

}  // namespace wavelength
