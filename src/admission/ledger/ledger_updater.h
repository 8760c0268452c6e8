#pragma once

#include <array>
#include <functional>
#include <memory>

#include "admission/ledger/resource_ledger.h"
#include "admission/ledger/stream_load.h"

namespace wavelength {

template <typename Job>
class DeferredQueue;
class LedgerResource;

// The resources that one reservation loads. Each array is in the order of ListPathResources, and a
// missing backup is replaced by the primary node.
struct PathResources {
  std::array<LedgerResource*, 4> primary;
  std::array<LedgerResource*, 4> backup;
};

// What the failure of a path's relay and of its origin would now move to the egress of its backup.
struct BackupSums {
  LoadUnits relay = 0;
  LoadUnits origin = 0;
};

// Keeps the ledger's time, and adds reservations to the series of its resources. That is over a
// third of the work of a decision, so a worker thread can do it later; the resources meanwhile
// answer from upper bounds. See journal/deferred-ledger-updates.md.
class LedgerUpdater {
 public:
  // Called on the owner's thread after each update.
  using Listener = std::function<void(const StreamPath&, BackupSums)>;

  LedgerUpdater(LoadScale scale, Listener listener);
  LedgerUpdater(const LedgerUpdater&) = delete;
  LedgerUpdater& operator=(const LedgerUpdater&) = delete;
  ~LedgerUpdater();

  void StartWorker();
  bool has_worker() const { return queue_ != nullptr; }

  void AdvanceTo(LedgerTime now);
  LedgerTime now() const { return now_; }

  // `load` is that of `reservation` at now(). `sign` is 1 or -1.
  void ApplyUpdate(const PathResources& resources, const Reservation& reservation,
                   const StreamLoad& load, int sign);
  // Requires a worker. The resources must outlive this object.
  void DeferUpdate(const PathResources& resources, const PlannedStream& stream, int sign);
  // Waits for the deferred updates.
  void FinishUpdates();

 private:
  struct Update;
  struct Worker;

  void CollectUpdate(Update& update);

  const LoadScale scale_;
  const Listener listener_;
  LedgerTime now_{};
  LedgerTime next_start_time_{};
  std::unique_ptr<DeferredQueue<Update>> queue_;
};

}  // namespace wavelength
