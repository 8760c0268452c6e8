#include "testbed/control_plane/control_plane_bench.h"

#include <openssl/crypto.h>
#include <spdlog/spdlog.h>

#include <future>

#include "base/file.h"
#include "net/server_process.h"
#include "protocol/json_text.h"
#include "protocol/tokens.h"
#include "scenario/scenario_catalog.h"
#include "scenario/scenario_cluster.h"
#include "testbed/bench/usage_meter.h"
#include "testbed/cluster/cluster_queries.h"
#include "testbed/cluster/cluster_setup.h"
#include "testbed/cluster/fault_injector.h"
#include "testbed/cluster/interruption.h"
#include "testbed/control_plane/call_report.h"
#include "testbed/control_plane/relay_callers.h"
#include "testbed/init/host_directories.h"

namespace wavelength {
namespace {

constexpr int kLoadThreadCount = 8;
constexpr Duration kLoadStartDelay = 500ms;

// Gives the calling thread an OpenSSL library context of its own. In a shared one, threads that
// parse certificates spend a quarter of their time on its locks.
class ThreadCryptoContext {
 public:
  ThreadCryptoContext() : previous_(OSSL_LIB_CTX_set0_default(OSSL_LIB_CTX_new())) {}
  ThreadCryptoContext(ThreadCryptoContext&&) = delete;
  ~ThreadCryptoContext() { OSSL_LIB_CTX_free(OSSL_LIB_CTX_set0_default(previous_)); }

 private:
  OSSL_LIB_CTX* const previous_;
};

bool IsRelayKill(const Fault& fault) {
  return fault.action == FaultAction::kKill && fault.target.starts_with("relay-");
}

Status ValidateFaults(const Scenario& scenario) {
  for (const Fault& fault : scenario.faults) {
    if (fault.target.starts_with("controller") || fault.target.starts_with("store") ||
        IsRelayKill(fault))
      continue;
    return MakeInvalidArgument(
        "the fault of \"{}\" neither targets a controller or a store, nor kills a relay",
        fault.target);
  }
  return {};
}

Result<std::vector<Duration>> ListTitleDurations(const Scenario& scenario) {
  WL_ASSIGN_OR_RETURN(const GeneratedCatalogSpec spec, MakeCatalogSpec(scenario));
  const TitleGenerator generator(spec);
  std::vector<Duration> durations(scenario.catalog.title_count);
  for (size_t index = 0; index < durations.size(); ++index) {
    durations[index] = generator.DrawRecipe(index).parameters.duration;
  }
  return durations;
}

// Applies the faults at their times, and returns the resource usage of each role.
Result<boost::json::object> RunTimeline(const Scenario& scenario, LocalCluster& cluster,
                                        Instant start_time) {
  FaultInjector injector(cluster);
  const UsageMeter meter;
  for (const Fault& fault : scenario.faults) {
    if (IsRelayKill(fault)) continue;
    WL_RETURN_IF_ERROR(SleepUnlessInterrupted(start_time + fault.time));
    WL_ASSIGN_OR_RETURN(const FaultTarget target, injector.ResolveTarget(fault));
    WL_RETURN_IF_ERROR(injector.ApplyFault(fault, target));
    spdlog::info("{} {}", GetFaultActionName(fault.action), fmt::join(target.nodes, ", "));
  }
  WL_RETURN_IF_ERROR(SleepUnlessInterrupted(start_time + scenario.duration));
  WL_RETURN_IF_ERROR(cluster.CheckUnexpectedExits());
  std::map<pid_t, std::string> group_roles;
  for (const NodeProcess& node : cluster.nodes()) group_roles[node.pid()] = node.role();
  return meter.MeasureRoles(group_roles);
}

Result<std::string> FetchLastCause(ClusterClient& client, StreamId id) {
  const std::string target = "/v1/events?type=stream&limit=1&stream=" + FormatStreamId(id);
  WL_ASSIGN_OR_RETURN(const boost::json::value page, client.FetchJson({.target = target}));
  const boost::json::array& events = page.at("events").as_array();
  return std::string(events.empty() ? "none" : events[0].at("cause").as_string().c_str());
}

Result<boost::json::object> MeasureCluster(const Scenario& scenario, LocalCluster& cluster,
                                           ApiLoadOptions options) {
  WL_ASSIGN_OR_RETURN(const auto title_durations, ListTitleDurations(scenario));
  WL_ASSIGN_OR_RETURN(const auto source, OpenRequestSource(scenario));
  std::vector<std::deque<ViewerRequest>> requests(kLoadThreadCount);
  while (const std::optional<ViewerRequest> request = source->ReadNext()) {
    requests[static_cast<uint64_t>(request->viewer) % kLoadThreadCount].push_back(*request);
  }
  std::ranges::copy_if(scenario.faults, std::back_inserter(options.relay_faults), IsRelayKill);
  const Instant start_time = ReadClock() + kLoadStartDelay;
  std::stop_source cancellation;
  const auto run_part = [&](int index) {
    const ThreadCryptoContext crypto_context;
    ApiLoadOptions part_options = options;
    part_options.seed = DeriveSeed(scenario.seed, index);
    if (cluster.tls()) part_options.tls = TlsContext::Load(cluster.GetCaFile()).value();
    ApiLoad load(cluster.config(), title_durations, std::move(part_options));
    return RunBlocking(load.Run(std::move(requests[index]), start_time, cancellation.get_token()));
  };
  std::vector<std::future<std::deque<CallSample>>> parts(kLoadThreadCount);
  for (int i = 0; i < kLoadThreadCount; ++i) parts[i] = std::async(std::launch::async, run_part, i);
  spdlog::info("Running the load for {} s", ToSeconds(scenario.duration));

  const Result<boost::json::object> usage = RunTimeline(scenario, cluster, start_time);
  if (!usage) {
    cancellation.request_stop();
    return usage.error();
  }
  std::vector<CallSample> samples;
  for (auto& part : parts) std::ranges::copy(part.get(), std::back_inserter(samples));
  ClusterClient client(cluster.GetShardAccess(0));
  WL_ASSIGN_OR_RETURN(const boost::json::value status,
                      client.FetchJson({.target = "/v1/resources"}));
  WL_ASSIGN_OR_RETURN(
      const boost::json::object causes,
      ResolveUnknownStreams(samples, std::bind_front(FetchLastCause, std::ref(client))));
  boost::json::object report = SummarizeCalls(scenario, std::move(samples));
  report["unknown_stream_causes"] = causes;
  report["shards"] = status.at("shards");
  report["refusals"] = status.at("refusals");
  report["roles"] = *usage;
  return report;
}

}  // namespace

Result<boost::json::object> RunControlPlaneBench(const Scenario& scenario,
                                                 const std::filesystem::path& output_directory,
                                                 CallPath call_path) {
  WL_RETURN_IF_ERROR(ValidateFaults(scenario));
  LocalClusterOptions options{.config = DescribeScenarioCluster(scenario),
                              .log_directory = output_directory / "logs",
                              .uses_tls = scenario.network.uses_tls,
                              .emulates_data_nodes = true};
  WL_ASSIGN_OR_RETURN(options.config.catalog.directory, BuildScenarioCatalog(scenario));
  WL_RETURN_IF_ERROR(CreateDirectories(output_directory));
  InitializeServerProcess("bench-control");
  WL_ASSIGN_OR_RETURN(const auto state_directory, TemporaryDirectory::Create(output_directory));
  options.state_directory = std::filesystem::absolute(state_directory.path());
  WL_ASSIGN_OR_RETURN(const auto cluster, LocalCluster::Start(std::move(options)));
  WL_RETURN_IF_ERROR(WaitUntilAdmitting(*cluster));
  std::unique_ptr<RelayCallers> relay_callers;
  if (call_path == CallPath::kRelays) {
    std::filesystem::path directory = std::filesystem::absolute(state_directory.path());
    if (cluster->tls())
      directory = GetHostDirectory(directory, cluster->config().controllers[0].host);
    WL_ASSIGN_OR_RETURN(relay_callers, RelayCallers::Start(directory / kClusterConfigFileName));
  }
  const ApiLoadOptions load_options{
      .part_count = kLoadThreadCount,
      .uses_device_connections = call_path == CallPath::kDeviceConnections,
      .relay_callers = relay_callers.get()};
  WL_ASSIGN_OR_RETURN(boost::json::object report, MeasureCluster(scenario, *cluster, load_options));
  WL_RETURN_IF_ERROR(WriteFileAtomically(output_directory / "report.json", FormatJson(report)));
  return report;
}

}  // namespace wavelength
