#pragma once

#include <deque>
#include <map>
#include <string>

#include "checker/history.h"
#include "checker/report.h"

namespace wavelength {

// Checks that the shards' shares of one link sum to at most the link.
//
// Each leader dates its batches by its own clock, so a credit can seem to precede its debit by the
// offset between two hosts. A share therefore counts with its least value within that offset,
// which is 0 on one machine and in the simulation. The times of the calls must not decrease.
class ShareChecker {
 public:
  // `report` must outlive the checker.
  ShareChecker(std::string link_name, const History& history, HistoryReport& report);

  // `shard` only identifies the log.
  void SetShare(const void* shard, int64_t share_ppm, Duration time);
  void Finish() { CheckSum(Duration::max()); }

 private:
  struct TimedShare {
    Duration start_time;
    int64_t share_ppm = 0;
  };

  void CheckSum(Duration time);

  std::string link_name_;
  Duration max_clock_offset_;
  HistoryReport& report_;
  std::map<const void*, std::deque<TimedShare>> shares_;  // The oldest first.
  Duration change_time_{};                                // Of the newest share.
};

}  // namespace wavelength
