#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "base/cluster_config.h"
#include "controller/driver/store_fence.h"
#include "net/event_loop.h"
#include "net/http_client.h"
#include "net/http_router.h"
#include "protocol/log.pb.h"

namespace wavelength {

// Tracks the leader of every shard, from this controller's log and by polling the others. Its
// answers are hints: only the log fences a former leader. Thread-safe. `self` is an element of
// config.controllers, and the arguments must outlive the directory. The polls and their replies
// carry the notices of `fence`.
class LeaderDirectory {
 public:
  LeaderDirectory(const ClusterConfig& config, const ControllerConfig& self, HttpClient& client,
                  const StoreFence& fence);

  void HandleBatch(const pb::LogBatch& batch);

  // The author of the newest batch that a reachable controller of `shard` knows; may be null.
  const ControllerConfig* FindLeader(uint32_t shard) const { return leaders_[shard]; }
  bool IsReachable(const ControllerConfig& controller) const;
  // The reachable controllers of `shard`, the leader first.
  std::vector<const ControllerConfig*> ListReachableControllers(uint32_t shard) const;

  // Fails unless this controller has recently read or written a batch.
  Status CheckLogProgress() const;

  // Also succeeds if the log has stopped for all controllers of the shard, so that this one has
  // missed no more than its last second.
  Status CheckLogIsCurrent() const;

  // Adds the route that the other controllers poll, and the list of controllers for clients.
  void AddRoutes(HttpRouter& router) const;

 private:
  // The newest batch that one controller knows.
  struct Report {
    std::string leader;
    uint64_t sequence = 0;
    Instant time;
  };

  Task<> PollController(size_t index);
  void StoreReport(size_t index, Report report);
  // Requires mutex_.
  bool HasFreshReport(size_t index) const;

  const ClusterConfig& config_;
  const size_t self_index_;
  HttpClient& client_;
  const StoreFence& fence_;
  std::vector<std::atomic<const ControllerConfig*>> leaders_;  // By shard.
  mutable std::mutex mutex_;
  std::vector<Report> reports_;  // Parallel to config_.controllers.
  EventLoop loop_{"leaders"};
};

}  // namespace wavelength
