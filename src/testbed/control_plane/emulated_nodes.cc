#include "testbed/control_plane/emulated_nodes.h"

#include <deque>
#include <unordered_map>

#include "capacity/link_rates.h"
#include "net/node_settings.h"
#include "node/driver/controller_link.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

constexpr size_t kNodesPerThread = 400;
constexpr size_t kMinThreadCount = 4;

class EmulatedNode {
 public:
  EmulatedNode(pb::NodeHello hello, const pb::NodeCapacity& capacity,
               const NodeCredentials& credentials, std::shared_ptr<EventLoop> loop)
      : link_(std::move(hello), credentials, std::move(loop)) {
    link_.SetCapacity(capacity);
  }

  void Connect(const ControllerConfig& controller) {
    link_.Connect(controller, [this](const CommandHandle& command) { ExecuteCommand(*command); });
  }

 private:
  struct ExpectedViewer {
    Instant arrival_time;
    uint64_t stream_id = 0;
  };

  // Commands arrive at least every 200 ms, so viewers need no timer.
  void ExecuteCommand(const pb::NodeCommand& command) {
    const Instant now = ReadClock();
    // A real viewer asks again if a takeover loses its commit. Here a report of generation 0 makes
    // the new leader repeat the commit.
    for (const pb::StreamPlan& plan : command.prepares()) generations_.emplace(plan.stream_id(), 0);
    for (const pb::StreamGeneration& commit : command.commits()) {
      generations_[commit.stream_id()] = commit.generation();
      expected_viewers_.push_back({now + kStartTolerance, commit.stream_id()});
    }
    for (const pb::StreamGeneration& release : command.releases()) {
      generations_.erase(release.stream_id());
    }
    for (; !expected_viewers_.empty() && expected_viewers_.front().arrival_time <= now;
         expected_viewers_.pop_front()) {
      AddReport(pb::REPORT_CONNECTED, expected_viewers_.front().stream_id);
    }
    if (command.query_all_streams()) {
      for (const auto& [id, generation] : generations_) AddReport(pb::REPORT_PROGRESS, id);
    }
    link_.SendReports(std::exchange(reports_, {}));
  }

  void AddReport(pb::ReportKind kind, uint64_t stream_id) {
    const auto stream = generations_.find(stream_id);
    if (stream == generations_.end()) return;
    pb::StreamReport& report = reports_.emplace_back();
    report.set_kind(kind);
    report.set_stream_id(stream_id);
    report.set_generation(stream->second);
    report.set_is_connected(true);
    report.set_is_clock_running(true);
  }

  std::unordered_map<uint64_t, uint64_t> generations_;  // By stream ID.
  std::deque<ExpectedViewer> expected_viewers_;
  std::vector<pb::StreamReport> reports_;
  ControllerLink link_;
};

class RunningNodes final : public EmulatedNodes {
 public:
  RunningNodes(const ClusterConfig& config, const NodeCredentials& credentials) {
    const size_t thread_count =
        std::max(kMinThreadCount, (config.origins.size() + config.relays.size()) / kNodesPerThread);
    const auto add_node = [&](const DataNodeConfig& node, pb::NodeHello hello, Rate ingress) {
      hello.set_name(node.name);
      hello.set_url(config.GetPublicUrl(node));
      if (loops_.size() < thread_count) loops_.push_back(std::make_shared<EventLoop>("nodes"));
      nodes_.emplace_back(std::move(hello), MakeConfiguredCapacity(node.egress, ingress),
                          credentials, loops_[nodes_.size() % loops_.size()]);
    };
    for (const OriginConfig& origin : config.origins) {
      pb::NodeHello hello;
      hello.set_role(pb::ROLE_ORIGIN);
      add_node(origin, hello, Rate());
      for (const auto& controller : config.controllers) nodes_.back().Connect(controller);
    }
    for (const RelayConfig& relay : config.relays) {
      pb::NodeHello hello;
      hello.set_region(relay.region);
      hello.set_buffer_bytes(relay.buffer_size.count());
      add_node(relay, hello, relay.ingress);
      const uint32_t shard = config.GetShardOfRegion(relay.region);
      for (const auto& controller : config.controllers) {
        if (controller.shard == shard) nodes_.back().Connect(controller);
      }
    }
  }

  ~RunningNodes() override {
    for (const auto& loop : loops_) loop->Stop();
  }

 private:
  std::deque<EmulatedNode> nodes_;
  std::vector<std::shared_ptr<EventLoop>> loops_;
};

}  // namespace

Result<std::unique_ptr<EmulatedNodes>> EmulatedNodes::Start(const ClusterConfig& config) {
  WL_ASSIGN_OR_RETURN(const NodeCredentials credentials, LoadNodeCredentials(config));
  return std::make_unique<RunningNodes>(config, credentials);
}

}  // namespace wavelength
