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

  // A node is up until its first poll has failed.
  std::vector<ControlNodeStatus> ListNodes() const;

 private:
  Task<> PollNode(size_t index, std::string url);

  HttpClient& client_;
  mutable std::mutex mutex_;
  std::vector<ControlNodeStatus> nodes_;
  EventLoop loop_{"health"};
};

}  // namespace wavelength
