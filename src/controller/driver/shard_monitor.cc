#include "controller/driver/shard_monitor.h"

#include "controller/driver/status_format.h"

namespace wavelength {
namespace {

constexpr int kIntervalPerCost = 20;  // Observers get 5% of the core thread.
// Describing 1,000 nodes takes up to 100 ms, so the core does it in steps between its decisions.
constexpr size_t kNodesPerStep = 16;
constexpr int kPausePerStepCost = 3;
constexpr Duration kMaxStatusInterval = 1s;
constexpr std::chrono::seconds kSampleInterval = 2s;
constexpr size_t kMaxSampleCount = 10min / kSampleInterval;

}  // namespace

ShardMonitor::ShardMonitor(CoreRunner& core) : core_(core) {
  SpawnTask(loop_.executor(), SampleResources());
}

Result<std::shared_ptr<const ShardStatus>> ShardMonitor::GetStatus() {
  const Instant call_time = ReadClock();
  const std::lock_guard lock(status_mutex_);
  if (status_time_ > call_time) return status_;
  std::this_thread::sleep_until(status_time_ +
                                std::min(status_cost_ * kIntervalPerCost, kMaxStatusInterval));
  const Instant start_time = ReadClock();
  WL_ASSIGN_OR_RETURN(ShardStatus status, CollectStatus());
  status_ = std::make_shared<ShardStatus>(std::move(status));
  status_time_ = start_time;
  return status_;
}

Result<ShardStatus> ShardMonitor::CollectStatus() {
  std::vector<NodeStatus> nodes;
  ShardStatus status;
  Duration step_cost{};
  status_cost_ = {};
  do {
    std::this_thread::sleep_for(step_cost * kPausePerStepCost);
    WL_RETURN_IF_ERROR(core_.InspectCore([&](ControllerCore& core) {
      const Instant now = ReadClock();
      status = core.GetStatus(now, nodes.size(), kNodesPerStep);
      step_cost = ReadClock() - now;
    }));
    status_cost_ += step_cost;
    std::ranges::move(status.nodes, std::back_inserter(nodes));
  } while (status.nodes.size() == kNodesPerStep);
  status.nodes = std::move(nodes);
  return status;
}

std::deque<ResourceSample> ShardMonitor::GetHistory(const std::string& resource) const {
  const std::lock_guard lock(history_mutex_);
  const auto history = histories_.find(resource);
  return history == histories_.end() ? std::deque<ResourceSample>() : history->second;
}

std::string ShardMonitor::SerializeMetrics() {
  const auto status = GetStatus();
  return status ? FormatStatusMetrics(**status) : "";
}

Task<> ShardMonitor::SampleResources() {
  while (true) {
    co_await SleepFor(kSampleInterval - ReadUnixTime() % kSampleInterval);
    const auto time = (ReadUnixTime() + kSampleInterval / 2) / kSampleInterval * kSampleInterval;
    const auto status = GetStatus();
    if (!status) continue;
    const std::lock_guard lock(history_mutex_);
    for (const NodeStatus& node : (*status)->nodes) {
      for (const ResourceStatus& resource : node.resources) {
        std::deque<ResourceSample>& history = histories_[resource.name];
        history.push_back(
            {time, resource.measured, resource.limit, resource.usage.reserved, resource.used});
        if (history.size() > kMaxSampleCount) history.pop_front();
      }
    }
  }
}

}  // namespace wavelength
