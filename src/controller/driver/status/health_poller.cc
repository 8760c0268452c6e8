#include "controller/driver/status/health_poller.h"

#include "protocol/json_reader.h"

namespace wavelength {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kRecoveryPollInterval = 100ms;
constexpr Duration kPollTimeout = 2s;
// A former leader that cannot read the log becomes unhealthy well within this time.
constexpr Duration kMaxLeaderDisagreement = 5s;

}  // namespace

HealthPoller::HealthPoller(const ClusterConfig& config, HttpClient& client) : client_(client) {
  const auto add_node = [&](const NodeConfig& node, std::optional<uint32_t> shard) {
    const std::lock_guard lock(mutex_);
    nodes_.push_back({.name = node.name, .shard = shard});
    leader_reports_.emplace_back();
    SpawnTask(loop_.executor(),
              PollNode(nodes_.size() - 1, config.GetInternalUrl(node), shard.has_value()));
  };
  for (const ControllerConfig& node : config.controllers) add_node(node, node.shard);
  for (const StoreConfig& node : config.stores) add_node(node, std::nullopt);
}

std::vector<ControlNodeStatus> HealthPoller::ListNodes() const {
  const std::lock_guard lock(mutex_);
  std::vector<ControlNodeStatus> nodes = nodes_;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const LeaderReport& report = leader_reports_[index];
    for (size_t other_index = 0; other_index < nodes.size(); ++other_index) {
      const LeaderReport& other = leader_reports_[other_index];
      const Duration overlap = std::min(report.last_time, other.last_time) -
                               std::max(report.first_time, other.first_time);
      if (nodes[index].shard != nodes[other_index].shard || report.leader.empty() ||
          other.leader.empty() || report.leader == other.leader ||
          overlap <= kMaxLeaderDisagreement) {
        continue;
      }
      nodes[index].health = NodeHealth::kUnhealthy;
      nodes[index].detail = fmt::format(
          "it follows another log than {}; stop the one that uses a store from before a restore",
          nodes[other_index].name);
    }
  }
  return nodes;
}

Task<> HealthPoller::PollNode(size_t index, std::string url, bool is_controller) {
  const HttpRequest request{.target = "/healthz"};
  const HttpRequest leader_request{.target = "/v1/leader"};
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
      if (health != NodeHealth::kUp) leader_reports_[index] = {};
    }
    if (is_controller && health == NodeHealth::kUp) {
      const Result<HttpResponse> reply = co_await client_.Send(url, leader_request, options);
      const std::string leader =
          reply ? JsonReader(reply->body).GetString("leader").value_or("") : "";
      const std::lock_guard lock(mutex_);
      LeaderReport& report = leader_reports_[index];
      report.last_time = ReadClock();
      if (std::exchange(report.leader, leader) != leader) report.first_time = report.last_time;
    }
    co_await SleepFor(health == NodeHealth::kUp ? kPollInterval : kRecoveryPollInterval);
  }
}

}  // namespace wavelength
