#include "admission/ledger/ledger_updater.h"

#include "admission/ledger/deferred_queue.h"
#include "admission/ledger/ledger_resource.h"

namespace wavelength {
namespace {

// The longest that an update waits for others to share the worker's wakeup.
constexpr Duration kMaxStartDelay = 5ms;

// `get_load` returns the ResourceLedger of a LedgerResource.
BackupSums AddPathLoad(const PathResources& resources, const Reservation& reservation,
                       const StreamLoad& load, int sign, auto get_load) {
  const StreamPath& path = reservation.path;
  const auto [egress, ingress, buffer, origin] = resources.primary;
  const auto [backup_egress, backup_ingress, backup_buffer, backup_origin] = resources.backup;
  get_load(egress).AddLoad(load.send, sign);
  get_load(ingress).AddLoad(load.fetch, sign);
  get_load(buffer).AddLoad(load.buffer, sign);
  get_load(origin).AddLoad(load.fetch, sign);

  BackupSums sums;
  if (path.backup_origin) {
    sums.origin = get_load(backup_origin).AddBackup(path.origin, load.backup_fetch, sign);
  }
  if (!path.backup_relay) return sums;
  sums.relay = get_load(backup_egress).AddBackup(path.relay, load.backup_send, sign);
  get_load(backup_buffer).AddBackup(path.relay, load.backup_buffer, sign);
  if (reservation.is_cached()) return sums;
  get_load(backup_ingress).AddBackup(path.relay, load.backup_send, sign);
  get_load(origin).AddBackup(path.relay, load.refetch, sign);
  return sums;
}

}  // namespace

struct LedgerUpdater::Update {
  PathResources resources;
  Reservation reservation;
  std::shared_ptr<const PlacedTitle> title;  // The reservation's schedules point into it.
  int sign = 1;
  LedgerTime time{};
  std::array<LoadUnits, 4> added_peaks{};

  // The results.
  alignas(kCacheLineSize) std::array<LoadBounds, 4> primary_bounds;
  std::array<LoadBounds, 4> backup_bounds;
  BackupSums backup_sums;
};

// It shares no cache line with the data that the owner's thread writes.
struct alignas(kCacheLineSize) LedgerUpdater::Worker {
  void operator()(Update& update) {
    const auto get_load = [&](LedgerResource* resource) -> ResourceLedger& {
      resource->load_.AdvanceTo(update.time);
      return resource->load_;
    };
    const PathResources& resources = update.resources;
    PrefetchObject(update);
    load.Compute(update.reservation, scale, update.time);
    update.backup_sums = AddPathLoad(resources, update.reservation, load, update.sign, get_load);
    for (size_t i = 0; i < resources.primary.size(); ++i) {
      update.primary_bounds[i] = get_load(resources.primary[i]).ComputeBounds();
      update.backup_bounds[i] = get_load(resources.backup[i]).ComputeBounds();
    }
  }

  LoadScale scale;
  StreamLoad load;
};

LedgerUpdater::LedgerUpdater(LoadScale scale, Listener listener)
    : scale_(scale), listener_(std::move(listener)) {}

LedgerUpdater::~LedgerUpdater() = default;

void LedgerUpdater::StartWorker() {
  queue_ = std::make_unique<DeferredQueue<Update>>(
      "ledger", Worker{scale_}, std::bind_front(&LedgerUpdater::CollectUpdate, this));
}

void LedgerUpdater::AdvanceTo(LedgerTime now) {
  now_ = std::max(now_, now);
  if (!queue_ || now_ < next_start_time_) return;
  next_start_time_ = now_ + kMaxStartDelay;
  queue_->AdvanceJobs();
}

void LedgerUpdater::ApplyUpdate(const PathResources& resources, const Reservation& reservation,
                                const StreamLoad& load, int sign) {
  listener_(reservation.path,
            AddPathLoad(resources, reservation, load, sign, std::mem_fn(&LedgerResource::GetLoad)));
}

void LedgerUpdater::DeferUpdate(const PathResources& resources, const PlannedStream& stream,
                                int sign) {
  queue_->PushJob([&](Update& update) {
    PrefetchObject(update);
    update.resources = resources;
    update.reservation = stream.reservation;
    update.title = stream.title;
    update.sign = sign;
    update.time = now_;
    update.added_peaks = {};
    if (sign > 0) update.added_peaks = BoundPathLoads(stream.reservation, scale_);
    for (size_t i = 0; i < resources.primary.size(); ++i) {
      resources.primary[i]->BeginUpdate(update.added_peaks[i]);
      resources.backup[i]->BeginUpdate(update.added_peaks[i]);
    }
  });
}

void LedgerUpdater::FinishUpdates() { queue_->FinishJobs(); }

void LedgerUpdater::CollectUpdate(Update& update) {
  PrefetchObject(update);
  const PathResources& resources = update.resources;
  for (size_t i = 0; i < resources.primary.size(); ++i) {
    resources.primary[i]->EndUpdate(update.added_peaks[i], update.primary_bounds[i], update.time);
    resources.backup[i]->EndUpdate(update.added_peaks[i], update.backup_bounds[i], update.time);
  }
  listener_(update.reservation.path, update.backup_sums);
  update.title.reset();
}

}  // namespace wavelength
