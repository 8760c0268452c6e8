#pragma once

#include <functional>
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
  // Called on the owner's thread after an update of a backup claim, with what the failure of
  // claim.failed_node would now move to its resource.
  using Listener = std::function<void(const Claim& claim, LoadUnits sum)>;

  LedgerUpdater(LoadScale scale, Listener listener);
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

 private:
  struct Update;
  struct Worker;

  void CollectUpdate(Update& update);

  const LoadScale scale_;
  const Listener listener_;
  LedgerTime now_{};
  LedgerTime next_start_time_{};
  std::unique_ptr<WorkerQueue<Update>> queue_;
};

}  // namespace wavelength
