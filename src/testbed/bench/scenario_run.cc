#include "testbed/bench/scenario_run.h"

#include <spdlog/spdlog.h>

#include <boost/json/value_from.hpp>
#include <regex>

#include "base/file.h"
#include "net/server_process.h"
#include "scenario/scenario_catalog.h"
#include "scenario/scenario_cluster.h"
#include "testbed/bench/audit_collector.h"
#include "testbed/bench/fault_history.h"
#include "testbed/bench/load_processes.h"
#include "testbed/bench/usage_meter.h"
#include "testbed/cluster/cluster_queries.h"
#include "testbed/cluster/fault_injector.h"
#include "testbed/cluster/interruption.h"
#include "testbed/summary/host_summary.h"

namespace wavelength {
namespace {

// The last usage sample is this much before the end, while the load processes still exist.
constexpr Duration kUsageSampleMargin = 200ms;

// The time that the load processes need to read the scenario, its traces and its requests.
Duration EstimateLoadStartDelay(const Scenario& scenario) {
  constexpr Rate kParsingRate = 5_MiB / 1s;
  const auto size = scenario.requests_file.empty() ? 0 : file_size(scenario.requests_file);
  return 1500ms + Bytes(static_cast<int64_t>(size)) / kParsingRate;
}

// Returns every node that a fault which satisfies `predicate` can select.
std::set<std::string> ListCandidateNodes(const Scenario& scenario, auto predicate) {
  const ClusterConfig config = DescribePhysicalCluster(scenario);
  std::set<std::string> nodes;
  for (const Fault& fault : scenario.faults) {
    if (!predicate(fault)) continue;
    const FaultTarget target = ParseFaultTarget(config, fault.target).value();
    nodes.insert(target.nodes.begin(), target.nodes.end());
  }
  return nodes;
}

// A scenario compresses a ramp of hours into seconds, in which page faults would take several
// cores.
void PreallocateRelayBuffers(const PeakLoad& load, ClusterConfig& config) {
  constexpr Duration kTypicalBufferedTime = 1500ms;
  for (RelayConfig& relay : config.relays) {
    relay.preallocated_buffer_size =
        load.media_rate / std::ssize(config.relays) * kTypicalBufferedTime;
  }
}

bool IsClockJump(const Fault& fault) { return fault.action == FaultAction::kJumpClock; }

bool NeedsOldDisk(const Fault& fault) { return fault.disk == RestartDisk::kOld; }

Result<std::unique_ptr<LocalCluster>> StartCluster(const Scenario& scenario,
                                                   LocalClusterOptions options) {
  if (const Status status = AcquireNetworkPrivileges(); !status) {
    return status.error().WithContext("shaped links need root or unprivileged user namespaces");
  }
  WL_ASSIGN_OR_RETURN(options.network, ShapedNetwork::Create(scenario));
  options.uses_tls = scenario.network.uses_tls;
  options.adjustable_clock_nodes = ListCandidateNodes(scenario, IsClockJump);
  WL_ASSIGN_OR_RETURN(auto cluster, LocalCluster::Start(std::move(options)));
  WL_RETURN_IF_ERROR(WaitUntilAdmitting(*cluster));
  for (const std::string& node : ListCandidateNodes(scenario, NeedsOldDisk)) {
    WL_RETURN_IF_ERROR(cluster->GetNode(node).SaveOldDisk());
  }
  return cluster;
}

// Applies the faults and takes the usage samples at their times.
class Timeline {
 public:
  Timeline(const Scenario& scenario, LocalCluster& cluster, Instant start_time,
           ScenarioRecord& record)
      : scenario_(scenario),
        cluster_(cluster),
        injector_(cluster),
        start_time_(start_time),
        record_(record) {}

  Status RunToEnd(const LoadProcesses& load) {
    WL_RETURN_IF_ERROR(RunUntil(scenario_.measurement_window.low));
    HostSampler sampler;
    HostHistory host{"localhost", {sampler.TakeSample(ListGroupRoles(load))}};
    const UsageMeter meter;
    WL_RETURN_IF_ERROR(RunUntil(scenario_.measurement_window.high - kUsageSampleMargin));
    record_.role_usage = meter.MeasureRoles(ListGroupRoles(load));
    host.samples.push_back(sampler.TakeSample(ListGroupRoles(load)));
    record_.host_usage =
        SummarizeHosts({&host, 1}, {host.samples[0].unix_time, host.samples[1].unix_time});
    WL_RETURN_IF_ERROR(RunUntil(scenario_.duration));
    RecordCrashes();
    return {};
  }

 private:
  std::map<pid_t, std::string> ListGroupRoles(const LoadProcesses& load) const {
    std::map<pid_t, std::string> group_roles;
    for (const NodeProcess& node : cluster_.nodes()) group_roles[node.pid()] = node.role();
    for (const ChildProcess& process : load.processes()) group_roles[process.pid()] = "viewers";
    return group_roles;
  }

  Status RunUntil(Duration time) {
    for (; fault_index_ < scenario_.faults.size() && scenario_.faults[fault_index_].time <= time;
         ++fault_index_) {
      const Fault& fault = scenario_.faults[fault_index_];
      WL_RETURN_IF_ERROR(SleepUnlessInterrupted(start_time_ + fault.time));
      RecordCrashes();
      WL_RETURN_IF_ERROR(ApplyFault(fault));
    }
    return SleepUnlessInterrupted(start_time_ + time);
  }

  Status ApplyFault(const Fault& fault) {
    WL_ASSIGN_OR_RETURN(const FaultTarget target, injector_.ResolveTarget(fault));
    const Duration time = ReadClock() - start_time_;
    WL_RETURN_IF_ERROR(injector_.ApplyFault(fault, target));
    RecordFault(fault, target, {time, ReadClock() - start_time_}, record_.history);
    const std::string_view action = GetFaultActionName(fault.action);
    record_.faults.push_back({{"time_s", ToSeconds(time)},
                              {"action", action},
                              {"target", fault.target},
                              {"nodes", boost::json::value_from(target.nodes)}});
    spdlog::info("{:.3f} s: {} {}", ToSeconds(time), action, fault.target);
    return {};
  }

  void RecordCrashes() {
    for (NodeProcess& node : cluster_.nodes()) {
      const Status status = node.CheckUnexpectedExit();
      if (!status) record_.crashes.push_back(status.error().message);
    }
  }

  const Scenario& scenario_;
  LocalCluster& cluster_;
  FaultInjector injector_;
  Instant start_time_;
  ScenarioRecord& record_;
  size_t fault_index_ = 0;
};

Result<ScenarioRecord> RecordRun(const Scenario& scenario, LocalCluster& cluster,
                                 LoadProcessOptions load_options) {
  std::deque<AuditCollector> collectors;
  for (uint32_t shard = 0; shard < cluster.config().GetShardCount(); ++shard) {
    collectors.emplace_back(cluster.GetShardAccess(shard), shard, scenario.faults,
                            load_options.history_directory);
  }

  WL_ASSIGN_OR_RETURN(const Scenario load_scenario, LoadScenario(load_options.scenario_file));
  const Duration start_delay = EstimateLoadStartDelay(load_scenario);
  const Instant start_time = ReadClock() + start_delay;
  const Duration start_unix_time = ReadUnixTime() + start_delay;
  load_options.start_time = start_time;
  WL_ASSIGN_OR_RETURN(LoadProcesses load, LoadProcesses::Start(cluster, load_options));
  spdlog::info("Running {} nodes and {} load processes for {} s", cluster.nodes().size(),
               load_options.process_count, ToSeconds(scenario.duration));
  ScenarioRecord record{
      .history = {cluster.config(), scenario.duration, scenario.measurement_window}};
  record.history.cluster.declared_links = cluster.network()->physical_cluster().declared_links;
  WL_RETURN_IF_ERROR(Timeline(scenario, cluster, start_time, record).RunToEnd(load));
  record.max_delay_line_lateness = cluster.network()->GetMaxLateness();

  WL_ASSIGN_OR_RETURN(record.viewers, load.CollectHistories());
  for (AuditCollector& collector : collectors) {
    WL_ASSIGN_OR_RETURN(record.history.shard_logs.emplace_back(),
                        collector.FinishCollecting(start_unix_time));
  }
  return record;
}

// Creates `directory`, without the files of an earlier run, whose names match `pattern`.
Status PrepareOutputDirectory(const std::filesystem::path& directory, const std::regex& pattern) {
  WL_RETURN_IF_ERROR(CreateDirectories(directory));
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (std::regex_match(entry.path().filename().string(), pattern)) ::unlink(entry.path().c_str());
  }
  return {};
}

}  // namespace

Result<ScenarioRecord> RunScenario(const Scenario& scenario,
                                   const std::filesystem::path& scenario_file,
                                   const std::filesystem::path& output_directory,
                                   const std::string& load_executable) {
  LoadProcessOptions load_options{.scenario_file = scenario_file,
                                  .executable = load_executable,
                                  .history_directory = output_directory / "history",
                                  .log_directory = output_directory / "logs"};
  WL_ASSIGN_OR_RETURN(const PeakLoad peak_load, EstimatePeakLoad(scenario));
  load_options.process_count = ChooseLoadProcessCount(peak_load, scenario.network.uses_tls);
  LocalClusterOptions cluster_options{.config = DescribeScenarioCluster(scenario),
                                      .log_directory = load_options.log_directory};
  PreallocateRelayBuffers(peak_load, cluster_options.config);
  WL_ASSIGN_OR_RETURN(cluster_options.config.catalog.directory, BuildScenarioCatalog(scenario));
  const std::regex output_names(
      R"(report\.(json|html)|(store|controller|origin|relay|viewers|shard)-\d+\.(log|csv|binpb))");
  for (const auto& directory :
       {output_directory, load_options.history_directory, load_options.log_directory}) {
    WL_RETURN_IF_ERROR(PrepareOutputDirectory(directory, output_names));
  }
  if (!load_executable.empty()) {
    WL_ASSIGN_OR_RETURN(load_options.scenario_file,
                        WritePortableScenario(scenario, load_options.history_directory));
  }

  InitializeServerProcess("bench");
  // The nodes' data is on the output's file system, because fsync costs nothing on a tmpfs /tmp.
  WL_ASSIGN_OR_RETURN(const TemporaryDirectory state_directory,
                      TemporaryDirectory::Create(output_directory));
  WL_RETURN_IF_ERROR(RemoveDirectoryAfterExit(state_directory.path()));
  cluster_options.state_directory = state_directory.path();
  WL_ASSIGN_OR_RETURN(const auto cluster, StartCluster(scenario, std::move(cluster_options)));
  return RecordRun(scenario, *cluster, load_options);
}

}  // namespace wavelength
