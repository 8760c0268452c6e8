#include "capacity/media/shared_link_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "capacity/media/batch_cycle.h"

namespace wavelength {
namespace {

// A report can wait in the full queue of its origin's egress, and behind the rest of its batch.
constexpr Duration kMaxReportDelay = 100ms;
// A slot that lacks many reports ends the measurement of a drop, so it waits as long as a proof
// can: the next cycle's must arrive before the last one expires.
constexpr Duration kMaxNeededReportDelay = kBatchCycle;
// The bytes of an origin that has been silent for this long are no longer expected, so that a
// failed origin delays the detection of a drop by less than P3 allows for a failure.
constexpr Duration kReportTimeout = 600ms;
// Among many origins, some report is late in every measurement. This few lower the rate of a slot
// by less than its counting error.
constexpr int kOriginsPerMissingReport = 8;
// Slot numbers that differ by more than this come from another ledger time.
constexpr int64_t kMaxSlotDistance = 10s / kSlotTime;
// The longest step interval is four cycles, so their mean includes every stream.
constexpr int kMediaAveragingSlotCount = 4 * kSlotsPerCycle;
// A link counts as full within the three slots in which its queue raises the suspicion of another.
constexpr int kRecentSlotCount = 2;
constexpr double kMinFullFraction = 0.85;
// A path's last timestamp stands for this many slots, in which a growing queue or a loss can leave
// it without a new one. Otherwise a link would show the queue of only some of its paths.
constexpr int kMaxTimestampAge = 4;
// A link has a queue although some of its paths show none: a fair queue passes an origin that sends
// less than its share, and the delays of a starved node hide it. One in this many may, beyond the
// first few.
constexpr size_t kPathsPerException = 4;
constexpr size_t kMaxUnanimousPathCount = 5;
// A narrower link with this fraction of the paths could cause the queue on all the others.
constexpr double kMinDominantFraction = 0.7;
// A batch that must prove the whole limit exceeds it by the unevenness of its relays' steps. Any
// other stays that far below the limit, and so causes no queue.
constexpr double kBatchUnevenness = 0.1;

}  // namespace

SharedLinkSet::SharedLinkSet(const NetworkLayout& layout)
    : layout_(layout),
      report_times_(layout.origins.size(), Instant::min()),
      media_rates_(layout.origins.size(), layout.regions.size()),
      queues_(layout.origins.size(), layout.regions.size()) {}

size_t SharedLinkSet::AddLink(const PathSet& paths, std::optional<Rate> configured_rate) {
  const Rate max_rate = configured_rate.value_or(layout_.ComputeMaxRate(paths));
  widest_first_.push_back(links_.size());
  links_.push_back({paths,
                    configured_rate.has_value(),
                    {configured_rate ? LinkKind::kDeclared : LinkKind::kUndeclared, max_rate,
                     layout_.byte_scale}});
  const auto check_dominance = [](Link& wide, const Link& narrow) {
    size_t common_count = 0;
    narrow.paths.VisitPaths([&](PathIndex path) { common_count += wide.paths.ContainsPath(path); });
    const double fraction =
        static_cast<double>(common_count) / static_cast<double>(wide.paths.size());
    wide.is_dominated |= common_count < wide.paths.size() && fraction >= kMinDominantFraction;
  };
  for (Link& other : links_) {
    check_dominance(other, links_.back());
    check_dominance(links_.back(), other);
  }
  std::ranges::stable_sort(widest_first_, std::greater(),
                           [&](size_t index) { return links_[index].paths.size(); });
  return links_.size() - 1;
}

bool SharedLinkSet::HasLimit(size_t link) const {
  const CapacityEstimator& estimator = links_[link].estimator;
  return links_[link].is_declared || estimator.limit() < estimator.max_rate();
}

Rate SharedLinkSet::GetMediaRate(const PathSet& paths) const {
  Rate rate;
  paths.VisitPaths([&](PathIndex path) { rate += media_rates_[path]; });
  return rate;
}

bool SharedLinkSet::IsReporting(size_t origin, Instant now) const {
  return report_times_[origin] > now - kReportTimeout;
}

void SharedLinkSet::HandleReport(size_t origin, const pb::PathReport& report, Instant end_time,
                                 Instant now) {
  if (report.slot_count() > kSlotsPerCycle || end_time < now - kReportTimeout) return;
  if (std::abs(report.first_slot() - next_slot_) > kMaxSlotDistance) {
    if (slot_end_time_ > now - kReportTimeout) return;
    pending_slots_.clear();
    next_slot_ = report.first_slot();
  }
  for (int index = 0; index < report.slot_count(); ++index) {
    const int64_t number = report.first_slot() + index;
    if (number < next_slot_) continue;
    report_times_[origin] = now;
    if (!pending_slots_.contains(number)) {
      const size_t origin_count = layout_.origins.size();
      pending_slots_.emplace(
          number,
          PendingSlot{
              now, now, {origin_count, layout_.regions.size()}, std::vector<bool>(origin_count)});
    }
    PendingSlot& slot = pending_slots_.at(number);
    slot.end_time = std::min(slot.end_time, end_time + kSlotTime * index);
    slot.has_report[origin] = true;
    for (const pb::PathSlots& path : report.paths()) {
      const std::optional<size_t> region = layout_.FindRegion(path.region());
      if (!region || index >= std::min({path.media_bytes_size(), path.padding_bytes_size(),
                                        path.queue_delay_us_size()})) {
        continue;
      }
      const Duration delay(path.queue_delay_us(index));
      slot.paths[{origin, *region}] = {
          Bytes(path.media_bytes(index)), Bytes(path.padding_bytes(index)),
          delay < 0us ? std::nullopt : std::optional(delay), path.stolen_cpu_percent()};
    }
  }
}

void SharedLinkSet::Advance(Instant now) {
  // After a long turn of this thread, the missing reports may be waiting for it.
  const Duration stall_time = now - std::exchange(advance_time_, now) - 2 * kSlotTime;
  for (auto& [number, slot] : pending_slots_)
    slot.arrival_time = std::min(slot.arrival_time + std::max(stall_time, 0us), now);
  while (!pending_slots_.empty()) {
    auto& [number, slot] = *pending_slots_.begin();
    bool is_complete = true;
    for (size_t origin = 0; origin < slot.has_report.size(); ++origin)
      is_complete &= slot.has_report[origin] || !IsReporting(origin, now);
    if (!is_complete && now < slot.arrival_time + kMaxReportDelay) break;
    if (!is_complete && now < slot.arrival_time + kMaxNeededReportDelay &&
        std::ranges::any_of(
            links_,
            [&, &pending = slot](const Link& link) {
              return link.estimator.is_measuring_drop() && LacksReports(link, pending);
            })) {
      break;
    }
    slot_end_time_ = slot.end_time;
    EvaluateSlot(slot);
    next_slot_ = number + 1;
    pending_slots_.erase(pending_slots_.begin());
  }
  for (Link& link : links_) link.estimator.ExpireProofs(now);
}

bool SharedLinkSet::LacksReports(const Link& link, const PendingSlot& slot) const {
  const auto missing_count = std::ranges::count_if(link.paths.origins, [&](size_t origin) {
    return !slot.has_report[origin] && IsReporting(origin, slot.end_time);
  });
  return missing_count * kOriginsPerMissingReport > std::ssize(link.paths.origins);
}

bool SharedLinkSet::IsFull(const Link& link) {
  return link.recent_rate >= link.estimator.limit().ScaleBy(kMinFullFraction);
}

std::optional<Duration> SharedLinkSet::AttributeQueue(Link& link) {
  const bool is_full = IsFull(link);
  std::vector<std::pair<Duration, Duration>> delays;  // The remaining and the explained ones.
  bool has_new_timestamp = false;
  bool has_path_without_full_link = false;
  link.paths.VisitPaths([&](PathIndex path) {
    PathQueue& queue = queues_[path];
    queue.full_link_count -= is_full ? 1 : 0;
    if (queue.age > kMaxTimestampAge) return;
    has_new_timestamp |= queue.age == 0;
    has_path_without_full_link |= queue.full_link_count == 0;
    delays.emplace_back(std::max(queue.delay - queue.explained_delay, 0us), queue.explained_delay);
  });
  if (delays.empty()) return std::nullopt;
  const size_t exception_count =
      link.is_dominated
          ? 0
          : (std::max(delays.size(), kMaxUnanimousPathCount) - kMaxUnanimousPathCount) /
                kPathsPerException;
  const auto least = delays.begin() + static_cast<ptrdiff_t>(exception_count);
  std::ranges::nth_element(delays, least);
  const Duration delay = least->first;
  const Duration explained_delay = least->second;
  // Narrower links that deliver their limits have the queue. A drop of this one would end that.
  if (!is_full && !has_path_without_full_link) return 0us;
  // Timestamps of different paths cross a wider link at different times, so they can differ by half
  // of its queue. One slot within that margin does not show that this link's queue has ended.
  const bool is_explained = explained_delay >= kMinQueueDelay && delay <= explained_delay / 2;
  if (std::exchange(link.was_explained, is_explained) && is_explained) return 0us;
  if (is_explained) return std::nullopt;
  link.paths.VisitPaths([&](PathIndex path) { queues_[path].explained_delay += delay; });
  return has_new_timestamp ? std::optional(delay) : std::nullopt;
}

double SharedLinkSet::FindMedianStolenFraction(const Link& link, const PendingSlot& slot) {
  std::vector<uint32_t> percents;
  link.paths.VisitPaths([&](PathIndex path) {
    if (slot.has_report[path.origin]) percents.push_back(slot.paths[path].stolen_cpu_percent);
  });
  if (percents.empty()) return 0;
  const auto median = percents.begin() + (std::ssize(percents) - 1) / 2;
  std::ranges::nth_element(percents, median);
  return *median / 100.0;
}

void SharedLinkSet::EvaluateSlot(const PendingSlot& slot) {
  media_rates_.all_paths().VisitPaths([&](PathIndex path) {
    Rate& rate = media_rates_[path];
    rate += (slot.paths[path].media / kSlotTime - rate) / kMediaAveragingSlotCount;
    const std::optional<Duration> delay = slot.paths[path].queue_delay;
    PathQueue& queue = queues_[path];
    queue = {delay.value_or(queue.delay), delay ? 0 : std::min(queue.age, kMaxTimestampAge) + 1};
  });
  for (const Link& link : links_) {
    if (IsFull(link))
      link.paths.VisitPaths([&](PathIndex path) { ++queues_[path].full_link_count; });
  }
  for (const size_t index : widest_first_) {
    Link& link = links_[index];
    LinkSlot sum{
        .end_time = slot.end_time, .duration = kSlotTime, .queue_delay = AttributeQueue(link)};
    link.paths.VisitPaths([&](PathIndex path) {
      sum.delivered += slot.paths[path].media + slot.paths[path].padding;
    });
    if (LacksReports(link, slot)) sum.queue_delay = 0us;
    CapacityEstimator& estimator = link.estimator;
    if (estimator.is_measuring_drop()) sum.stolen_fraction = FindMedianStolenFraction(link, slot);
    estimator.AddSlot(sum);
    link.recent_rate += (sum.delivered / kSlotTime - link.recent_rate) / kRecentSlotCount;
    spdlog::trace(
        "link {} slot: time_us {} delivered {} delay_us {} target_bps {} measured_bps {} "
        "limit_bps {} measuring {:d}",
        index, sum.end_time.time_since_epoch().count(), sum.delivered.count(),
        sum.queue_delay.value_or(-1us).count(), estimator.target().count(),
        estimator.measured().count(), estimator.limit().count(), estimator.is_measuring_drop());
  }
}

PathGrid<Rate> SharedLinkSet::DivideOffers(const std::vector<Rate>& origin_limits,
                                           Instant now) const {
  // A path gets its mean media, and of the rest a part by what its origin and its region leave
  // idle.
  const PathSet& all_paths = media_rates_.all_paths();
  std::vector<Rate> idle_egress = origin_limits;
  std::vector<Rate> idle_ingress;
  idle_ingress.reserve(layout_.regions.size());
  for (const NetworkLayout::Region& region : layout_.regions)
    idle_ingress.push_back(region.ingress);
  all_paths.VisitPaths([&](PathIndex path) {
    idle_egress[path.origin] -= media_rates_[path];
    idle_ingress[path.destination] -= media_rates_[path];
  });
  const auto get_weight = [&](PathIndex path) {
    if (origin_limits[path.origin] == Rate()) return 0.0;
    return (std::max(idle_egress[path.origin], 1_kbps) / 1_Mbps) *
           (std::max(idle_ingress[path.destination], 1_kbps) / 1_Mbps);
  };

  PathGrid<Rate> rates(layout_.origins.size(), layout_.regions.size());
  for (const Link& link : links_) {
    const std::optional<LinkOffer> offer = link.estimator.GetOffer(now);
    double total_weight = 0;
    if (offer) link.paths.VisitPaths([&](PathIndex path) { total_weight += get_weight(path); });
    if (total_weight == 0) continue;
    const Rate excess = offer->rate - GetMediaRate(link.paths);
    link.paths.VisitPaths([&](PathIndex path) {
      rates[path] = std::max(rates[path],
                             media_rates_[path] + excess.ScaleBy(get_weight(path) / total_weight));
    });
  }
  // The offer of one link must not exceed the limit of another.
  for (const Link& link : links_) {
    Rate sum;
    link.paths.VisitPaths([&](PathIndex path) { sum += rates[path]; });
    const Rate max_rate =
        std::max(link.estimator.limit(), link.estimator.GetOffer(now).value_or(LinkOffer()).rate);
    if (sum <= max_rate) continue;
    link.paths.VisitPaths(
        [&](PathIndex path) { rates[path] = rates[path].ScaleBy(max_rate / sum); });
  }
  return rates;
}

Duration SharedLinkSet::ComputeBatchSpread(size_t region) const {
  double fraction = 0;
  for (size_t index = 0; index < links_.size(); ++index) {
    const Link& link = links_[index];
    if (!HasLimit(index) || !std::ranges::binary_search(link.paths.destinations, region)) continue;
    const Rate rate = std::max(link.estimator.limit().ScaleBy(1 - kBatchUnevenness),
                               link.estimator.target().ScaleBy(1 + kBatchUnevenness));
    fraction = std::max(fraction, GetMediaRate(link.paths) / std::max(rate, 1_kbps));
  }
  return FromSeconds(ToSeconds(kBatchCycle) * std::min(fraction, 1.0));
}

}  // namespace wavelength
