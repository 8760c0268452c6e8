#include "admission/ledger/ledger_updater.h"

#include "admission/ledger/ledger_resource.h"
#include "admission/ledger/worker_queue.h"

namespace wavelength {
namespace {

// The longest that an update waits for others to share the worker's wakeup.
constexpr Duration kMaxStartDelay = 5ms;

// Returns the result of AddBackup, or 0 for a primary claim.
LoadUnits AddClaim(const Claim& claim, const StreamLoad& load, int sign, ResourceLedger& ledger) {
  if (claim.is_backup())
    return ledger.AddBackup(claim.failed_node, load.GetBackup(claim.load), sign);
  ledger.AddLoad(load.GetPrimary(claim.load), sign);
  return 0;
}

}  // namespace

struct LedgerUpdater::Update {
  struct Result {
    LoadBounds bounds;
    LoadUnits backup_sum = 0;
  };

  LoadUnits GetAddedPeak(const Claim& claim) const {
    return added_peaks ? (*added_peaks)[claim.load] : 0;
  }

  ClaimList claims;
  Reservation reservation;
  std::shared_ptr<const PlacedTitle> title;  // The reservation's schedules point into it.
  LedgerTime time{};
  std::optional<PeakBounds> added_peaks;  // Empty for a subtraction.
  alignas(kCacheLineSize) boost::container::small_vector<Result, 12> results;  // By claim.
};

// It shares no cache line with the data that the owner's thread writes.
struct alignas(kCacheLineSize) LedgerUpdater::Worker {
  void operator()(Update& update) {
    PrefetchObject(update);
    load.Compute(update.reservation, scale, update.time);
    update.results.clear();
    for (const Claim& claim : update.claims) {
      ResourceLedger& ledger = claim.resource->load_;
      ledger.AdvanceTo(update.time);
      const LoadUnits sum = AddClaim(claim, load, update.added_peaks ? 1 : -1, ledger);
      update.results.push_back({ledger.ComputeBounds(), sum});
    }
  }

  LoadScale scale;
  StreamLoad load;
};

LedgerUpdater::LedgerUpdater(LoadScale scale) : scale_(scale) {}

LedgerUpdater::~LedgerUpdater() = default;

void LedgerUpdater::StartWorker() {
  queue_ = std::make_unique<WorkerQueue<Update>>(
      "ledger", Worker{scale_}, std::bind_front(&LedgerUpdater::CollectUpdate, this));
}

void LedgerUpdater::AdvanceTo(LedgerTime now) {
  now_ = std::max(now_, now);
  if (!queue_ || now_ < next_start_time_) return;
  next_start_time_ = now_ + kMaxStartDelay;
  queue_->AdvanceJobs();
}

void LedgerUpdater::ApplyUpdate(const ClaimList& claims, const StreamLoad& load, int sign) {
  for (const Claim& claim : claims) {
    SetBackupShare(claim, AddClaim(claim, load, sign, claim.resource->GetLoad()));
  }
}

void LedgerUpdater::QueueUpdate(const ClaimList& claims, const PlannedStream& stream, int sign) {
  queue_->PushJob([&](Update& update) {
    PrefetchObject(update);
    update.claims = claims;
    update.reservation = stream.reservation;
    update.title = stream.title;
    update.time = now_;
    update.added_peaks.reset();
    if (sign > 0) update.added_peaks.emplace(stream.reservation, scale_);
    for (const Claim& claim : claims) claim.resource->BeginUpdate(update.GetAddedPeak(claim));
  });
}

void LedgerUpdater::FinishUpdates() { queue_->FinishJobs(); }

void LedgerUpdater::CollectUpdate(Update& update) {
  PrefetchObject(update);
  for (size_t i = 0; i < update.claims.size(); ++i) {
    const Claim& claim = update.claims[i];
    claim.resource->EndUpdate(update.GetAddedPeak(claim), update.results[i].bounds, update.time);
    SetBackupShare(claim, update.results[i].backup_sum);
  }
  update.title.reset();
}

std::span<float> LedgerUpdater::GetBackupShares(NodeIndex node, size_t node_count) {
  if (node >= backup_shares_.size()) backup_shares_.resize(node + 1);
  if (backup_shares_[node].size() < node_count) backup_shares_[node].resize(node_count);
  return backup_shares_[node];
}

void LedgerUpdater::SetBackupShare(const Claim& claim, LoadUnits sum) {
  const ResourceId id = claim.resource->id;
  if (!claim.is_backup() || id.kind != ResourceKind::kEgress || claim.load == LoadKind::kRefetch)
    return;
  GetBackupShares(claim.failed_node, id.node + 1)[id.node] =
      static_cast<float>(sum) / static_cast<float>(std::max(claim.resource->budget.limit, 1));
}

}  // namespace wavelength
