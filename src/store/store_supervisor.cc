#include "store/store_supervisor.h"

#include <spdlog/spdlog.h>

#include <boost/json/parse.hpp>

#include "base/file.h"
#include "base/periodic_thread.h"
#include "net/node_settings.h"
#include "store/etcd_json.h"
#include "store/etcd_membership.h"

namespace wavelength {
namespace {

constexpr char kStatePath[] = "/v1/store/state";
constexpr Duration kPollInterval = 50ms;
constexpr Duration kMaintenanceInterval = 500ms;
constexpr Duration kPeerTimeout = 1s;
constexpr Duration kMaxRestartDelay = 10s;
// New members that start together each wait 1 s for an answer from the other.
constexpr Duration kStartStagger = 120ms;
constexpr int kFailingExitCount = 3;

boost::json::value EncodeState(const StoreMemberState& state) {
  return {{"name", state.name},
          {"term", std::to_string(state.position.term)},
          {"index", std::to_string(state.position.index)},
          {"is_running", state.is_running},
          {"is_failing", state.is_failing},
          {"is_leader", state.is_leader}};
}

Result<StoreMemberState> DecodeState(const Result<HttpResponse>& response,
                                     const std::string& name) {
  using namespace etcd_json;
  if (!response) return response.error();
  boost::json::error_code ignored;
  const boost::json::value body = boost::json::parse(response->body, ignored);
  const boost::json::object& state = ToMessage(body);
  if (GetString(state, "name") != name) {
    return MakeError(ErrorCode::kUnavailable, "another server answers at its address");
  }
  return StoreMemberState{.name = name,
                          .position = {GetInteger(state, "term"), GetInteger(state, "index")},
                          .is_running = GetBool(state, "is_running"),
                          .is_failing = GetBool(state, "is_failing")};
}

EtcdMember DescribeMember(const ClusterConfig& config, const StoreConfig& store) {
  return {store.name, FormatEtcdUrl(config, store, store.peer_port)};
}

// The rename ensures that a crash leaves no partial directory for etcd to start from.
Status DiscardEtcdDirectory(const StoreConfig& store) {
  const std::filesystem::path discarded = store.data_directory / "etcd-discarded";
  WL_RETURN_IF_ERROR(RemoveRecursively(discarded));
  WL_RETURN_IF_ERROR(CreateDirectories(GetEtcdDirectory(store)));
  WL_RETURN_IF_ERROR(RenameDurably(GetEtcdDirectory(store), discarded));
  return RemoveRecursively(discarded);
}

// A second supervisor would replace the running member and delete its files.
Result<FileDescriptor> LockDataDirectory(const std::filesystem::path& path) {
  WL_RETURN_IF_ERROR(CreateDirectories(path));
  Result<FileDescriptor> lock = TryLockDirectory(path);
  if (!lock) return lock.error().WithContext("data_directory");
  return lock;
}

}  // namespace

Result<std::unique_ptr<StoreSupervisor>> StoreSupervisor::Start(const ClusterConfig& config,
                                                                std::string_view name,
                                                                bool trusts_disk) {
  WL_ASSIGN_OR_RETURN(const StoreConfig* store, FindConfigEntry(config.stores, "store", name));
  WL_RETURN_IF_ERROR(CheckEtcdVersion());
  WL_ASSIGN_OR_RETURN(const NodeCredentials credentials, LoadNodeCredentials(config, name));
  WL_ASSIGN_OR_RETURN(FileDescriptor lock, LockDataDirectory(store->data_directory));
  std::unique_ptr<StoreSupervisor> supervisor(new StoreSupervisor(config, *store, credentials.tls));
  supervisor->directory_lock_ = std::move(lock);
  if (config.tls) {
    WL_ASSIGN_OR_RETURN(supervisor->etcd_credentials_,
                        EtcdCredentials::Install(*config.tls, *store));
  }
  supervisor->trusts_disk_ = trusts_disk;
  WL_ASSIGN_OR_RETURN(supervisor->server_,
                      StartHttpServer(MakeHttpServerOptions(config, *store, credentials),
                                      supervisor->MakeRouter()));
  supervisor->thread_ =
      StartPeriodicThread([&self = *supervisor](const std::stop_token&) { return self.RunStep(); });
  return supervisor;
}

StoreSupervisor::StoreSupervisor(const ClusterConfig& config, const StoreConfig& store,
                                 const std::shared_ptr<const TlsContext>& tls)
    : config_(config),
      store_(store),
      member_({{FormatEtcdUrl(config_, store_, store_.client_port)}, tls}),
      http_(tls),
      state_{store_.name, ReadLastRaftPosition(GetEtcdDirectory(store_))},
      health_(MakeError(ErrorCode::kUnavailable, "etcd has not started")),
      maintainer_(member_, store_.quota) {
  EtcdEndpoints others{.tls = tls};
  for (const StoreConfig& other : config.stores) {
    if (other.name == store.name) continue;
    others.urls.push_back(FormatEtcdUrl(config, other, other.client_port));
  }
  if (!others.urls.empty()) other_members_.emplace(std::move(others));
}

StoreSupervisor::~StoreSupervisor() {
  if (!GetState().is_leader) return;
  if (const Status status = TransferEtcdLeadership(member_, store_.name); !status) {
    spdlog::info("Stopping as etcd's leader: {}", status.error().message);
  }
}

HttpRouter StoreSupervisor::MakeRouter() {
  const auto check_health = [this] {
    const std::scoped_lock lock(mutex_);
    return health_;
  };
  HttpRouter router;
  AddMonitoringRoutes(
      router, store_.data_directory, [this] { return metrics_.Serialize(); }, check_health);
  router.AddRoute("GET", kStatePath, MakeBlockingHandler([this](const ServerRequest&) {
                    return MakeJsonResponse(EncodeState(GetState()));
                  }));
  return router;
}

Duration StoreSupervisor::RunStep() {
  if (process_) return process_->WaitForExit(0s) ? HandleExit() : MonitorMember();
  if (const Status status = StartMember(); !status) SetHealth(status);
  return kPollInterval;
}

Duration StoreSupervisor::HandleExit() {
  process_.reset();
  ++exit_count_;
  metrics_.GetCounter("store_exits_total", "Unexpected exits of etcd").Increment();
  SetHealth(MakeError(ErrorCode::kUnavailable, "etcd exited"));
  const RaftPosition position = ReadLastRaftPosition(GetEtcdDirectory(store_));
  const std::scoped_lock lock(mutex_);
  state_ = {
      .name = store_.name, .position = position, .is_failing = exit_count_ >= kFailingExitCount};
  return std::min(kPollInterval * (1 << std::min(exit_count_, 10)), kMaxRestartDelay);
}

Duration StoreSupervisor::MonitorMember() {
  const Result<EtcdStatus> status = HasQuorum(member_, kPeerTimeout)
                                        ? maintainer_.ReadStatus()
                                        : MakeError(ErrorCode::kUnavailable, "etcd has no quorum");
  {
    const std::scoped_lock lock(mutex_);
    state_.is_leader = status && status->is_leader;
    state_.is_failing = state_.is_failing && !status;
    metrics_.GetGauge("store_is_leader", "1 if this member is etcd's leader").Set(state_.is_leader);
  }
  SetHealth(status ? Status() : status.error());
  if (!status) return kPollInterval;
  exit_count_ = 0;
  metrics_.GetGauge("store_database_bytes", "The size of etcd's database")
      .Set(static_cast<double>(status->database_size.count()));
  if (const Status result = maintainer_.RunMaintenance(*status, ReadClock()); !result) {
    spdlog::warn("Maintenance of etcd failed: {}", result.error().message);
  }
  return kMaintenanceInterval;
}

Status StoreSupervisor::StartMember() {
  WL_ASSIGN_OR_RETURN(const EtcdBootstrap bootstrap, PrepareStart());
  WL_ASSIGN_OR_RETURN(ChildProcess process, StartEtcdProcess(config_, store_, bootstrap));
  process_.emplace(std::move(process));
  const std::scoped_lock lock(mutex_);
  state_.is_running = true;
  return {};
}

Result<EtcdBootstrap> StoreSupervisor::PrepareStart() {
  const auto others = FetchOtherStates();
  // The quorum check takes its whole timeout if it fails, so skip it if it cannot succeed.
  const bool may_have_quorum =
      !others || std::ranges::count(*others, true, &StoreMemberState::is_running) >
                     std::ssize(config_.stores) / 2;
  const bool may_start = others && MayStartWithoutQuorum(GetState(), *others);
  const bool trusts_disk = std::exchange(trusts_disk_, false);
  if (!may_start && may_have_quorum && HasQuorum(*other_members_, kPeerTimeout)) {
    return PrepareRejoin();
  }
  if (!may_start && !trusts_disk) {
    return MakeError(ErrorCode::kUnavailable, "waiting for a quorum of the other members{}",
                     others ? "" : ", or for the log position of " + others.error().message);
  }
  EtcdBootstrap bootstrap{.is_new_cluster = true};
  for (const StoreConfig& store : config_.stores) {
    if (store.name == store_.name)
      std::this_thread::sleep_for(kStartStagger * bootstrap.members.size());
    bootstrap.members.push_back(DescribeMember(config_, store));
  }
  const RaftPosition position = GetState().position;
  spdlog::info("Starting etcd from its disk, at term {} and index {}", position.term,
               position.index);
  return bootstrap;
}

Result<EtcdBootstrap> StoreSupervisor::PrepareRejoin() {
  spdlog::info("The other members have a quorum; joining them as a new member");
  WL_ASSIGN_OR_RETURN(std::vector<EtcdMember> members,
                      ReplaceEtcdMember(*other_members_, DescribeMember(config_, store_)));
  WL_RETURN_IF_ERROR(DiscardEtcdDirectory(store_));
  const std::scoped_lock lock(mutex_);
  state_.position = {};
  return EtcdBootstrap{std::move(members)};
}

Result<std::vector<StoreMemberState>> StoreSupervisor::FetchOtherStates() {
  std::vector<StoreMemberState> states;
  for (const StoreConfig& store : config_.stores) {
    if (store.name == store_.name) continue;
    const Result<StoreMemberState> state =
        DecodeState(http_.SendBlocking(config_.GetInternalUrl(store), {.target = kStatePath},
                                       {.timeout = kPeerTimeout}),
                    store.name);
    if (!state) return state.error().WithContext(store.name);
    states.push_back(*state);
  }
  return states;
}

StoreMemberState StoreSupervisor::GetState() {
  const std::scoped_lock lock(mutex_);
  // Whether the cluster is new must be current. Such a log is short, so reading it is cheap.
  if (state_.is_running && !HasSeenLeader(state_)) {
    state_.position = ReadLastRaftPosition(GetEtcdDirectory(store_));
  }
  return state_;
}

void StoreSupervisor::SetHealth(const Status& health) {
  metrics_.GetGauge("store_has_quorum", "1 if this member answers linearizable reads")
      .Set(health.has_value());
  const std::scoped_lock lock(mutex_);
  if (health && !health_) spdlog::info("etcd has a quorum");
  if (!health && (health_ || health_.error().message != health.error().message)) {
    spdlog::warn("The store is unavailable: {}", health.error().message);
  }
  health_ = health;
}

}  // namespace wavelength
