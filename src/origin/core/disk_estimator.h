#pragma once

#include <optional>
#include <vector>

#include "base/units.h"
#include "protocol/node.pb.h"

namespace wavelength {

// The capacity of an origin's disk; see docs/disks.md.
//
// Only a disk with a full queue shows its rate, because one with several devices serves a single
// read no faster than one of them. So the rate at any other depth can only start a test, which
// fills the queue. Pure and single-threaded.
class DiskEstimator {
 public:
  // `max_rate` is the goodput of the origin's egress. A faster disk counts as having that rate.
  explicit DiskEstimator(Rate max_rate) : max_rate_(max_rate), rate_(max_rate) {}

  // The rate while the queue was full. `is_disturbed`: a lack of CPU time may have changed it.
  void AddSaturatedSample(Rate rate, bool is_disturbed, Instant now);
  // The rate while any read was in progress, which is a lower bound of the disk's.
  void AddBusySample(Rate rate, Instant now);
  // A probe has found nothing to read outside the page cache.
  void HandleCachedProbe(Instant now);
  // The process was stopped until `now`, so the missing samples are not the disk's fault.
  void HandleLateWakeup(Instant now);
  // Serving `size` to a relay has read `read_size` from the disk.
  void AddServedBytes(Bytes size, Bytes read_size, bool is_backlogged);

  // Whether the queue must be kept full.
  bool is_testing() const { return test_start_time_.has_value(); }
  Rate rate() const { return rate_; }
  Rate max_rate() const { return max_rate_; }
  // In bytes served, so with the part that the page cache supplies.
  pb::LinkCapacity GetCapacity(Instant now) const;

 private:
  void AddLowSample(Rate rate, Instant now);
  void AddHighSample(Rate rate, Instant now);
  void SetRate(Rate rate, Instant now);
  void EndTest(Instant now);
  bool IsConfirmed(Instant now) const;
  Rate ConvertToServedRate(Rate disk_rate) const;

  const Rate max_rate_;
  Rate rate_;
  Rate nominal_rate_;  // The highest rate_ that a test has confirmed, or 0.
  std::optional<Instant> confirmation_time_;
  Instant sample_time_{};

  std::optional<Instant> test_start_time_;
  bool is_test_scheduled_ = false;  // No deviation of a busy sample has started the running test.
  Instant scheduled_test_time_{};
  Instant false_alarm_time_{};  // When the last unscheduled test confirmed rate_.
  Duration test_backoff_{};     // From false_alarm_time_ to the next unscheduled test.

  std::vector<Rate> low_rates_;             // Of consecutive samples below rate_.
  std::optional<Instant> first_high_time_;  // Of consecutive samples above rate_.
  Rate min_high_rate_;

  double mean_miss_ratio_ = 1;  // Bytes read from the disk for each byte served.
  double miss_ratio_ = 1;       // The value of mean_miss_ratio_ that the capacity uses.
};

}  // namespace wavelength
