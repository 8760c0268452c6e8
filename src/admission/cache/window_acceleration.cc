#include "admission/cache/window_acceleration.h"

#include <algorithm>

#include "admission/cache/copy_size.h"

namespace wavelength {
namespace {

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

// Unless `precedes_plays`, the windows that catch up leave as much of each link free as they take.
Rate ChooseCatchUpRate(Ledger& ledger, const Reservation& window, bool precedes_plays) {
  const StreamPath& path = window.path;
  Rate rate = std::min(
      window.GetBufferSize(ledger.now()) / kWindowCatchUpTime,
      Rate(ledger.GetLimit({path.relay, ResourceKind::kIngress})).ScaleBy(kMaxIngressFraction));
  for (LedgerResource* link : ledger.ListFetchLinks(path.origin, path.relay)) {
    // The rest is for the spare that the fill adds, for new windows and for seeks.
    const LoadUnits kept_free = precedes_plays ? 0 : link->budget.catch_up_load;
    const int64_t free_load = int64_t{link->FindHeadroom() - kept_free} * 3 / 4;
    rate = std::min(rate, window.fetch_floor + Rate(ledger.scale().ConvertToAmount(free_load)));
  }
  return rate;
}

}  // namespace

std::vector<const PlannedStream*> AccelerateWindows(Ledger& ledger, StreamTable& streams,
                                                    StreamPlacer& placer,
                                                    const WindowPredicate& exceeds_origins,
                                                    std::vector<StreamChange>& changes) {
  const LedgerTime now = ledger.now();
  std::vector<std::tuple<int, bool, LedgerTime, StreamId>> windows;
  for (const PlannedStream* fill : streams.cache().ListFills()) {
    const Reservation& plan = fill->reservation;
    if (!fill->window_schedule || plan.clock_origin + fill->window_schedule->steady_point.time <=
                                      now + 2 * kWindowCatchUpTime) {
      continue;
    }
    const int copy_index = CountEarlierWindows(streams.cache(), *fill);
    // The plays that join a cohort start at the title's beginning.
    if (copy_index >= kMinCopyCount && now < plan.cohort.end_time()) continue;
    windows.emplace_back(copy_index, plan.rendition() + 1 < fill->ladder.size(), plan.clock_origin,
                         fill->id);
  }
  std::ranges::sort(windows);
  std::vector<const PlannedStream*> slow_windows;
  for (const auto& [copy_index, is_above_lowest, start_time, id] : windows) {
    const StreamTableEntry& entry = streams.GetEntry(id);
    if (entry.is_pending || !entry.uses_origin || !ledger.topology().IsUp(entry.path.relay)) {
      continue;
    }
    const PlannedStream& window = *entry.stream;
    const Rate rate = ChooseCatchUpRate(ledger, window.reservation, exceeds_origins(window));
    if (rate > window.reservation.fill_rate * 2 &&
        !placer.ChangeFillRate(window, rate, Priority::kUpgrade)) {
      changes.push_back(window.MakePathChange(pb::CAUSE_CACHE_FILL));
    } else if (copy_index < kMinCopyCount) {
      slow_windows.push_back(&window);
    }
  }
  return slow_windows;
}

}  // namespace wavelength
