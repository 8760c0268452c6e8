#include "controller/driver/controller_server.h"

#include <random>

#include "base/periodic_thread.h"
#include "controller/driver/api/api_context.h"
#include "controller/driver/settings/settings_publisher.h"
#include "controller/driver/settings/silent_relay_checker.h"
#include "net/node_settings.h"
#include "replication/abandoned_event_reporter.h"

namespace wavelength {
namespace {

// More threads would wait for each other at the origins' load series.
constexpr unsigned kMaxRestoreThreadCount = 12;

// What a controller reads from files before it starts.
struct ControllerInputs {
  NodeCredentials credentials;
  BearerTokens operator_token;
  ViewerTokenKey viewer_token_key;
  ReloadableTerritoryMap territories;
  EtcdEndpoints store;
  std::unique_ptr<ControllerTitles> titles;
};

Result<ControllerInputs> LoadInputs(const ClusterConfig& config, const ControllerConfig& self) {
  WL_ASSIGN_OR_RETURN(NodeCredentials credentials, LoadNodeCredentials(config, self.name));
  WL_ASSIGN_OR_RETURN(BearerTokens token, BearerTokens::LoadFile(config.operator_token_file));
  ControllerInputs inputs{std::move(credentials), std::move(token)};
  WL_ASSIGN_OR_RETURN(inputs.viewer_token_key, LoadViewerTokenKey(config));
  WL_ASSIGN_OR_RETURN(inputs.territories, LoadReloadableTerritoryMap(config));
  WL_ASSIGN_OR_RETURN(inputs.store, LoadEtcdEndpoints(config));
  WL_RETURN_IF_ERROR(CheckStoreIsCurrent(EtcdClient(inputs.store), self.data_directory));
  WL_ASSIGN_OR_RETURN(inputs.titles, ControllerTitles::Start(config, self));
  return inputs;
}

class RunningController final : public ControllerServer {
 public:
  RunningController(const ClusterConfig& config, std::string_view name, ControllerInputs inputs)
      : config_(config),
        self_(**FindConfigEntry(config_.controllers, "controller", name)),
        inputs_(std::move(inputs)) {}

  Status StartListeners() {
    const NodeCredentials& credentials = inputs_.credentials;
    const int thread_count = ChooseViewerThreadCount();
    const HttpRouter router = MakeRouter();
    call_server_ = std::make_unique<RelayedCallServer>(router, config_.GetPublicUrl(self_),
                                                       (thread_count + 1) / 2, relays_);
    const auto serve_node = [this](StreamSocket socket, const AuthenticatedPeer& peer) {
      return core_.ServeNode(std::move(socket), NodeAuthorizer(peer, self_.shard, settings_),
                             *call_server_);
    };
    ListenOptions node_options = MakeListenOptions(self_, self_.control_port, credentials);
    node_options.thread_count = (thread_count + 1) / 2;
    WL_ASSIGN_OR_RETURN(node_server_,
                        StartAuthenticatedServer(node_options, credentials.cluster_secret,
                                                 kNodeKeyPath, serve_node));

    HttpServerOptions http_options = MakeHttpServerOptions(config_, self_, credentials);
    http_options.listen.thread_count = thread_count;
    http_options.listen.overload_listener = [this] { core_.ReportDroppedCall(); };
    http_options.listen.get_ticket_signer = [this] {
      return secret_.GetSigner(kControllerKeyPath);
    };
    http_options.listen.is_preferred_peer =
        std::bind_front(&AdmittedAddresses::Contains, &admitted_addresses_);
    http_options.allows_cross_origin = true;
    WL_ASSIGN_OR_RETURN(http_server_, StartHttpServer(http_options, router));
    return {};
  }

 private:
  HttpRouter MakeRouter() {
    HttpRouter router;
    AddStreamRoutes(router, context_);
    AddHlsRoutes(router, context_);
    AddTitleRoutes(router, context_);
    AddRelayRoutes(router, context_);
    AddOperatorRoutes(router, context_);
    AddSettingRoutes(router, context_);
    AddAuditRoutes(router, context_);
    AddPageRoutes(router);
    leaders_.AddRoutes(router);
    monitor_.AddRoutes(router);
    relay_checker_.AddRoutes(router);
    events_.AddRoutes(router, core_);
    router.SetRefusalListener(std::bind_front(&RunningController::ReportRefusal, this, "operator"));
    inputs_.titles->AddRoutes(router, MakeReplicationHooks());
    AddMonitoringRoutes(
        router, self_.data_directory,
        [this] { return metrics_.Serialize() + monitor_.SerializeMetrics(); },
        [this]() -> Status {
          WL_RETURN_IF_ERROR(inputs_.titles->CheckReady());
          WL_RETURN_IF_ERROR(core_.CheckReplay());
          WL_RETURN_IF_ERROR(leaders_.CheckLogProgress());
          // An operator replaces the next controller once this one is healthy.
          return recorder_.CheckComplete(leaders_.FindLeader(self_.shard) == &self_);
        });
    return router;
  }

  void ReportRefusal(const char* token_kind, const ServerRequest& request) {
    const char* reason = GetBearerToken(request).empty() ? "missing" : "invalid";
    events_.ReportTokenRefusal(token_kind, reason, shard_router_.GetClientIp(request));
  }

  ControllerHooks MakeReplicationHooks() {
    ControllerHooks hooks;
    hooks.on_publication = [this](const pb::TitleRecord& record) {
      events_.ReportPublication(record.title_id(), record.current_version());
    };
    hooks.wait_for_events = [this] { return events_.WaitUntilLogged(); };
    hooks.on_origin_token_refusal =
        std::bind_front(&RunningController::ReportRefusal, this, "origin");
    hooks.is_leader = [this] { return monitor_.is_leader() && core_.are_settings_loaded(); };
    hooks.is_revoked =
        std::bind_front(&SettingsView::HasSetting, &settings_, pb::OperatorRecord::REVOKE_NODE);
    hooks.read_revocations = std::bind_front(&SettingsReconciler::ReadRevocations, &reconciler_);
    hooks.restore_revocations =
        std::bind_front(&SettingsPublisher::RestoreRevocations, &settings_publisher_);
    hooks.is_taken_down =
        std::bind_front(&SettingsView::HasSetting, &settings_, pb::OperatorRecord::TAKE_DOWN_TITLE);
    hooks.restore_takedowns =
        std::bind_front(&SettingsPublisher::RestoreTakedowns, &settings_publisher_);
    hooks.wait_for_takedowns =
        std::bind_front(&SettingsPublisher::WaitForSettings, &settings_publisher_,
                        pb::OperatorRecord::TAKE_DOWN_TITLE);
    hooks.read_store_times = std::bind_front(&StoreFence::ReadStoreTimes, &fence_);
    hooks.mark_store_restored = std::bind_front(&StoreFence::MarkRestored, &fence_);
    return hooks;
  }

  ControllerOptions MakeCoreOptions() const {
    std::vector<std::string> other_shards_relays;
    for (const RelayConfig& relay : config_.relays) {
      if (config_.GetShardOfRegion(relay.region) != self_.shard)
        other_shards_relays.push_back(relay.name);
    }
    return {.name = self_.name,
            .shard = self_.shard,
            .shard_count = config_.GetShardCount(),
            .admission = config_.admission,
            .layout = DescribeNetworkLayout(config_),
            .other_shards_relays = std::move(other_shards_relays),
            .audit_archive_size = config_.audit.max_size,
            .seed = std::random_device()(),
            .has_ledger_worker = true,
            .restore_thread_count =
                std::clamp(std::thread::hardware_concurrency(), 1U, kMaxRestoreThreadCount)};
  }

  AuditRecorderOptions MakeRecorderOptions() {
    AuditRecorderOptions options{
        .directory = self_.data_directory / "audit",
        .config = config_.audit,
        .log = MakeAuditLog(log_, std::ranges::min(config_.stores, {}, &StoreConfig::quota).quota)};
    for (const ControllerConfig& peer : config_.controllers) {
      if (peer.shard != self_.shard || &peer == &self_) continue;
      options.peers.push_back(ConnectAuditPeer(config_.GetInternalUrl(peer), inputs_.operator_token,
                                               inputs_.credentials.tls));
    }
    return options;
  }

  void HandleBatch(std::shared_ptr<const pb::LogBatch> batch) {
    leaders_.HandleBatch(*batch);
    settings_.HandleBatch(*batch);
    formatter_.HandleBatch(*batch);
    statistics_.HandleBatch(*batch);
    recorder_.AddBatch(std::move(batch));
  }

  Duration ReportAbandonedEvents() {
    // The next call repeats what has failed.
    if (leaders_.FindLeader(0) == &self_ && leaders_.CheckLogProgress())
      std::ignore = abandoned_events_.ReportEvents(ReadClock());
    return 1s;
  }

  // Each member uses only those above it.
  const ClusterConfig config_;
  const ControllerConfig& self_;
  const ControllerInputs inputs_;
  const ClusterSecret& secret_ = inputs_.credentials.cluster_secret;
  MetricRegistry metrics_;
  ShardLog log_{EtcdClient(inputs_.store), self_.shard};
  StoreFence fence_{log_.etcd(), self_.data_directory, secret_};
  // Shared, so that the directory's polls also close the router's expired connections.
  HttpClient peer_client_{TlsContext::CopyWithTicketCache(inputs_.credentials.tls)};
  LeaderDirectory leaders_{config_, self_, peer_client_, fence_};
  ShardRouter shard_router_{config_, self_, secret_, leaders_, peer_client_};
  AdmittedAddresses admitted_addresses_;
  RelayDirectory relays_;
  SettingsView settings_;
  EventReporter events_{config_, self_, leaders_, peer_client_, inputs_.operator_token, metrics_};
  EventFormatter formatter_{inputs_.titles->registry()};
  LogStatistics statistics_{metrics_, StatusFiles(self_.data_directory).LoadSummary()};
  AuditRecorder recorder_{MakeRecorderOptions(), metrics_};
  CoreRunner core_{MakeCoreOptions(),
                   inputs_.credentials.cluster_secret,
                   *inputs_.titles,
                   log_,
                   fence_,
                   std::bind_front(&RunningController::HandleBatch, this)};
  SettingsReconciler reconciler_{EtcdClient(inputs_.store), core_, *inputs_.titles};
  SettingsPublisher settings_publisher_{self_,     leaders_,    core_,
                                        settings_, reconciler_, *inputs_.titles};
  ShardMonitor monitor_{{.config = config_,
                         .self = self_,
                         .operator_token = inputs_.operator_token,
                         .client = peer_client_,
                         .core = core_,
                         .titles = *inputs_.titles,
                         .statistics = statistics_,
                         .archive = recorder_.archive()}};
  const SilentRelayChecker relay_checker_{config_,     self_,        monitor_,
                                          reconciler_, peer_client_, inputs_.operator_token};
  ForeignShardMonitor foreign_shards_{log_.etcd(), static_cast<uint32_t>(config_.GetShardCount())};
  const ApiContext context_{.config = config_,
                            .self = self_,
                            .operator_token = inputs_.operator_token,
                            .secret = secret_,
                            .viewer_authorizer = {inputs_.viewer_token_key, inputs_.territories,
                                                  inputs_.titles->registry(), events_},
                            .play_policy = PlayPolicy(config_.regions),
                            .metrics = metrics_,
                            .titles = *inputs_.titles,
                            .settings = settings_,
                            .core = core_,
                            .reconciler = reconciler_,
                            .settings_publisher = settings_publisher_,
                            .relay_checker = relay_checker_,
                            .leaders = leaders_,
                            .shard_router = shard_router_,
                            .admitted_addresses = admitted_addresses_,
                            .relays = relays_,
                            .monitor = monitor_,
                            .recorder = recorder_,
                            .formatter = formatter_,
                            .foreign_shards = foreign_shards_,
                            .fence = fence_};
  AbandonedEventReporter abandoned_events_{EtcdClient(inputs_.store), MakeReplicationHooks()};
  std::jthread abandoned_event_thread_ =
      StartPeriodicThread([this](const std::stop_token&) { return ReportAbandonedEvents(); });
  std::jthread reconciler_thread_ =
      StartPeriodicThread([this](const std::stop_token&) { return reconciler_.RunStep(); });
  std::jthread relay_checker_thread_ =
      StartPeriodicThread([this](const std::stop_token&) { return relay_checker_.RunStep(); });
  std::jthread foreign_shard_thread_ =
      StartPeriodicThread([this](const std::stop_token&) { return foreign_shards_.RunStep(); });
  std::unique_ptr<RelayedCallServer> call_server_;
  std::unique_ptr<TcpServer> node_server_;
  std::unique_ptr<TcpServer> http_server_;
};

}  // namespace

Result<std::unique_ptr<ControllerServer>> ControllerServer::Start(const ClusterConfig& config,
                                                                  std::string_view name) {
  WL_ASSIGN_OR_RETURN(const auto* self, FindConfigEntry(config.controllers, "controller", name));
  WL_ASSIGN_OR_RETURN(ControllerInputs inputs, LoadInputs(config, *self));
  auto controller = std::make_unique<RunningController>(config, name, std::move(inputs));
  WL_RETURN_IF_ERROR(controller->StartListeners());
  return controller;
}

}  // namespace wavelength
