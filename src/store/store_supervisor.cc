#include "store/store_supervisor.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "base/periodic_thread.h"
#include "net/node_settings.h"
#include "store/applied_index.h"
#include "store/etcd_membership.h"

namespace wavelength {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kMaintenanceInterval = 500ms;
constexpr Duration kPeerTimeout = 1s;
constexpr Duration kMaxRestartDelay = 10s;
// New members that start together each wait 1 s for an answer from the other.
constexpr Duration kStartStagger = 120ms;
constexpr int kFailingExitCount = 3;
// How long a member without a quorum may keep a more advanced one from starting.
constexpr Duration kYieldDelay = 2s;
constexpr Duration kConflictPollInterval = 1s;
// A comparison reads every key, so the pause after one is a multiple of its duration.
constexpr Duration kMinComparisonPause = 10s;
constexpr int kComparisonPauseFactor = 100;

EtcdMember DescribeMember(const ClusterConfig& config, const StoreConfig& store) {
  return {store.name, FormatEtcdUrl(config, store, store.peer_port)};
}

std::vector<EtcdMember> DescribeMembers(const ClusterConfig& config) {
  std::vector<EtcdMember> members;
  members.reserve(config.stores.size());
  for (const StoreConfig& store : config.stores) members.push_back(DescribeMember(config, store));
  return members;
}

// The rename ensures that a crash leaves no partial directory for etcd to start from.
Status DiscardEtcdDirectory(const StoreConfig& store) {
  const std::filesystem::path discarded = store.data_directory / "etcd-discarded";
  WL_RETURN_IF_ERROR(RemoveRecursively(discarded));
  WL_RETURN_IF_ERROR(CreateDirectories(GetEtcdDirectory(store)));
  WL_RETURN_IF_ERROR(RenameDurably(GetEtcdDirectory(store), discarded));
  return RemoveRecursively(discarded);
}

// A member that discarded its data and then could not store the copy would be a lost disk.
Status CheckWritable(const StoreConfig& store) {
  const std::filesystem::path path = store.data_directory / "write-check";
  if (const Status status = WriteFileAtomically(path, std::string((64_KiB).count(), 0)); !status) {
    return status.error().WithContext("cannot write to data_directory");
  }
  return RemoveRecursively(path);
}

// etcd derives a member's ID from its URL and the current second, and refuses an ID that it has
// removed. A replacement within the second of the last one would leave the cluster a member short.
void WaitForNewMemberId(const StoreConfig& store) {
  std::error_code error;
  const auto join_time = std::filesystem::last_write_time(GetEtcdDirectory(store), error);
  if (error) return;
  const auto age = std::filesystem::file_time_type::clock::now() - join_time;
  if (age >= 0s) std::this_thread::sleep_for(1s - age);
}

Result<EtcdHistory> LoadVerifiedHistory(const std::filesystem::path& etcd_directory,
                                        RaftPosition position) {
  WL_ASSIGN_OR_RETURN(EtcdHistory history, EtcdHistory::Load(etcd_directory));
  // etcd would skip every entry up to that index.
  if (history.applied_index() > position.index) {
    return MakeError(ErrorCode::kDataLoss, "it has applied entry {}, but the log ends at {}",
                     history.applied_index(), position.index);
  }
  WL_RETURN_IF_ERROR(VerifyAppliedIndex(etcd_directory, history));
  return history;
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
      StartPeriodicThread(std::bind_front(&StoreSupervisor::RunStep, supervisor.get()));
  supervisor->comparison_thread_ =
      StartPeriodicThread(std::bind_front(&StoreSupervisor::RunComparisonStep, supervisor.get()));
  return supervisor;
}

StoreSupervisor::StoreSupervisor(const ClusterConfig& config, const StoreConfig& store,
                                 const std::shared_ptr<const TlsContext>& tls)
    : config_(config),
      store_(store),
      tls_(tls),
      member_({{FormatEtcdUrl(config_, store_, store_.client_port)}, tls}),
      peers_(config_, store_.name, tls),
      health_(MakeError(ErrorCode::kUnavailable, "etcd has not started")),
      maintainer_(member_, store_.quota, [this] {
        return std::ranges::any_of(peers_.FetchOtherStates().states,
                                   &StoreMemberState::is_defragmenting);
      }) {
  EtcdEndpoints others{.tls = tls};
  for (const StoreConfig& other : config.stores) {
    if (other.name == store.name) continue;
    others.urls.push_back(FormatEtcdUrl(config, other, other.client_port));
  }
  if (!others.urls.empty()) other_members_.emplace(std::move(others));
  StopMember();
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
  router.AddRoute("GET", kStoreStatePath, MakeBlockingHandler([this](const ServerRequest&) {
                    return MakeJsonResponse(EncodeMemberState(GetState()));
                  }));
  const auto get_digest = [this](const ServerRequest& request) -> Result<HttpResponse> {
    WL_ASSIGN_OR_RETURN(const auto revision, FindIntegerParameter(request.target, "revision"));
    return EncodeDigestResponse(ComputeDiskDigest(revision.value_or(0)));
  };
  router.AddRoute("GET", kStoreDigestPath, MakeBlockingHandler(get_digest));
  return router;
}

Duration StoreSupervisor::RunStep(const std::stop_token& stop) {
  if (process_) return process_->WaitForExit(0s) ? HandleExit() : MonitorMember();
  // Failures for lack of space say nothing about the data, which a quorum may now need.
  if (has_write_failed_ && CheckWritable(store_)) {
    has_write_failed_ = false;
    failure_count_ = 0;
    StopMember();
  }
  const Result<EtcdBootstrap> bootstrap = ChooseBootstrap(stop);
  const Status status = bootstrap ? StartMember(*bootstrap) : bootstrap.error();
  if (status) return kPollInterval;
  SetHealth(status);
  if (!bootstrap) return kPollInterval;
  const Duration delay = RecordFailure();
  const std::scoped_lock lock(mutex_);
  state_.is_failing = state_.is_failing || failure_count_ >= kFailingExitCount;
  return delay;
}

Duration StoreSupervisor::HandleExit() {
  metrics_.GetCounter("store_exits_total", "Unexpected exits of etcd").Increment();
  SetHealth(MakeError(ErrorCode::kUnavailable, "etcd exited"));
  const Duration delay = RecordFailure();
  StopMember();
  return delay;
}

Duration StoreSupervisor::RecordFailure() {
  ++failure_count_;
  has_write_failed_ = has_write_failed_ || !CheckWritable(store_);
  return std::min(kPollInterval * (1 << std::min(failure_count_, 10)), kMaxRestartDelay);
}

void StoreSupervisor::StopMember() {
  process_.reset();
  const RaftPosition position = ReadLastRaftPosition(GetEtcdDirectory(store_));
  Result<EtcdHistory> history = LoadVerifiedHistory(GetEtcdDirectory(store_), position);
  if (!history) spdlog::error("Cannot read etcd's database: {}", history.error().message);
  const std::scoped_lock lock(mutex_);
  state_ = {.name = store_.name,
            .position = position,
            .is_failing = is_outvoted_ || !history || failure_count_ >= kFailingExitCount,
            .revision = history ? history->last_revision() : 0};
  disk_history_ = history ? std::make_shared<EtcdHistory>(*std::move(history)) : nullptr;
}

Duration StoreSupervisor::MonitorMember() {
  if (std::unique_lock lock(mutex_); is_outvoted_) {
    lock.unlock();
    SetHealth(MakeError(ErrorCode::kDataLoss, "etcd's database is damaged"));
    StopMember();
    return kPollInterval;
  }
  const Result<EtcdStatus> status = HasQuorum(member_, kPeerTimeout)
                                        ? maintainer_.ReadStatus()
                                        : MakeError(ErrorCode::kUnavailable, "etcd has no quorum");
  {
    const std::scoped_lock lock(mutex_);
    state_.is_leader = status && status->is_leader;
    if (status) {
      state_.is_failing = is_outvoted_;
      state_.revision = status->revision;
      disk_history_.reset();
    }
    metrics_.GetGauge("store_is_leader", "1 if this member is etcd's leader").Set(state_.is_leader);
  }
  SetHealth(status ? Status() : status.error());
  if (!status) {
    if (MustYield()) StopMember();
    return kPollInterval;
  }
  failure_count_ = 0;
  next_yield_check_time_ = ReadClock() + kYieldDelay;
  metrics_.GetGauge("store_database_bytes", "The size of etcd's database")
      .Set(static_cast<double>(status->database_size.count()));
  if (const Status result = maintainer_.RunMaintenance(*status, ReadClock()); !result) {
    spdlog::warn("Maintenance of etcd failed: {}", result.error().message);
  }
  return kMaintenanceInterval;
}

bool StoreSupervisor::MustYield() {
  if (ReadClock() < next_yield_check_time_) return false;
  const PeerStates others = peers_.FetchOtherStates();
  next_yield_check_time_ = ReadClock() + kYieldDelay;
  if (!others.status) return false;
  const StoreMemberState state{.position = ReadLastRaftPosition(GetEtcdDirectory(store_))};
  if (!MustYieldToStoppedMember(state, others.states)) return false;
  spdlog::warn("Stopping etcd, which has no quorum, so that a more advanced member can start");
  return true;
}

Duration StoreSupervisor::RunComparisonStep(const std::stop_token& stop) {
  if (!GetState().is_running) return kConflictPollInterval;
  const PeerStates others = peers_.FetchOtherStates();
  const Instant start_time = ReadClock();
  if (start_time < next_comparison_time_ &&
      std::ranges::none_of(others.states, &StoreMemberState::has_conflict)) {
    return kConflictPollInterval;
  }
  if (const Status status = CheckOwnDatabase(others.states, stop); !status) {
    spdlog::debug("Comparison of etcd's database: {}", status.error().message);
  }
  const Duration duration = ReadClock() - start_time;
  next_comparison_time_ =
      ReadClock() + std::max(kMinComparisonPause, duration * kComparisonPauseFactor);
  return std::max(kConflictPollInterval, duration);
}

Status StoreSupervisor::CheckOwnDatabase(std::span<const StoreMemberState> others,
                                         const std::stop_token& stop) {
  const StoreMemberState state = GetState();
  if (state.is_failing) return {};
  WL_ASSIGN_OR_RETURN(const DatabaseVerdict verdict,
                      CompareDatabases(state, others, MakeDigestReader(stop)));
  const std::scoped_lock lock(mutex_);
  if (state_.is_running != state.is_running) return {};
  const bool had_conflict =
      std::exchange(state_.has_conflict, verdict == DatabaseVerdict::kConflicting);
  if (verdict == DatabaseVerdict::kDamaged) {
    spdlog::error("etcd's database is damaged: it differs from those of two other members");
    metrics_.GetCounter("store_damaged_databases_total", "Databases that differed from two others")
        .Increment();
    is_outvoted_ = state_.is_failing = true;
  }
  if (!state_.has_conflict) return {};
  Error error = MakeError(ErrorCode::kDataLoss, "etcd's database differs from another member's");
  if (!had_conflict) spdlog::error("{}", error.message);
  return error;
}

Status StoreSupervisor::CheckOtherDatabases(std::span<const StoreMemberState> others,
                                            const std::stop_token& stop) {
  if (others.empty()) return {};
  WL_ASSIGN_OR_RETURN(const DatabaseVerdict verdict,
                      CompareDatabases(others.front(), others.subspan(1), MakeDigestReader(stop)));
  const std::scoped_lock lock(mutex_);
  state_.has_conflict = verdict != DatabaseVerdict::kConsistent;
  if (!state_.has_conflict) return {};
  return MakeError(ErrorCode::kDataLoss,
                   "keeping this disk, because the databases of the other members differ");
}

DigestReader StoreSupervisor::MakeDigestReader(const std::stop_token& stop) {
  return [this, stop](const StoreMemberState& member, EtcdRevision revision) {
    return peers_.FetchDigest(member, revision, stop);
  };
}

std::optional<EtcdDigest> StoreSupervisor::ComputeDiskDigest(EtcdRevision revision) const {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const EtcdHistory> history = disk_history_;
  lock.unlock();
  return history ? history->ComputeDigest(revision) : std::nullopt;
}

Result<EtcdBootstrap> StoreSupervisor::ChooseBootstrap(const std::stop_token& stop) {
  PeerStates others = peers_.FetchOtherStates();
  // The quorum check takes its whole timeout if it fails, so skip it if it cannot succeed.
  const bool may_have_quorum =
      !others.status || std::ranges::count(others.states, true, &StoreMemberState::is_running) >
                            std::ssize(config_.stores) / 2;
  const bool may_start = others.status && MayStartWithoutQuorum(GetState(), others.states);
  if (!may_start && may_have_quorum && CanCommit(*other_members_, kPeerTimeout)) {
    WaitForNewMemberId(store_);
    peers_.RefreshRevisions(others.states);
    if (!trusts_disk_) WL_RETURN_IF_ERROR(CheckOtherDatabases(others.states, stop));
    return EtcdBootstrap();
  }
  if (trusts_disk_ && !may_start) {
    WL_RETURN_IF_ERROR(CheckTrustedStart(GetState(), others.states, config_.stores.size()));
  } else if (!trusts_disk_) {
    if (others.status) WL_RETURN_IF_ERROR(CheckOwnDatabase(others.states, stop));
    const std::scoped_lock lock(mutex_);
    if (!may_start || is_outvoted_) {
      return MakeError(
          ErrorCode::kUnavailable, "waiting for a quorum of the other members{}",
          others.status ? "" : ", or for the log position of " + others.status.error().message);
    }
  }
  EtcdBootstrap bootstrap{.members = DescribeMembers(config_), .is_new_cluster = true};
  const auto self = std::ranges::find(bootstrap.members, store_.name, &EtcdMember::name);
  std::this_thread::sleep_for(kStartStagger * (self - bootstrap.members.begin()));
  const RaftPosition position = GetState().position;
  spdlog::info("Starting etcd from its disk, at term {} and index {}", position.term,
               position.index);
  return bootstrap;
}

Status StoreSupervisor::StartMember(EtcdBootstrap bootstrap) {
  if (bootstrap.members.empty()) {
    WL_ASSIGN_OR_RETURN(bootstrap, PrepareRejoin());
  }
  if (etcd_credentials_) WL_RETURN_IF_ERROR(etcd_credentials_->WriteCopies());
  WL_ASSIGN_OR_RETURN(ChildProcess process, StartEtcdProcess(config_, store_, bootstrap));
  process_.emplace(std::move(process));
  trusts_disk_ = false;
  next_yield_check_time_ = ReadClock() + kYieldDelay;
  const std::scoped_lock lock(mutex_);
  state_.is_running = true;
  return {};
}

Result<EtcdBootstrap> StoreSupervisor::PrepareRejoin() {
  WL_RETURN_IF_ERROR(CheckWritable(store_));
  spdlog::info("The other members have a quorum; joining them as a new member");
  WL_ASSIGN_OR_RETURN(std::vector<EtcdMember> members,
                      ReplaceEtcdMember(*other_members_, DescribeMember(config_, store_),
                                        DescribeMembers(config_), tls_, etcd_credentials_.get()));
  WL_RETURN_IF_ERROR(DiscardEtcdDirectory(store_));
  const std::scoped_lock lock(mutex_);
  state_ = {.name = store_.name, .is_failing = state_.is_failing};
  disk_history_.reset();
  is_outvoted_ = false;
  return EtcdBootstrap{std::move(members)};
}

StoreMemberState StoreSupervisor::GetState() {
  const std::scoped_lock lock(mutex_);
  // Whether the cluster is new must be current. Such a log is short, so reading it is cheap.
  if (state_.is_running && !HasSeenLeader(state_)) {
    state_.position = ReadLastRaftPosition(GetEtcdDirectory(store_));
  }
  state_.is_defragmenting = maintainer_.is_defragmenting();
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
