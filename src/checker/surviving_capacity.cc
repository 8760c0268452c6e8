#include "checker/surviving_capacity.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace wavelength {
namespace {

constexpr Duration kShortageSampleInterval = 100ms;
// Nodes may reserve this fraction of a link's goodput.
constexpr double kReservableFraction = 0.97;
// A takeover, in which no failover is answered.
constexpr Duration kTakeoverBound = 1500ms;
// A standby replaces a leader that is cut off from only some of the nodes within this time.
constexpr Duration kPartitionedTakeoverBound = 6200ms;
// A waiting client calls every 3 s at least, and then fails over within the target for silence.
constexpr Duration kReturnBound = 3s + 2s;
// A recovered link keeps its limit through the hold-down of a flapping link, and the tests before.
constexpr Duration kLimitRecoveryTime = 15s;
// The sum of all subsets is computed for at most this many origins.
constexpr size_t kMaxOriginCount = 12;
constexpr Rate kNoCap = 1'000'000_Gbps;

bool Contains(const std::vector<NodeFailure>& outages, std::string_view name, Duration time) {
  return std::ranges::any_of(outages, [&](const NodeFailure& outage) {
    return outage.node == name && outage.start <= time &&
           time <
               outage.end.value_or(Duration::max()) + (outage.end ? kShortageSampleInterval : 0s);
  });
}

// The least rate of `link` from `start` to `end`.
Rate FindMinRate(const std::vector<ShaperChange>& changes, const std::string& link, Rate rate,
                 Duration start, Duration end) {
  for (const ShaperChange& change : changes) {
    if (change.link != link || change.time > end) continue;
    rate = change.time <= start ? change.wire_rate : std::min(rate, change.wire_rate);
  }
  return rate;
}

// Whether a state that was current at some time of `interval` satisfies `predicate`.
bool HasState(std::span<const AuditedState> states, SurvivingCapacity::Interval interval,
              auto predicate) {
  for (size_t index = 0; index < states.size() && states[index].time <= interval.high; ++index) {
    const bool was_replaced = index + 1 < states.size() && states[index + 1].time < interval.low;
    if (!was_replaced && predicate(states[index])) return true;
  }
  return false;
}

}  // namespace

SurvivingCapacity::SurvivingCapacity(const History& history, const AuditIndex& audit)
    : history_(history), audit_(audit) {
  for (const OriginConfig& origin : history.cluster.origins) {
    wire_rates_by_link_[origin.name + "/egress"] = origin.egress;
    wire_rates_by_link_[origin.name + "/disk"] = GetDiskWireRate(origin);
  }
  for (const RelayConfig& relay : history.cluster.relays) {
    wire_rates_by_link_[relay.name + "/egress"] = relay.egress;
    wire_rates_by_link_[relay.name + "/ingress"] = relay.ingress;
  }
  for (const SharedLink& link : history.cluster.declared_links)
    wire_rates_by_link_[link.name] = link.rate.value();
  IndexOperatorCommands();
}

void SurvivingCapacity::IndexOperatorCommands() {
  for (const std::vector<TimedBatch>& log : history_.shard_logs) {
    for (const auto& [time, batch] : log) {
      for (const pb::LogRecord& record : batch->records()) {
        if (!record.has_operator_command() || record.is_snapshot()) continue;
        const pb::OperatorRecord& command = record.operator_command();
        if (command.kind() == pb::OperatorRecord::CAP_LINK) {
          const Rate cap = command.is_enabled() ? ToWireRate(Rate(command.rate_bps())) : kNoCap;
          caps_.push_back({command.target(), time, cap});
        } else if (command.is_enabled()) {
          closures_.push_back({command.target(), time});
        } else {
          const auto closure = std::ranges::find_if(closures_, [&](const NodeFailure& entry) {
            return entry.node == command.target() && !entry.end;
          });
          if (closure != closures_.end()) closure->end = time;
        }
      }
    }
  }
  std::ranges::stable_sort(caps_, {}, &ShaperChange::time);
}

bool SurvivingCapacity::IsFailed(std::string_view node, Duration time) const {
  return Contains(history_.failures, node, time);
}

bool SurvivingCapacity::IsUsable(std::string_view node, Duration time) const {
  return !IsFailed(node, time) && !Contains(history_.controller_partitions, node, time) &&
         !Contains(closures_, node, time);
}

bool SurvivingCapacity::HasLeader(uint32_t shard, Duration time) const {
  const ClusterConfig& cluster = history_.cluster;
  const auto store_count = std::ranges::count_if(
      cluster.stores, [&](const StoreConfig& store) { return !IsFailed(store.name, time); });
  const auto delays_takeover = [&](const NodeFailure& partition) {
    const Duration end = std::min(partition.end.value_or(Duration::max()),
                                  partition.start + kPartitionedTakeoverBound);
    return cluster.IsControlPlaneNode(partition.node) && partition.start <= time && time < end;
  };
  return std::ranges::none_of(history_.controller_partitions, delays_takeover) &&
         2 * store_count > std::ssize(cluster.stores) &&
         std::ranges::any_of(cluster.controllers, [&](const ControllerConfig& controller) {
           return controller.shard == shard && !IsFailed(controller.name, time);
         });
}

Rate SurvivingCapacity::FindUsableRate(const std::string& link, Duration time) const {
  const Rate wire_rate = FindMinRate(history_.shaper_changes, link, wire_rates_by_link_.at(link),
                                     time - kLimitRecoveryTime, time);
  return ToGoodput(std::min(wire_rate, FindMinRate(caps_, link, kNoCap, time, time)))
      .ScaleBy(kReservableFraction);
}

auto SurvivingCapacity::SumFloors(Duration time) const -> FloorSums {
  FloorSums sums;
  for (const auto& [id, states] : audit_) {
    const auto next = std::ranges::upper_bound(states, time, {}, &AuditedState::time);
    if (next == states.begin() || next[-1].state == pb::STREAM_ENDED) continue;
    // A stream that has lost its reservation needs its floor again.
    Rate floor;
    for (auto state = next; state != states.begin() && floor == Rate();)
      floor = (--state)->max_floor;
    sums.by_region[next[-1].region] += floor;
    sums.by_title[next[-1].title] += floor;
    sums.max_floor = std::max(sums.max_floor, floor);
  }
  return sums;
}

// The region competes with every region that shares a relay or a shared link with it.
std::optional<std::string> SurvivingCapacity::FindRegionShortage(const RegionConfig& region,
                                                                 const FloorSums& floors,
                                                                 Duration time) const {
  if (!HasLeader(region.shard, time)) return "a shard without a leader";
  const auto sum_floors = [&](auto includes_region) {
    Rate sum;
    for (const auto& [name, floor] : floors.by_region)
      sum += includes_region(name) ? floor : Rate();
    return sum;
  };
  const auto serves_region = [&](std::string_view name) {
    return name == region.name || std::ranges::count(region.fallback_regions, name) > 0;
  };
  Rate capacity;
  for (const RelayConfig& relay : history_.cluster.relays) {
    if (!serves_region(relay.region) || !IsUsable(relay.name, time)) continue;
    const Rate rate = std::min(FindUsableRate(relay.name + "/egress", time),
                               FindUsableRate(relay.name + "/ingress", time));
    // No stream is divided between nodes, so each can be left with less than one floor.
    capacity += std::max(rate - floors.max_floor, Rate());
  }
  if (sum_floors(serves_region) > capacity) return "too few relays";
  for (const SharedLink& link : history_.cluster.declared_links) {
    const auto crosses_link = std::bind_front(&SharedLink::ContainsRegion, &link);
    if (crosses_link(region.name) &&
        sum_floors(crosses_link) + floors.max_floor > FindUsableRate(link.name, time)) {
      return "too little of " + link.name;
    }
  }
  return std::nullopt;
}

// By Hall's theorem, the floors fit unless some set of origins carries less than the titles that
// have no usable replica outside it.
void SurvivingCapacity::AddOriginShortages(const FloorSums& floors, Duration time,
                                           Shortage& shortage) const {
  const std::vector<OriginConfig>& origins = history_.cluster.origins;
  WL_CHECK(origins.size() <= kMaxOriginCount);
  std::map<const Title*, uint32_t> replica_masks;
  std::vector<Rate> rates(origins.size());
  for (const auto& [title, floor] : floors.by_title) replica_masks[title] = 0;
  for (size_t index = 0; index < origins.size(); ++index) {
    const std::string& name = origins[index].name;
    if (!IsUsable(name, time)) continue;
    const Rate rate =
        std::min(FindUsableRate(name + "/egress", time), FindUsableRate(name + "/disk", time));
    rates[index] = std::max(rate - floors.max_floor, Rate());
    for (auto& [title, mask] : replica_masks) {
      if (title == nullptr || std::ranges::count(history_.origins_by_title.at(title), name) > 0)
        mask |= 1U << index;
    }
  }
  for (uint32_t set = 0; set < 1U << origins.size(); ++set) {
    Rate excess;
    for (uint32_t rest = set; rest != 0; rest &= rest - 1) excess -= rates[std::countr_zero(rest)];
    for (const auto& [title, mask] : replica_masks)
      excess += (mask & ~set) == 0 ? floors.by_title.at(title) : Rate();
    for (const auto& [title, mask] : replica_masks) {
      if (excess > Rate() && (mask & ~set) == 0)
        shortage.causes_by_title[title] = "too few origins";
    }
  }
}

auto SurvivingCapacity::FindShortage(Duration time) const -> const Shortage& {
  const auto [entry, is_new] = shortages_.try_emplace(time);
  if (!is_new) return entry->second;
  const FloorSums floors = SumFloors(time);
  for (const RegionConfig& region : history_.cluster.regions) {
    if (auto cause = FindRegionShortage(region, floors, time))
      entry->second.causes_by_region[region.name] = std::move(*cause);
  }
  AddOriginShortages(floors, time, entry->second);
  return entry->second;
}

void SurvivingCapacity::AddShortageExcuses(std::span<const AuditedState> states, Interval stall,
                                           std::vector<Excuse>& excuses) const {
  const Duration start = std::max(stall.low - 2 * kReturnBound, Duration());
  for (Duration time = start / kShortageSampleInterval * kShortageSampleInterval; time < stall.high;
       time += kShortageSampleInterval) {
    const Shortage& shortage = FindShortage(time);
    const auto add_cause = [&](const auto& causes, const auto& key) {
      if (const auto cause = causes.find(key); cause != causes.end())
        excuses.push_back({{time - kShortageSampleInterval, time + kReturnBound}, cause->second});
    };
    add_cause(shortage.causes_by_region, states.front().region);
    add_cause(shortage.causes_by_title, states.front().title);
  }
}

// Each fault on the stream's path starts P5's bound anew.
void SurvivingCapacity::AddFaultExcuses(std::span<const AuditedState> states,
                                        std::vector<Excuse>& excuses) const {
  const auto add_if_on_path = [&](std::string_view node, Duration time, const std::string& cause) {
    const Interval interval{time, time + kFailoverBound};
    if (HasState(states, interval, [&](const AuditedState& state) {
          return node.empty() || state.relay == node || state.origin == node;
        })) {
      excuses.push_back({interval, cause});
    }
  };
  for (const NodeFailure& failure : history_.failures) {
    add_if_on_path(failure.node, failure.start, "the failure of " + failure.node);
  }
  for (const ShaperChange& change : history_.shaper_changes) {
    const double min_fraction = 1 - history_.cluster.admission.max_capacity_drop;
    if (change.wire_rate >= wire_rates_by_link_.at(change.link).ScaleBy(min_fraction)) continue;
    const size_t slash = change.link.find('/');
    add_if_on_path(slash == std::string::npos ? "" : change.link.substr(0, slash), change.time,
                   "the drop of " + change.link);
  }
}

// No failover is answered during a takeover. Nodes that fail together cause one takeover.
void SurvivingCapacity::ExtendByTakeovers(Excuse& excuse) const {
  Duration takeover_time = excuse.interval.low - kTakeoverBound;
  for (const NodeFailure& failure : history_.failures) {
    if (history_.cluster.IsControlPlaneNode(failure.node) && failure.start > takeover_time &&
        failure.start < excuse.interval.high) {
      takeover_time = failure.start;
      excuse.interval.high += kTakeoverBound;
    }
  }
}

std::optional<std::string> SurvivingCapacity::FindAvoidablePart(
    std::span<const AuditedState> states, Interval stall) const {
  // A player of segments retries on its own timeouts, for each relay that it tries.
  if (!states.empty() && states.front().is_segmented) return std::nullopt;
  std::vector<Excuse> excuses;
  AddFaultExcuses(states, excuses);
  if (!states.empty()) AddShortageExcuses(states, stall, excuses);
  for (Excuse& excuse : excuses) {
    excuse.interval.high += history_.failover_delay;
    ExtendByTakeovers(excuse);
  }
  std::ranges::sort(excuses, {}, [](const Excuse& excuse) { return excuse.interval.low; });
  Excuse last{{Duration::min(), Duration::min()}, "no fault"};
  for (const Excuse& excuse : excuses) {
    if (excuse.interval.low > std::max(stall.low, last.interval.high)) break;
    if (excuse.interval.high > last.interval.high) last = excuse;
  }
  if (last.interval.high >= stall.high) return std::nullopt;
  if (last.interval.high == Duration::min()) return "although no fault was on its path";
  return fmt::format("until {:.3f} s after the bound for {}",
                     ToSeconds(stall.high - last.interval.high), last.cause);
}

}  // namespace wavelength
