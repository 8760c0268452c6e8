#include "controller/core/follower.h"

#include "controller/core/log/log_writer.h"

namespace wavelength {
namespace {

// The leader's longest pause between two batches is this long plus kAppendsPerSilence appends:
// see LogWriter::OpenClaimWindow.
constexpr Duration kLeaderSilenceTimeout = 600ms;
constexpr int kAppendsPerSilence = 3;
// While the store has no leader, neither controller can append. If a successful read comes this
// much later than the measured read time predicts, the leader gets this long again to resume.
constexpr Duration kStoreOutageThreshold = 250ms;
// How long a leader may reach fewer than half as many nodes as the standby.
constexpr Duration kLowConnectivityTimeout = 1500ms;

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
  log_end_seen_at_.reset();
  if (!page) return {};
  const Duration max_read_interval = read_time_.timing().GetMaxRoundTrip() + kStoreOutageThreshold;
  if (now - std::exchange(read_success_time_, now) > max_read_interval) {
    silent_since_ = std::max(silent_since_, now + kStoreOutageThreshold - kLeaderSilenceTimeout);
  }
  // A full page takes longer than the store's round trip.
  if (!page->has_more) read_time_.AddSample(now - request_time_);

  size_t count = 0;
  while (count < page->batches.size() && ConsumeBatch(page->batches[count], now)) ++count;
  if (count == page->batches.size()) {
    if (page->has_more) {
      next_request_time_ = now;
    } else {
      log_end_seen_at_ = request_time_;
    }
  }
  return std::span(page->batches).first(count);
}

bool Follower::ConsumeBatch(const std::shared_ptr<const pb::LogBatch>& batch, Instant now) {
  // A controller must not lead a log that it only partly understands.
  if (batch->format_version() > kLogFormatVersion) return false;
  if (batch->sequence() != last_batch_->sequence() + 1) {
    state_ = std::make_unique<ShardState>(options_, titles_);
    awaits_snapshot_ = true;
  }
  if (!awaits_snapshot_ || batch->starts_snapshot()) {
    if (!state_->ReplayBatch(*batch)) return false;
    awaits_snapshot_ = false;
  }
  if (batch->epoch() != epoch()) leader_loss_times_.clear();
  last_batch_ = batch;
  silent_since_ = now;
  ledger_origin_ = std::min(ledger_origin_, now - LedgerTime(batch->ledger_time_us()));
  return true;
}

void Follower::HandleNodeMessage(ConnectionId connection, const pb::NodeMessage& message,
                                 Instant now) {
  if (message.has_lost_leader() && message.epoch() == epoch()) leader_loss_times_[connection] = now;
}

bool Follower::ShouldClaimLog(size_t connected_node_count, Instant now) {
  if (connected_node_count <= size_t{2} * last_batch_->reachable_node_count()) {
    low_connectivity_since_.reset();
  } else if (!low_connectivity_since_) {
    low_connectivity_since_ = now;
  }
  std::erase_if(leader_loss_times_,
                [&](const auto& entry) { return now - entry.second >= kLeaderSilenceTimeout; });
  if (!log_end_seen_at_ || awaits_snapshot_) return false;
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
  // A standby without nodes lets a better connected one go first.
  const Duration timeout = kLeaderSilenceTimeout * (connected_node_count > 0 ? 1 : 2) +
                           kAppendsPerSilence * read_time_.timing().round_trip;
  return *log_end_seen_at_ - silent_since_ >= timeout;
}

void Follower::Flush(size_t connected_node_count, Instant now, Duration unix_time) {
  if (is_request_pending_) return;
  if (!claim_ && ShouldClaimLog(connected_node_count, now)) {
    auto claim = std::make_shared<pb::LogBatch>();
    WriteBatchHeader(options_, {last_batch_->sequence() + 1, last_batch_->epoch() + 1},
                     EstimateLedgerTime(now), unix_time, *claim);
    claim->set_reachable_node_count(connected_node_count);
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
