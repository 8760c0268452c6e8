#pragma once

#include <map>
#include <optional>
#include <vector>

#include "capacity/media/capacity_estimator.h"
#include "capacity/media/delayed_total.h"
#include "capacity/media/lasting_delay.h"
#include "capacity/media/loss_signal.h"
#include "node/core/batch_clock.h"
#include "node/core/capacity/path_reporter.h"
#include "node/core/link_pacer.h"

namespace wavelength {

// What a node's media threads share with its CapacityCore, which sets all of them.
struct NodePacing {
  LinkPacer* egress = nullptr;
  LinkPacer* ingress = nullptr;       // Null for an origin.
  BatchClock* batch_clock = nullptr;  // Null for an origin.
};

// The fields of a pb::NodeCommand that concern the measurement.
struct CapacityCommand {
  CapacityCommand(const pb::NodeCommand& command, Instant arrival_time);

  uint32_t shard = 0;
  uint64_t epoch = 0;
  Instant ledger_origin;  // When the ledger time was 0, had the command taken no time.
  Rate egress_demand;
  Rate ingress_demand;
  Duration cycle_offset{};
  Duration batch_spread{};
  std::optional<pb::PathOffer> path_offer;
};

// Measures the links of a relay or an origin with its media, and paces them. Pure and
// single-threaded.
class CapacityCore {
 public:
  // `hello` has the configured rates. The pointers of `pacing` and `effects` must outlive the core.
  CapacityCore(const pb::NodeHello& hello, double byte_scale, NodePacing pacing,
               CapacityEffects& effects);

  // The union of the shards' peer lists.
  void SetPeers(const pb::PeerList& peers) { timestamps_.SetPeers(peers); }
  void HandleCommand(const CapacityCommand& command, Instant now);
  TimestampMessage MakeReply(TimestampMessage request, Instant arrival_time, Instant now) const;
  void HandleReply(const TimestampMessage& reply, Instant arrival_time);

  // Call after each command, and at the returned time.
  Instant Flush(Instant now);

  const pb::NodeCapacity& capacity() const { return capacity_; }

 private:
  struct Link {
    LinkDirection direction;
    LinkPacer& pacer;
    CapacityEstimator estimator;
    std::optional<LinkReading> reading;
    Bytes slot_consumed_size;  // The pacer's total at that reading.
    Rate media_rate;           // The mean of about the last second.
    std::optional<Duration> slot_delay;
    int slot_timestamp_count = 0;
    Duration last_delay{};
    // It had one in its last timestamp, or has just been handed a batch or an offer.
    bool may_have_queue = false;
    LastingDelay lasting_delay;
    LossSignal loss_signal;
    DelayedTotal delayed_padding;
    Bytes padding_total;  // The last value of delayed_padding.
    PaddingAccount account;
    Instant offer_start_time = Instant::min();
    Bytes counted_size;  // The pacer's total that `account` has.
  };

  struct Shard {
    CapacityCommand command;
    Instant command_time;
    QueueDelayFilter delay_filter;  // Of the commands of its epoch.
  };

  bool IsTimestampDue(Instant now) const;
  void EndSlot(Instant now);
  void MeasureStarvation(Instant now);
  void ReadSlot(Link& link);
  Instant SendPadding(Link& link, Instant now);
  void SendMinPadding(Link& link, Instant now);
  void ReportCapacity();
  bool LacksTimestamps() const;

  CapacityEffects& effects_;
  BatchClock* const batch_clock_;
  std::vector<Link> links_;  // The egress is first.
  TimestampExchange timestamps_;
  std::optional<PathReporter> path_reporter_;  // Of an origin.
  std::map<uint32_t, Shard> shards_;
  LedgerOrigins ledger_origins_;
  Instant cycle_origin_;
  int64_t cycle_ = -1;
  Instant slot_end_time_ = Instant::min();
  Instant flush_time_ = Instant::max();  // The last result of Flush.
  Duration withheld_time_{};             // In the current slot.
  Duration total_withheld_time_{};
  StarvationMeter lateness_meter_;
  StarvationMeter steal_meter_;
  Instant steal_reading_time_ = Instant::min();
  Instant origin_reply_time_ = Instant::min();
  Instant timestamp_time_;  // When the last one was sent.
  // Since the last reply to a timestamp, the cycles in which other nodes were reachable by TCP.
  int unanswered_cycle_count_ = 0;
  pb::NodeCapacity capacity_;
};

}  // namespace wavelength
