#include "checker/burst_account.h"

#include <algorithm>

#include "protocol/timing.h"

namespace wavelength {
namespace {

// The lowest of the samples from the last one before `begin_time` to the first one after
// `end_time`.
Rate FindMinRate(std::span<const Duration> times, std::span<const int64_t> rates,
                 Duration begin_time, Duration end_time) {
  const auto first =
      std::max<ptrdiff_t>(std::ranges::lower_bound(times, begin_time) - times.begin() - 1, 0);
  const auto last = std::ranges::upper_bound(times, end_time) - times.begin();
  if (last >= std::ssize(rates)) return {};
  return Rate(std::ranges::min(rates.subspan(first, last - first + 1)));
}

}  // namespace

void BurstAccount::SetCapacity(Duration time, Rate capacity) {
  if (capacity_changes_.empty() || capacity_changes_.back().capacity != capacity) {
    capacity_changes_.push_back({time, capacity});
  }
}

void BurstAccount::AddBurst(const Burst& burst) {
  bursts_.insert(std::ranges::upper_bound(bursts_, burst.planned_at, {}, &Burst::planned_at),
                 burst);
}

std::optional<BurstAccount::Excess> BurstAccount::FindExcess(
    std::span<const Duration> sample_times, std::span<const int64_t> reserved_rates) const {
  Bytes backlog;
  const Burst* previous = bursts_.data();
  for (const Burst& burst : bursts_) {
    const Duration previous_time = previous->planned_at;
    const Rate reserved_rate =
        std::min({previous->reserved_rate, burst.reserved_rate,
                  FindMinRate(sample_times, reserved_rates, previous_time, burst.planned_at)});
    // A planner can use a capacity before the log has it.
    const Rate idle_rate =
        std::max(FindMaxCapacity(previous_time, burst.logged_at) - reserved_rate, Rate());
    backlog = std::max(backlog - idle_rate * (burst.planned_at - previous_time), 0_B) + burst.size;
    previous = &burst;
    const Bytes max_backlog =
        FindMaxCapacity(burst.planned_at, burst.logged_at) * kMaxBurstBacklogTime;
    if (backlog > max_backlog) return Excess{burst, backlog, max_backlog};
  }
  return std::nullopt;
}

Rate BurstAccount::FindMaxCapacity(Duration begin_time, Duration end_time) const {
  Rate capacity;
  auto change = std::ranges::upper_bound(capacity_changes_, end_time, {}, &CapacityChange::time);
  while (change != capacity_changes_.begin()) {
    --change;
    capacity = std::max(capacity, change->capacity);
    if (change->time < begin_time) break;
  }
  return capacity;
}

}  // namespace wavelength
