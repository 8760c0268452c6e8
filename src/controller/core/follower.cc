#include "controller/core/follower.h"

#include "base/number_text.h"
#include "controller/core/log/log_writer.h"
#include "protocol/ledger_time.h"

namespace wavelength {
namespace {

// The leader's longest pause between two batches is this long plus kAppendsPerSilence appends:
// see LogWriter::OpenClaimWindow.
constexpr Duration kLeaderSilenceTimeout = 600ms;
constexpr int kAppendsPerSilence = 3;
// While the store has no leader, neither controller can append. If a successful read comes this
// much later than the measured read time predicts, the leader gets this long again to resume.
constexpr Duration kStoreOutageThreshold = 250ms;
// How long a leader may reach fewer than half as many nodes or paths as the standby.
constexpr Duration kLowConnectivityTimeout = 1500ms;
// A takeover ends the streams of a title version that is not loaded, so it waits this long for a
// download, which can include one timeout of an origin.
constexpr Duration kTitleLoadTimeout = 7s;
// The controllers notice a node's start or failure at different times.
constexpr Duration kMaxConnectivityLag = 3s;
// No node can exhaust the epochs with a false report.
constexpr uint64_t kMaxEpochStep = 1 << 20;

void UpdateStartTime(bool is_true, Instant now, std::optional<Instant>& start_time) {
  start_time = is_true ? std::optional(start_time.value_or(now)) : std::nullopt;
}

}  // namespace

Follower::Follower(const ControllerOptions& options, const TitleRegistry& titles,
                   ControllerEffects& effects, Instant now)
    : options_(options),
      titles_(titles),
      effects_(effects),
      state_(std::make_unique<ShardState>(options, titles)),
      ledger_origin_(now),
      next_request_time_(now),
      silent_since_(now) {}

std::span<const std::shared_ptr<const pb::LogBatch>> Follower::HandleReadResult(
    const Result<LogPage>& page, Instant now) {
  is_request_pending_ = false;
  next_request_time_ = now + kLogPollInterval;
  const bool is_new = log_end_seen_at_ && now - *log_end_seen_at_ <= kMaxLedgerTimeError;
  log_end_seen_at_.reset();
  read_status_ = page ? Status() : page.error().WithContext("the store cannot be read");
  if (!page) return {};
  const Duration max_read_interval = read_time_.timing().GetMaxRoundTrip() + kStoreOutageThreshold;
  if (now - std::exchange(read_success_time_, now) > max_read_interval) {
    silent_since_ = std::max(silent_since_, now + kStoreOutageThreshold - kLeaderSilenceTimeout);
  }
  // A full page takes longer than the store's round trip.
  if (!page->has_more) read_time_.AddSample(now - request_time_);

  is_catching_up_ = page->has_more && !has_reached_log_end_;
  size_t count = 0;
  while (count < page->batches.size() && ConsumeBatch(page->batches[count], is_new, now)) {
    ++count;
  }
  if (count == page->batches.size()) {
    if (page->has_more) {
      next_request_time_ = now;
    } else {
      log_end_seen_at_ = request_time_;
      has_reached_log_end_ = true;
      if (!log_end_ || log_end_->sequence == last_batch_->sequence()) {
        log_end_ = {last_batch_->sequence(), request_time_};
      }
    }
  }
  if (!is_catching_up_) UpdateUnloadedVersions(now);
  return std::span(page->batches).first(count);
}

bool Follower::ConsumeBatch(const std::shared_ptr<const pb::LogBatch>& batch, bool is_new,
                            Instant now) {
  // A controller must not lead a log that it only partly understands.
  if (batch->format_version() > kLogFormatVersion) {
    read_status_ = MakeError(ErrorCode::kUnavailable,
                             "batch {} has format version {}; this release reads up to {}",
                             batch->sequence(), batch->format_version(), kLogFormatVersion);
    return false;
  }
  if (batch->sequence() != last_batch_->sequence() + 1) {
    state_ = std::make_unique<ShardState>(options_, titles_);
    awaits_snapshot_ = true;
  }
  if (!awaits_snapshot_ || batch->starts_snapshot()) {
    state_->ReplayBatch(*batch, /*defers_streams=*/is_catching_up_);
    awaits_snapshot_ = false;
  }
  if (batch->epoch() != epoch()) leader_loss_times_.clear();
  UpdateLedgerOrigin(*batch, is_new, now);
  last_batch_ = batch;
  silent_since_ = now;
  return true;
}

// The earliest origin is that of the least delayed batch, unless the leader's time has fallen
// behind: it stands still during an outage that this controller can outlast.
void Follower::UpdateLedgerOrigin(const pb::LogBatch& batch, bool is_new, Instant now) {
  const Instant origin = now - LedgerTime(batch.ledger_time_us());
  bool is_ahead =
      origin - ledger_origin_ > kMaxLedgerTimeError && (is_new || batch.epoch() != epoch());
  // A batch is sealed only once its predecessor is durable, so this one was sealed after that read.
  if (log_end_ && batch.sequence() > log_end_->sequence + 1) {
    min_ledger_origin_ = log_end_->time - LedgerTime(batch.ledger_time_us());
    log_end_.reset();
    is_ahead |= *min_ledger_origin_ - ledger_origin_ > kMaxLedgerTimeJump;
  }
  if (is_ahead) {
    ledger_origin_ = origin;
    has_followed_leader_ = false;
    return;
  }
  ledger_origin_ = std::min(ledger_origin_, origin);
  has_followed_leader_ |= is_new && batch.reachable_node_count() > 0;
}

Duration Follower::GetMaxLedgerTimeLag() const {
  if (!has_followed_leader_) return Duration::max();
  if (!min_ledger_origin_) return kMaxLedgerTimeError;
  return std::clamp(ledger_origin_ - *min_ledger_origin_, kMaxLedgerTimeJump, kMaxLedgerTimeError);
}

void Follower::UpdateUnloadedVersions(Instant now) {
  state_->RestoreLoadedStreams(replayed_time());
  const auto& versions = state_->unloaded_streams().counts_by_version();
  std::erase_if(unloaded_since_,
                [&](const auto& entry) { return !versions.contains(entry.first); });
  for (const auto& [version, count] : versions) unloaded_since_.try_emplace(version, now);
}

std::optional<uint64_t> Follower::FindAwaitedVersion(Instant now) const {
  for (const auto& [version, time] : unloaded_since_) {
    if (now - time < kTitleLoadTimeout) return version;
  }
  return std::nullopt;
}

Status Follower::CheckReplay(Instant now) const {
  const auto make_error = [this](std::string_view reason) {
    return MakeError(ErrorCode::kUnavailable, "the replay is at batch {}: {}",
                     last_batch_->sequence(), reason);
  };
  if (!read_status_) return make_error(read_status_.error().message);
  if (!has_reached_log_end_) return make_error("it has not reached the end of the log");
  if (awaits_snapshot_) return make_error("earlier batches are missing, and no snapshot follows");
  const std::optional<uint64_t> version = FindAwaitedVersion(now);
  if (!version) return {};
  return make_error(fmt::format("streams wait for title version {}", FormatHexWord(*version)));
}

Status Follower::CheckConnectivity(Connectivity connectivity, Instant now) const {
  if (connectivity.GetNodeCount() >= last_batch_->reachable_node_count()) return {};
  if (full_connectivity_time_ && now - *full_connectivity_time_ <= kMaxConnectivityLag) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "only {} of the leader's {} relays and origins are connected to it; a node "
                   "reads the controllers' addresses only when it starts",
                   connectivity.GetNodeCount(), last_batch_->reachable_node_count());
}

void Follower::HandleNodeMessage(ConnectionId connection, const pb::NodeMessage& message,
                                 Instant now) {
  reported_epoch_ = std::max(reported_epoch_, message.epoch());
  if (message.has_lost_leader() && message.epoch() == epoch()) leader_loss_times_[connection] = now;
}

bool Follower::IsBetterConnectedThanLeader(Connectivity connectivity) const {
  // The paths decide first, so that no two controllers take the log from each other in turn.
  if (last_batch_->has_connected_path_count()) {
    if (connectivity.GetPathCount() > 2 * last_batch_->connected_path_count()) return true;
    if (2 * connectivity.GetPathCount() < last_batch_->connected_path_count()) return false;
  }
  return connectivity.GetNodeCount() > size_t{2} * last_batch_->reachable_node_count();
}

// With fewer paths or nodes, IsBetterConnectedThanLeader could return the log to that leader.
bool Follower::HasMoreRegionsThanLeader(Connectivity connectivity) const {
  return last_batch_->has_connected_region_count() &&
         connectivity.region_count > last_batch_->connected_region_count() &&
         connectivity.GetPathCount() >= last_batch_->connected_path_count() &&
         connectivity.GetNodeCount() >= last_batch_->reachable_node_count();
}

bool Follower::ShouldClaimLog(Connectivity connectivity, Instant now) {
  const size_t connected_node_count = connectivity.GetNodeCount();
  UpdateStartTime(IsBetterConnectedThanLeader(connectivity), now, low_connectivity_since_);
  UpdateStartTime(HasMoreRegionsThanLeader(connectivity), now, missing_region_since_);
  std::erase_if(leader_loss_times_,
                [&](const auto& entry) { return now - entry.second >= kLeaderSilenceTimeout; });
  if (!log_end_seen_at_ || awaits_snapshot_ || FindAwaitedVersion(now)) return false;
  if (last_batch_->sequence() == 0) return true;
  // The kernel closes all connections of a process that exits, so no timeout has to pass.
  if (2 * leader_loss_times_.size() >
      std::max<size_t>(connected_node_count, last_batch_->reachable_node_count())) {
    return true;
  }
  if (low_connectivity_since_ &&
      *log_end_seen_at_ - *low_connectivity_since_ >= kLowConnectivityTimeout) {
    return true;
  }
  if (missing_region_since_ && *log_end_seen_at_ - *missing_region_since_ > kMaxConnectivityLag)
    return true;
  // A standby without nodes lets a better connected one go first.
  const Duration timeout = kLeaderSilenceTimeout * (connected_node_count > 0 ? 1 : 2) +
                           kAppendsPerSilence * read_time_.timing().round_trip;
  return *log_end_seen_at_ - silent_since_ >= timeout;
}

void Follower::Flush(Connectivity connectivity, Instant now, Duration unix_time) {
  if (has_reached_log_end_ && connectivity.GetNodeCount() >= last_batch_->reachable_node_count())
    full_connectivity_time_ = now;
  if (is_request_pending_) return;
  if (!claim_ && ShouldClaimLog(connectivity, now)) {
    auto claim = std::make_shared<pb::LogBatch>();
    // A node that has outlasted a lost store has an epoch of that store's log.
    const uint64_t fenced_epoch = std::clamp(reported_epoch_, epoch(), epoch() + kMaxEpochStep);
    WriteBatchHeader(options_, {last_batch_->sequence() + 1, fenced_epoch + 1},
                     EstimateLedgerTime(now), unix_time, *claim);
    claim->set_reachable_node_count(connectivity.GetNodeCount());
    claim->set_connected_path_count(connectivity.GetPathCount());
    claim->set_connected_region_count(connectivity.region_count);
    claim_ = std::move(claim);
    log_end_seen_at_.reset();
  } else if (now < next_request_time_) {
    return;
  }
  is_request_pending_ = true;
  request_time_ = now;
  if (claim_) {
    effects_.AppendBatch(claim_);
  } else {
    effects_.ReadBatches(last_batch_->sequence() + 1);
  }
}

std::shared_ptr<const pb::LogBatch> Follower::HandleAppendResult(const Status& status,
                                                                 Instant now) {
  if (status) return claim_;
  is_request_pending_ = false;
  if (status.error().code == ErrorCode::kConflict) claim_.reset();
  next_request_time_ = claim_ ? now + kLogPollInterval : now;
  return nullptr;
}

}  // namespace wavelength
