#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/units.h"
#include "protocol/stream_id.h"

namespace wavelength {

// The start bursts that one shard has reserved on one link. All times are ledger times.
class BurstAccount {
 public:
  struct Burst {
    StreamId stream_id = 0;
    Duration planned_at{};
    Duration logged_at{};
    Bytes size;
    Rate reserved_rate;  // Of the link's other streams, at logged_at.
  };
  struct Excess {
    Burst burst;
    Bytes backlog;  // Including the burst.
    Bytes max_backlog;
  };

  // Call these two in the order of the log.
  void SetCapacity(Duration time, Rate capacity);
  void AddBurst(const Burst& burst);

  // The first burst that exceeds the bound of pb::Reservation, if the link's reservations were
  // `reserved_rates`, in bits per second, at the ascending `sample_times`.
  std::optional<Excess> FindExcess(std::span<const Duration> sample_times,
                                   std::span<const int64_t> reserved_rates) const;

 private:
  struct CapacityChange {
    Duration time{};
    Rate capacity;
  };

  Rate FindMaxCapacity(Duration begin_time, Duration end_time) const;

  std::vector<CapacityChange> capacity_changes_;
  std::vector<Burst> bursts_;  // By planned_at.
};

}  // namespace wavelength
