#include "controller/driver/status/health_poller.h"

#include "protocol/json_reader.h"

namespace wavelength {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kRecoveryPollInterval = 100ms;
constexpr Duration kPollTimeout = 2s;

}  // namespace

HealthPoller::HealthPoller(const ClusterConfig& config, HttpClient& client) : client_(client) {
  const auto add_node = [&](const NodeConfig& node, std::optional<uint32_t> shard) {
    const std::lock_guard lock(mutex_);
    nodes_.push_back({.name = node.name, .shard = shard});
    SpawnTask(loop_.executor(), PollNode(nodes_.size() - 1, config.GetInternalUrl(node)));
  };
  for (const ControllerConfig& node : config.controllers) add_node(node, node.shard);
  for (const StoreConfig& node : config.stores) add_node(node, std::nullopt);
}

std::vector<ControlNodeStatus> HealthPoller::ListNodes() const {
  const std::lock_guard lock(mutex_);
  return nodes_;
}

Task<> HealthPoller::PollNode(size_t index, std::string url) {
  const HttpRequest request{.target = "/healthz"};
  const HttpCallOptions options{.timeout = kPollTimeout};
  while (true) {
    const Result<HttpResponse> response = co_await client_.Send(url, request, options);
    NodeHealth health = response ? NodeHealth::kUp : NodeHealth::kDown;
    std::string detail;
    if (response && response->status != 200) {
      health = NodeHealth::kUnhealthy;
      detail = JsonReader(response->body).GetString("detail", response->body.size()).value_or("");
    }
    {
      const std::lock_guard lock(mutex_);
      nodes_[index].health = health;
      nodes_[index].detail = std::move(detail);
    }
    co_await SleepFor(health == NodeHealth::kUp ? kPollInterval : kRecoveryPollInterval);
  }
}

}  // namespace wavelength
