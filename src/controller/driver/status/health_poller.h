#pragma once

#include <mutex>
#include <vector>

#include "base/cluster_config.h"
#include "net/event_loop.h"
#include "net/http_client.h"

namespace wavelength {

enum class NodeHealth { kUp, kUnhealthy, kDown };

struct ControlNodeStatus {
  std::string name;
  std::optional<uint32_t> shard;  // Absent for a store.
  NodeHealth health = NodeHealth::kUp;
  std::string detail;  // Why it is unhealthy.
};

// Polls /healthz of every store and controller. Thread-safe; `client` must outlive it.
class HealthPoller {
 public:
  HealthPoller(const ClusterConfig& config, HttpClient& client);

  // A node is up until its first poll has failed. Controllers of a shard that keep naming different
  // leaders are unhealthy, since they follow different logs.
  std::vector<ControlNodeStatus> ListNodes() const;

 private:
  // The leader that a healthy controller has named at each poll from first_time to last_time.
  struct LeaderReport {
    std::string leader;
    Instant first_time;
    Instant last_time;
  };

  Task<> PollNode(size_t index, std::string url, bool is_controller);

  HttpClient& client_;
  mutable std::mutex mutex_;
  std::vector<ControlNodeStatus> nodes_;
  std::vector<LeaderReport> leader_reports_;  // Parallel to nodes_.
  EventLoop loop_{"health"};
};

}  // namespace wavelength
