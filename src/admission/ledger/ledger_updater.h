#pragma once

#include <memory>

#include "admission/ledger/claim.h"

namespace wavelength {

template <typename Job>
class WorkerQueue;

// Keeps the ledger's time, and adds reservations to the series of its resources. That is over a
// third of the work of a decision, so a worker thread can do it later; the resources meanwhile
// answer from upper bounds. See journal/deferred-ledger-updates.md.
class LedgerUpdater {
 public:
  explicit LedgerUpdater(LoadScale scale);
  LedgerUpdater(const LedgerUpdater&) = delete;
  LedgerUpdater& operator=(const LedgerUpdater&) = delete;
  ~LedgerUpdater();

  void StartWorker();
  bool has_worker() const { return queue_ != nullptr; }

  void AdvanceTo(LedgerTime now);
  LedgerTime now() const { return now_; }

  // `load` was computed for now(). `sign` is 1 or -1.
  void ApplyUpdate(const ClaimList& claims, const StreamLoad& load, int sign);
  // Requires a worker. The resources must outlive this object.
  void QueueUpdate(const ClaimList& claims, const PlannedStream& stream, int sign);
  // Waits for the queued updates.
  void FinishUpdates();

  // Element i, of at least `node_count`, is the fraction of node i's egress that the failure of
  // `node` would take, as of their last update. It guides the choice of backups, and no check.
  std::span<float> GetBackupShares(NodeIndex node, size_t node_count);

 private:
  struct Update;
  struct Worker;

  void CollectUpdate(Update& update);
  void SetBackupShare(const Claim& claim, LoadUnits sum);

  const LoadScale scale_;
  std::vector<std::vector<float>> backup_shares_;  // By failed node.
  LedgerTime now_{};
  LedgerTime next_start_time_{};
  std::unique_ptr<WorkerQueue<Update>> queue_;
};

}  // namespace wavelength
