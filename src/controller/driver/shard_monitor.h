#pragma once

#include <deque>
#include <map>

#include "controller/driver/core_runner.h"
#include "net/metrics.h"

namespace wavelength {

// Amounts are in the unit of ResourceUsage.
struct ResourceSample {
  std::chrono::seconds unix_time{};  // A multiple of the sampling interval, on every shard.
  int64_t measured = 0;
  int64_t limit = 0;
  int64_t reserved = 0;
  int64_t used = 0;
};

// Samples the status of this controller's shard, so that observers cost the core a bounded amount
// of time. Thread-safe; `core` must outlive it.
class ShardMonitor {
 public:
  explicit ShardMonitor(CoreRunner& core);

  // Blocks. The status is taken after the call begins; concurrent callers share one.
  Result<std::shared_ptr<const ShardStatus>> GetStatus();

  // The last 10 minutes, oldest first.
  std::deque<ResourceSample> GetHistory(const std::string& resource) const;

  // Gauges of the status in Prometheus's text format. Blocks.
  std::string SerializeMetrics();

 private:
  Result<ShardStatus> CollectStatus();
  Task<> SampleResources();

  CoreRunner& core_;

  std::mutex status_mutex_;
  std::shared_ptr<const ShardStatus> status_;
  Instant status_time_;
  Duration status_cost_{};  // On the core thread.
  mutable std::mutex history_mutex_;
  std::map<std::string, std::deque<ResourceSample>> histories_;
  EventLoop loop_{"monitor"};
};

}  // namespace wavelength
