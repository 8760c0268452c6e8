#include "admission/replanning/fill_shedder.h"

#include <algorithm>

namespace wavelength {
namespace {

// A fill's rate cannot be 0. At this speed it only keeps its bytes.
constexpr double kStoppedFillSpeed = 0.01;

struct SlowdownStep {
  bool is_lowest_rendition = false;  // Of the fills to which the step applies.
  double speed = 0;                  // The multiple of the rendition's mean rate; 0 evicts.
  // It applies only while the fills alone exceed the limit, since one such fill serves more viewers
  // than the streams that would be suspended instead.
  bool is_last_resort = false;
};

constexpr auto kSlowdownSteps = std::to_array<SlowdownStep>({{false, kMinFillSpeed},
                                                             {true, kMinFillSpeed},
                                                             {false, kStoppedFillSpeed},
                                                             {true, 1, true},
                                                             {true, kStoppedFillSpeed, true},
                                                             {false, 0, true},
                                                             {true, 0, true}});

int64_t CountUsers(const CacheIndex& cache, const PlannedStream& fill) {
  return cache.GetCopy(fill).user_count;
}

}  // namespace

bool CanSlowFill(const Topology& topology, const CacheIndex& cache, const StreamTableEntry& entry) {
  return entry.is_cache_fill && topology.AcceptsPlans(entry.path.relay) &&
         CountUsers(cache, *entry.stream) > 0;
}

bool IsFillStopped(const PlannedStream& fill) {
  return fill.reservation.fill_rate <= fill.GetMeanRate().ScaleBy(kStoppedFillSpeed);
}

Rate SumStoppableFillRate(StreamTable& streams, const LedgerResource& link) {
  Rate sum;
  if (link.cache_fill_count == 0) return sum;
  for (const PlannedStream* fill : streams.cache().ListFills()) {
    const Reservation& plan = fill->reservation;
    if (!link.CarriesFetch(plan.path.origin, plan.path.relay)) continue;
    const bool is_lowest = plan.rendition() + 1 == fill->ladder.size();
    const Rate kept_rate =
        fill->GetMeanRate().ScaleBy(is_lowest ? kMinFillSpeed : kStoppedFillSpeed);
    sum += std::max(plan.fetch_floor - fill->GetCatchUpRate(plan) - kept_rate, Rate());
  }
  return sum;
}

void ShedUsedFills(Ledger& ledger, StreamTable& streams, StreamPlacer& placer,
                   SheddingTarget& target, std::vector<StreamChange>& changes) {
  const LedgerResource& link = target.link();
  if (target.FindExcess() <= 0) return;
  std::vector<const PlannedStream*> fills;
  LoadUnits fill_load = 0;
  const auto get_load = [&](const PlannedStream& fill) {
    return ledger.scale().ConvertLoad(fill.reservation.fetch_floor.count());
  };
  for (const PlannedStream* fill : streams.cache().ListFills()) {
    const StreamTableEntry& entry = streams.GetEntry(fill->id);
    if (!entry.uses_origin || !link.CarriesFetch(entry.path.origin, entry.path.relay)) continue;
    fill_load += get_load(*fill);
    if (!entry.is_pending && CanSlowFill(ledger.topology(), streams.cache(), entry)) {
      fills.push_back(fill);
    }
  }
  std::ranges::stable_sort(fills, {},
                           [&](const auto* fill) { return CountUsers(streams.cache(), *fill); });

  const auto append_change = [&](const PlannedStream& fill, std::string_view plan_option) {
    const bool is_evicted = !fill.reservation.has_path();
    StreamChange& change = changes.emplace_back(
        fill.MakePathChange(is_evicted ? pb::CAUSE_CACHE_EVICTION : pb::CAUSE_CAPACITY_DROP));
    change.plan_option = plan_option;
    change.resource = link.id;
  };
  const auto try_move = [&](const PlannedStream* fill) {
    const PlacementRules rules{.priority = Priority::kUrgent,
                               .avoided_node = fill->reservation.path.origin,
                               .avoided_link = &link,
                               .needs_measurement = true};
    if (target.FindExcess() <= 0 || placer.ChangePath(*fill, rules)) return false;
    fill_load -= get_load(*fill);
    append_change(*fill, "move_into_spare");
    target.Update();
    return true;
  };
  std::erase_if(fills, try_move);

  for (const auto [is_lowest_rendition, speed, is_last_resort] : kSlowdownSteps) {
    for (const PlannedStream* fill : fills) {
      if (target.FindExcess() <= 0 || (is_last_resort && fill_load <= link.budget.limit)) break;
      const Rate rate = fill->GetMeanRate().ScaleBy(speed);
      if (!fill->reservation.has_path() || rate >= fill->reservation.fetch_floor ||
          (fill->reservation.rendition() + 1 == fill->ladder.size()) != is_lowest_rendition) {
        continue;
      }
      fill_load -= get_load(*fill);
      if (rate > Rate()) {
        streams.ReplaceReservation(*fill, DraftFillAtRate(*fill, rate, ledger.now()));
      } else {
        streams.EndStream(*fill, pb::CAUSE_CACHE_EVICTION);
      }
      fill_load += get_load(*fill);
      target.Update();
    }
  }
  for (const PlannedStream* fill : fills) {
    if (streams.GetEntry(fill->id).is_pending) append_change(*fill, "park");
  }
}

}  // namespace wavelength
