#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/result.h"
#include "controller/core/connectivity.h"
#include "controller/core/controller_effects.h"
#include "controller/core/shard_state.h"
#include "protocol/path_timing.h"

namespace wavelength {

// The standby role: replays the log, and claims it when the leader stops appending or has lost most
// of the nodes or a whole region.
class Follower {
 public:
  Follower(const ControllerOptions& options, const TitleRegistry& titles,
           ControllerEffects& effects, Instant now);

  // Returns the batches that it consumed.
  std::span<const std::shared_ptr<const pb::LogBatch>> HandleReadResult(const Result<LogPage>& page,
                                                                        Instant now);
  // Returns the batch that made this controller the leader, or null.
  std::shared_ptr<const pb::LogBatch> HandleAppendResult(const Status& status, Instant now);
  void HandleNodeMessage(ConnectionId connection, const pb::NodeMessage& message, Instant now);
  void Flush(Connectivity connectivity, Instant now, Duration unix_time);

  // Fails, with the reason, while this controller could not take over.
  Status CheckReplay(Instant now) const;
  // Fails while a takeover would lose nodes that the leader reaches.
  Status CheckConnectivity(Connectivity connectivity, Instant now) const;

  LedgerTime EstimateLedgerTime(Instant now) const { return now - ledger_origin_; }
  // By how much that estimate can lag the time of the last leader. Duration::max() unless it
  // continues the time of a leader that ran while this controller did.
  Duration GetMaxLedgerTimeLag() const;
  const std::string& leader_name() const { return last_batch_->leader(); }
  uint64_t epoch() const { return last_batch_->epoch(); }
  LedgerTime replayed_time() const { return LedgerTime(last_batch_->ledger_time_us()); }
  ShardState& state() { return *state_; }
  std::unique_ptr<ShardState> ReleaseState() { return std::move(state_); }

 private:
  // A read that started at `time` has found no batch after `sequence`.
  struct LogEnd {
    uint64_t sequence = 0;
    Instant time;
  };

  // `is_new`: the batch has only just been appended.
  bool ConsumeBatch(const std::shared_ptr<const pb::LogBatch>& batch, bool is_new, Instant now);
  void UpdateLedgerOrigin(const pb::LogBatch& batch, bool is_new, Instant now);
  void UpdateUnloadedVersions(Instant now);
  // A version that has been missing for so short a time that it may be about to load.
  std::optional<uint64_t> FindAwaitedVersion(Instant now) const;
  bool IsBetterConnectedThanLeader(Connectivity connectivity) const;
  bool HasMoreRegionsThanLeader(Connectivity connectivity) const;
  bool ShouldClaimLog(Connectivity connectivity, Instant now);

  const ControllerOptions& options_;
  const TitleRegistry& titles_;
  ControllerEffects& effects_;
  std::unique_ptr<ShardState> state_;

  std::shared_ptr<const pb::LogBatch> last_batch_ = std::make_shared<pb::LogBatch>();
  bool awaits_snapshot_ = false;  // Batches were trimmed: replay restarts at the next snapshot.
  Instant ledger_origin_;         // The local time at which the ledger time was 0.
  std::optional<Instant> min_ledger_origin_;  // A recent lower bound of the leader's origin.
  std::optional<LogEnd> log_end_;             // From which the next such bound follows.

  Status read_status_;           // Why the last read did not advance the replay.
  bool is_catching_up_ = false;  // Further pages precede the first end of the log.
  bool has_reached_log_end_ = false;
  bool has_followed_leader_ = false;
  std::map<uint64_t, Instant> unloaded_since_;  // By the title version that streams lack.

  bool is_request_pending_ = false;
  Instant request_time_;
  Instant next_request_time_;
  Instant read_success_time_;
  Instant silent_since_;
  std::optional<Instant> log_end_seen_at_;  // The start of the last read, if it reached the end.
  std::optional<Instant> low_connectivity_since_;  // Of the leader.
  std::optional<Instant> missing_region_since_;    // Likewise.
  // When this controller last had as many nodes as the leader.
  std::optional<Instant> full_connectivity_time_;
  // When each node reported that its connection to the leader of epoch() had closed.
  std::map<ConnectionId, Instant> leader_loss_times_;
  uint64_t reported_epoch_ = 0;  // The highest of the nodes.
  RoundTripEstimator read_time_{PathTiming()};
  std::shared_ptr<const pb::LogBatch> claim_;  // Repeated until its outcome is known.
};

}  // namespace wavelength
