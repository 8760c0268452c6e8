#include "testbed/up.h"

#include <spdlog/spdlog.h>

#include <boost/json.hpp>
#include <mutex>

#include "base/file.h"
#include "net/http_server.h"
#include "net/server_process.h"
#include "scenario/scenario_catalog.h"
#include "scenario/scenario_cluster.h"
#include "testbed/cluster/cluster_manifest.h"
#include "testbed/cluster/cluster_queries.h"
#include "testbed/cluster/cluster_setup.h"
#include "testbed/cluster/fault_injector.h"
#include "testbed/cluster/interruption.h"
#include "testbed/fault_request.h"

namespace wavelength {
namespace {

constexpr Duration kExitPollInterval = 100ms;

// Returns null, for loopback, if the options ask for that or the machine cannot create the network.
Result<std::unique_ptr<ShapedNetwork>> CreateNetwork(const UpOptions& options,
                                                     const Scenario& scenario) {
  const bool needs_network = scenario.network.HasDelayOrLoss() || !scenario.links.empty();
  if (options.uses_loopback) {
    if (!needs_network) return nullptr;
    return MakeInvalidArgument(
        "--loopback cannot apply the scenario's delay, loss or shared links");
  }
  const Status status = AcquireNetworkPrivileges();
  Result<std::unique_ptr<ShapedNetwork>> network =
      status ? ShapedNetwork::Create(scenario) : status.error();
  if (network || needs_network) return network;
  spdlog::warn("Running on loopback, without link shaping or partitions: {}",
               network.error().message);
  return nullptr;
}

// Publishes cluster.json for as long as it exists, and applies the faults that it receives.
class ClusterSupervisor {
 public:
  ClusterSupervisor(LocalCluster& cluster, const std::filesystem::path& state_directory)
      : cluster_(cluster),
        injector_(cluster),
        manifest_file_(state_directory / kClusterManifestFileName) {}
  ~ClusterSupervisor() {
    server_.reset();
    ::unlink(manifest_file_.c_str());
  }

  Status StartServing() {
    HttpRouter router;
    // This blocks the server's thread on purpose: a restarted node dies with the thread that
    // started it, so a temporary thread cannot apply faults.
    HttpHandler handler = MakeSyncHandler([this](ServerRequest& request) {
      const Result<FaultTarget> target = ApplyFault(request);
      return target ? MakeJsonResponse(boost::json::value_from(target->nodes))
                    : MakeErrorResponse(target.error());
    });
    router.AddRoute("POST", std::string(kFaultPath), std::move(handler),
                    {.bearer_token = cluster_.operator_token()});
    const HttpServerOptions options{.listen = {FormatLoopbackAddress(cluster_.launcher_port())}};
    WL_ASSIGN_OR_RETURN(server_, StartHttpServer(options, std::move(router)));
    const std::scoped_lock lock(mutex_);
    return WriteManifest();
  }

  void LogExitsUntilInterrupted() {
    while (SleepUnlessInterrupted(ReadClock() + kExitPollInterval)) {
      const std::scoped_lock lock(mutex_);
      const Status status = cluster_.CheckUnexpectedExits();
      if (!status) spdlog::error("{}", status.error().message);
    }
  }

 private:
  Result<FaultTarget> ApplyFault(const HttpRequest& request) {
    WL_ASSIGN_OR_RETURN(const Fault fault, ParseFaultRequest(request));
    const std::scoped_lock lock(mutex_);
    WL_ASSIGN_OR_RETURN(FaultTarget target, injector_.ResolveTarget(fault));
    WL_RETURN_IF_ERROR(injector_.ApplyFault(fault, target));
    WL_RETURN_IF_ERROR(WriteManifest());
    return target;
  }

  Status WriteManifest() {
    const ClusterConfig& config = cluster_.config();
    boost::json::array controller_urls;
    for (const ControllerConfig& controller : config.controllers) {
      controller_urls.emplace_back(config.GetPublicUrl(controller));
    }
    boost::json::array nodes;
    for (const NodeConfig* node : config.ListNodes()) {
      const NodeProcess& process = cluster_.GetNode(node->name);
      nodes.push_back(boost::json::object{{"name", node->name},
                                          {"role", process.role()},
                                          {"pid", process.pid()},
                                          {"url", config.GetPublicUrl(*node)}});
    }
    const boost::json::object manifest{
        {kControllerUrlsKey, controller_urls},
        {"nodes", nodes},
        {kLauncherUrlKey, "http://" + FormatLoopbackAddress(cluster_.launcher_port())},
        {"is_shaped", cluster_.network() != nullptr}};
    return WriteFileAtomically(manifest_file_, boost::json::serialize(manifest) + "\n",
                               {.sync = false});
  }

  std::mutex mutex_;  // Guards the cluster and the injector.
  LocalCluster& cluster_;
  FaultInjector injector_;
  std::filesystem::path manifest_file_;
  std::unique_ptr<TcpServer> server_;
};

Status RunCluster(const UpOptions& options, const Scenario& scenario, const ClusterConfig& config,
                  const std::filesystem::path& state_directory) {
  LocalClusterOptions cluster_options{.config = config,
                                      .state_directory = state_directory,
                                      .log_directory = state_directory / "logs",
                                      .forwards_http_ports = true,
                                      .uses_tls = scenario.network.uses_tls};
  WL_ASSIGN_OR_RETURN(cluster_options.network, CreateNetwork(options, scenario));
  for (const NodeConfig* node : config.ListNodes()) {
    if (options.has_adjustable_clocks) cluster_options.adjustable_clock_nodes.insert(node->name);
  }
  WL_ASSIGN_OR_RETURN(const auto cluster, LocalCluster::Start(std::move(cluster_options)));
  WL_RETURN_IF_ERROR(WaitUntilAdmitting(*cluster));
  for (NodeProcess& node : cluster->nodes()) WL_RETURN_IF_ERROR(node.SaveOldDisk());
  WL_RETURN_IF_ERROR(WaitUntilAdmitting(*cluster));

  ClusterSupervisor supervisor(*cluster, state_directory);
  WL_RETURN_IF_ERROR(supervisor.StartServing());
  options.report_ready(cluster->config(), state_directory);
  supervisor.LogExitsUntilInterrupted();
  return {};
}

}  // namespace

Status RunUp(const UpOptions& options) {
  FileDescriptor state_lock;
  if (!options.state_directory.empty()) {
    WL_ASSIGN_OR_RETURN(state_lock, LockStateDirectory(options.state_directory));
  }
  Scenario scenario{.catalog = {.title_count = 0}};
  if (!options.scenario_file.empty()) {
    WL_ASSIGN_OR_RETURN(scenario, LoadScenario(options.scenario_file));
  }
  ClusterConfig config = DescribeScenarioCluster(scenario);
  WL_ASSIGN_OR_RETURN(config.catalog.directory, BuildScenarioCatalog(scenario));
  InitializeServerProcess("up");
  if (!options.state_directory.empty()) {
    return RunCluster(options, scenario, config,
                      std::filesystem::absolute(options.state_directory));
  }
  WL_ASSIGN_OR_RETURN(const TemporaryDirectory directory, TemporaryDirectory::Create());
  WL_RETURN_IF_ERROR(RemoveDirectoryAfterExit(directory.path()));
  return RunCluster(options, scenario, config, directory.path());
}

}  // namespace wavelength
