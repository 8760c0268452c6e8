#include "admission/replanning/upgrade_waiters.h"

#include <algorithm>

namespace wavelength {
namespace {

// A failed search takes up to a millisecond, so this many waiters may poll a link.
constexpr int32_t kMaxPollingCount = 8;
// The headroom does not show capacity that returns at a later peak or in the floors. The load's
// peaks are kept for blocks of this duration.
constexpr Duration kMaxSleepDuration = kBlockDuration;

}  // namespace

void UpgradeWaiters::RecordFailure(StreamTableEntry& entry, ResourceId link) {
  entry.awaited_link = link;
  entry.upgrade_failure_time = ledger_.now();
  failures_[link] = {ledger_.now(), ledger_.GetResource(link).FindHeadroom()};
}

bool UpgradeWaiters::IsAsleep(const StreamTableEntry& entry) {
  if (!entry.upgrade_failure_time) return false;
  LedgerResource& link = ledger_.GetResource(entry.awaited_link);
  const LinkFailure& failure = failures_[link.id];
  if (link.waiters.GetCount(WaiterKind::kUpgrade) <= kMaxPollingCount ||
      ledger_.now() >= failure.time + kMaxSleepDuration) {
    return false;
  }
  const PlannedStream& stream = *entry.stream;
  const Rate rate = stream.ladder[stream.renditions.best].mean_rate();
  return link.FindHeadroom() < failure.headroom + ledger_.scale().ConvertLoad(rate.count()) &&
         !HasNewFill(stream, *entry.upgrade_failure_time);
}

bool UpgradeWaiters::HasNewFill(const PlannedStream& stream, LedgerTime start_time) const {
  const auto is_new = [&](const PlannedStream* fill) {
    const LedgerTime time =
        fill->window_schedule ? ComputeSteadyTime(*fill) : ComputeArrivalTime(*fill);
    return time > start_time && time <= ledger_.now();
  };
  return std::ranges::any_of(cache_.ListCohortFills(stream, stream.renditions.best), is_new);
}

}  // namespace wavelength
