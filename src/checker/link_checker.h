#pragma once

#include "checker/sampled_ledger.h"
#include "checker/share_checker.h"

namespace wavelength {

// Compares the reservations of all shards on one link with what its shaper really passes. The
// constructor's references must outlive it, and the times of the calls must not decrease.
class LinkChecker {
 public:
  LinkChecker(std::string name, Rate wire_rate, const History& history, HistoryReport& report);

  void ChangeShaper(const ShaperChange& change);
  // After a batch of `ledger` has changed `resource`.
  void UpdateShard(const SampledLedger& ledger, const SampledLedger::Resource& resource,
                   const SampledLedger::ResourceChange& change, Duration time);
  // The saved log of `ledger` ends at `time`. Its shard counts as 0 from then on, which is a lower
  // bound, so an excess of the other shards alone is still found.
  void RemoveShard(const SampledLedger& ledger, Duration time);
  void Finish(Duration time);

 private:
  void EndOvercommitment(Duration time);
  Duration ComputeExtension(Duration start, Duration end) const;
  Rate FindRecentMaxGoodput(Duration time) const;
  void SumShards(Duration time);
  // Reports an overbooking if the reservations exceed what the link has recently carried.
  void CheckIncrease(const SampledLedger::Resource& resource, pb::ChangeCause cause, Duration time);
  void EvaluateState(Duration time);
  void TimeMeasuredExcess(Duration time);
  void RecordSample();

  std::string name_;
  Rate initial_wire_rate_;
  const History& history_;
  HistoryReport& report_;
  ShareChecker share_checker_;
  std::map<const SampledLedger*, const SampledLedger::Resource*> shard_resources_;
  LinkRateSample state_;
  int64_t interval_peak_ = 0;  // Summed over the shards.
  std::optional<Duration> drop_time_;
  std::optional<Duration> overcommit_start_;
  std::optional<Duration> detection_time_;
  Rate measured_;  // The highest that a shard has logged.
  std::optional<Duration> measured_excess_start_;
  bool has_reported_increase_ = false;  // Since the reservations last fitted.
};

}  // namespace wavelength
