#include "admission/cache/window_acceleration.h"

#include <algorithm>

namespace wavelength {
namespace {

// Windows are accelerated until a link's floors reach this fraction of their limit. The rest is
// for new windows and for seeks.
constexpr double kAcceleratedFloorFraction = 0.85;
constexpr double kMaxIngressFraction = 0.2;

// The number of windows of the same cohort and rendition in the region that started earlier.
int CountEarlierWindows(const CacheIndex& cache, const PlannedStream& window) {
  const Reservation& plan = window.reservation;
  int count = 0;
  for (const NodeIndex relay :
       cache.ListRelaysWithCopy(window.title_version(), *window.region, plan.cohort)) {
    const PlannedStream* other =
        cache.FindCopy(window.title_version(), relay, plan.cohort)->FindFill(plan.rendition());
    if (other != nullptr && std::pair(other->reservation.clock_origin, relay) <
                                std::pair(plan.clock_origin, plan.path.relay)) {
      ++count;
    }
  }
  return count;
}

Rate ChooseCatchUpRate(Ledger& ledger, const Reservation& window) {
  const StreamPath& path = window.path;
  Rate rate = std::min(
      window.relay_buffer_size / kWindowCatchUpTime,
      Rate(ledger.GetLimit({path.relay, ResourceKind::kIngress})).ScaleBy(kMaxIngressFraction));
  for (LedgerResource* link : ledger.ListFetchLinks(path.origin, path.relay)) {
    const auto free_floor =
        static_cast<int64_t>(kAcceleratedFloorFraction * link->budget.floor_limit) -
        link->GetBounds().floor;
    const int64_t free_load = std::min<int64_t>(free_floor, link->FindHeadroom() * 3 / 4);
    rate = std::min(rate, window.fetch_floor + Rate(ledger.scale().ConvertToAmount(free_load)));
  }
  return rate;
}

}  // namespace

std::vector<const PlannedStream*> AccelerateWindows(Ledger& ledger, StreamTable& streams,
                                                    StreamPlacer& placer,
                                                    std::vector<StreamChange>& changes) {
  const LedgerTime now = ledger.now();
  std::vector<std::tuple<int, bool, LedgerTime, StreamId>> windows;
  for (const PlannedStream* fill : streams.cache().ListFills()) {
    const Reservation& plan = fill->reservation;
    if (!fill->window_schedule || plan.clock_origin + fill->window_schedule->steady_point.time <=
                                      now + 2 * kWindowCatchUpTime) {
      continue;
    }
    const int pair_index = CountEarlierWindows(streams.cache(), *fill) / 2;
    // The plays that join a cohort start at the title's beginning.
    if (pair_index > 0 && now < plan.cohort.end_time()) continue;
    windows.emplace_back(pair_index, plan.rendition() == 0, plan.clock_origin, fill->id);
  }
  std::ranges::sort(windows);
  std::vector<const PlannedStream*> slow_windows;
  for (const auto& [pair_index, is_top, start_time, id] : windows) {
    const StreamTableEntry& entry = streams.GetEntry(id);
    if (entry.is_pending || !entry.uses_origin || !ledger.topology().IsUp(entry.path.relay)) {
      continue;
    }
    const PlannedStream& window = *entry.stream;
    const Rate rate = ChooseCatchUpRate(ledger, window.reservation);
    if (rate > window.reservation.fill_rate * 2 &&
        !placer.ChangeFillRate(window, rate, Priority::kUpgrade)) {
      changes.push_back(window.MakePathChange(pb::CAUSE_CACHE_FILL));
    } else if (pair_index == 0) {
      slow_windows.push_back(&window);
    }
  }
  return slow_windows;
}

}  // namespace wavelength
