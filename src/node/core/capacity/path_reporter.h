#pragma once

#include <map>
#include <optional>
#include <string>

#include "node/core/capacity/capacity_effects.h"
#include "node/core/capacity/padding_account.h"

namespace wavelength {

// By shard: when its ledger time was 0, at the latest.
using LedgerOrigins = std::map<uint32_t, Instant>;

// An origin's part in the measurement of shared links: reports what its path to each region does in
// each slot, and pads those paths as the leaders order.
class PathReporter {
 public:
  // `effects` must outlive the reporter.
  explicit PathReporter(CapacityEffects& effects) : effects_(effects) {}

  void HandleOffer(uint32_t shard, const pb::PathOffer& offer, Instant now);
  // `delay` is that of a timestamp to a relay of `region`, which has sent `reply`.
  void AddQueueDelay(const std::string& region, Duration delay, const TimestampMessage& reply);
  void SetStolenCpuPercent(uint32_t percent) { stolen_cpu_percent_ = percent; }
  // Call with the first reading in each slot. Slots begin at `cycle_origin`.
  void HandleReading(const LinkReading& reading, Instant cycle_origin,
                     const LedgerOrigins& ledger_origins, Duration egress_delay);
  // Returns when to call again. `send_padding` takes a region and a size.
  Instant SendPadding(Instant now,
                      const std::function<void(const std::string&, Bytes)>& send_padding);

 private:
  struct Path {
    DeliveredTotals totals;           // Of the last reading.
    DeliveredTotals reported_totals;  // At the end of the last reported slot.
    std::optional<Duration> slot_delay;
    bool is_congested = false;        // According to the last timestamp.
    uint32_t stolen_cpu_percent = 0;  // Of its relay.
    PaddingAccount account;
  };

  struct Offer {
    pb::PathOffer order;
    Instant end_time;
  };

  Rate GetOfferedRate(const std::string& region, Instant now) const;
  void AppendSlot(const LinkReading& reading, double fraction, Duration egress_delay);

  CapacityEffects& effects_;
  std::map<std::string, Path> paths_;  // By region.
  std::map<uint32_t, Offer> offers_;   // By shard.
  Instant reading_time_;
  uint32_t stolen_cpu_percent_ = 0;
  Instant reported_time_;  // That of Path::reported_totals.
  int64_t next_slot_ = 0;
  pb::PathReport report_;
};

}  // namespace wavelength
