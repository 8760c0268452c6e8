#include "node/driver/data_node.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "base/unit_text.h"
#include "capacity/link_rates.h"
#include "capacity/paths/network_layout.h"
#include "net/node_settings.h"
#include "node/driver/read_protocol.h"

namespace wavelength {
namespace {

void ExportLinkCapacity(const pb::LinkCapacity& capacity, const std::string& link,
                        MetricRegistry& metrics) {
  const MetricRegistry::Labels labels{{"link", link}};
  metrics.GetGauge("node_link_limit_bps", "The most that may be reserved on the link", labels)
      .Set(static_cast<double>(capacity.limit_bps()));
  metrics.GetGauge("node_link_measured_bps", "The capacity seen within the last second", labels)
      .Set(static_cast<double>(capacity.measured_bps()));
}

}  // namespace

Result<std::unique_ptr<DataNode>> DataNode::Create(const ClusterConfig& cluster,
                                                   const DataNodeConfig& config,
                                                   DataNodeOptions options) {
  std::signal(SIGPIPE, SIG_IGN);  // sendfile(2) and splice(2) have no MSG_NOSIGNAL.
  WL_ASSIGN_OR_RETURN(const NodeCredentials credentials, LoadNodeCredentials(cluster, config.name));
  options.hello.set_name(config.name);
  options.hello.set_url(cluster.GetPublicUrl(config));
  options.hello.set_probe_address(config.FormatAddress(config.probe_port));
  options.hello.set_probes_paths(cluster.measure_capacity);
  AddConfiguredLinks(cluster, options.hello);
  std::unique_ptr<DataNode> node(new DataNode(cluster, config, options, credentials));

  const auto apply_capacity = [options, &node = *node](pb::NodeCapacity capacity) {
    ExportLinkCapacity(capacity.egress(), "egress", node.metrics_);
    if (capacity.has_ingress()) ExportLinkCapacity(capacity.ingress(), "ingress", node.metrics_);
    node.egress_limit_ = Rate(capacity.egress().limit_bps());
    capacity.set_used_buffer_bytes(options.get_used_buffer_size().count());
    capacity.set_redirected_player_count(options.count_redirected_players());
    node.link_.SetCapacity(capacity);
  };
  CapacityMonitorOptions monitor_options{
      .node_name = config.name,
      .region = options.hello.region(),
      .listen_address = MakeListenOptions(config, config.probe_port, credentials).address,
      .credentials = credentials,
      .egress = config.egress,
      .ingress = options.ingress,
      .egress_pacer = options.egress_pacer,
      .ingress_pacer = options.ingress_pacer,
      .delivery_meter = options.delivery_meter,
      .send_evidence = [&link = node->link_](pb::NodeMessage message) {
        link.SendToLeaders(std::move(message));
      }};
  monitor_options.credentials.get_key_path_suffix =
      std::bind_front(&DataNode::GetProbeKeyPathSuffix, node.get());
  monitor_options.hello = options.hello;
  monitor_options.batch_clock = options.batch_clock;
  monitor_options.may_probe = std::bind_front(&PeerAuthorizer::MayProbe, &node->peer_authorizer_);
  monitor_options.forwarding = {
      std::bind_front(&ControllerLink::GetUnreportedCapacity, &node->link_),
      std::bind_front(&ControllerLink::ForwardCapacity, &node->link_), options.handle_isolation};
  WL_ASSIGN_OR_RETURN(node->monitor_,
                      CapacityMonitor::Start(cluster, monitor_options, apply_capacity));
  return node;
}

DataNode::DataNode(const ClusterConfig& cluster, const DataNodeConfig& config,
                   const DataNodeOptions& options, const NodeCredentials& credentials)
    : name_(config.name),
      region_(options.hello.region()),
      data_directory_(config.data_directory),
      handle_leader_(options.handle_leader),
      http_options_(MakeHttpServerOptions(cluster, config, credentials)),
      credentials_(credentials),
      peer_authorizer_(credentials.cluster_secret,
                       FormatNodeKeyPath(options.shard.value_or(0), options.hello)),
      link_(options.hello, credentials) {
  http_options_.allows_cross_origin = true;
  http_options_.listen.is_preferred_peer = options.is_preferred_peer;
  http_options_.listen.should_pause_handshakes = options.should_pause_handshakes;
  if (options.hello.role() == pb::ROLE_RELAY)
    http_options_.listen.thread_count = ChooseViewerThreadCount();
  for (const ControllerConfig& controller : cluster.controllers) {
    if (!options.shard || controller.shard == options.shard) controllers_.push_back(controller);
  }
}

Status DataNode::Start(HttpRouter router, std::function<void(MetricRegistry&)> update_metrics,
                       ControllerLink::CommandHandler handle_command) {
  const auto serialize_metrics = [this, update_metrics] {
    update_metrics(metrics_);
    metrics_.GetGauge("node_cpu_load", "Utilization of the busiest worker or of all CPUs")
        .Set(load_meter_.MeasureLoad(ReadClock()));
    return metrics_.Serialize();
  };
  // Playing streams need no controller, so a node that answers is healthy.
  AddMonitoringRoutes(router, data_directory_, serialize_metrics, [] { return Status(); });
  http_options_.listen.handshake_listener =
      std::bind_front(&TrafficMeter::AddHandshake, &GetMeter(LinkDirection::kEgress));
  WL_ASSIGN_OR_RETURN(http_server_, StartHttpServer(http_options_, std::move(router)));
  for (const ControllerConfig& controller : controllers_) {
    link_.Connect(controller, [this, &controller, handle_command](const CommandHandle& command) {
      handle_leader_(controller, *command);
      peer_authorizer_.HandleCommand(*command);
      UpdateShardState(*command);
      monitor_->HandleCommand(*command);
      link_.SetCpuLoad(load_meter_.MeasureLoad(ReadClock()));
      handle_command(command);
    });
  }
  return {};
}

void DataNode::SetDiskCapacity(const pb::LinkCapacity& disk) {
  ExportLinkCapacity(disk, "disk", metrics_);
  const Rate limit(disk.limit_bps());
  if (const Rate former = disk_limit_.exchange(limit); former != limit && former != Rate())
    spdlog::warn("The disk limit changed from {} to {}", FormatRate(former), FormatRate(limit));
  link_.SetDiskCapacity(disk);
}

void DataNode::Stop() {
  {
    const std::lock_guard lock(http_server_mutex_);
    http_server_ = nullptr;
  }
  link_.Stop();
}

void DataNode::ResumeConnection(StreamSocket socket, std::string unsent_output) {
  const std::lock_guard lock(http_server_mutex_);
  if (http_server_) http_server_->ResumeConnection(std::move(socket), std::move(unsent_output));
}

Task<Result<StreamSocket>> DataNode::ConnectToOrigin(std::string origin) {
  const std::optional<pb::NodeHello> peer = FindPeer(origin);
  if (!peer) co_return MakeError(ErrorCode::kNotFound, "no controller has listed it");
  const std::string read_token = GetReadToken(origin);
  co_return co_await wavelength::ConnectToOrigin(peer->data_address(), credentials_, name_, region_,
                                                 read_token);
}

std::string DataNode::GetReadToken(const std::string& origin) {
  const std::lock_guard lock(mutex_);
  return read_tokens_by_origin_[origin];
}

// Several peers have one address if a machine has taken another name, or a relay another shard.
// Only one token is then valid, so the attempts take each in turn.
std::string DataNode::GetProbeKeyPathSuffix(const std::string& probe_address) {
  const std::lock_guard lock(mutex_);
  std::set<std::string> tokens;
  for (const auto& [index, shard] : shards_) {
    for (const pb::NodeHello& peer : shard.peer_list.peers()) {
      if (peer.probe_address() == probe_address && shard.probe_tokens_by_peer.contains(peer.name()))
        tokens.insert(shard.probe_tokens_by_peer.at(peer.name()));
    }
  }
  if (tokens.empty()) return {};
  const size_t index = probe_counts_by_address_[probe_address]++ % tokens.size();
  return "/" + *std::next(tokens.begin(), static_cast<ptrdiff_t>(index));
}

std::optional<pb::NodeHello> DataNode::FindPeer(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto peer = peers_.find(name);
  if (peer == peers_.end()) return std::nullopt;
  return peer->second;
}

void DataNode::UpdateShardState(const pb::NodeCommand& command) {
  const std::lock_guard lock(mutex_);
  ShardState& state = shards_[command.shard()];
  state.egress_demand = Rate(command.egress_demand_bps());
  ShardState total;
  for (const auto& [index, shard] : shards_) {
    // Each shard extrapolates its demand from its share to the whole link.
    total.egress_demand = std::max(total.egress_demand, shard.egress_demand);
  }
  egress_demand_ = total.egress_demand;
  monitor_->SetMaxOriginPadding(Rate(command.max_origin_padding_bps()));

  for (const auto& [origin, token] : command.read_tokens_by_origin())
    read_tokens_by_origin_[origin] = token;
  if (!command.probe_tokens_by_peer().empty())
    state.probe_tokens_by_peer = command.probe_tokens_by_peer();
  if (!command.has_peer_list()) return;
  state.peer_list = command.peer_list();
  peers_.clear();
  for (const auto& [index, shard] : shards_) {
    for (const pb::NodeHello& peer : shard.peer_list.peers()) {
      if (peers_.emplace(peer.name(), peer).second) *total.peer_list.add_peers() = peer;
    }
  }
  monitor_->SetPeers(total.peer_list);
}

void SetCounter(MetricRegistry& metrics, const std::string& name, const std::string& help,
                int64_t total) {
  prometheus::Counter& counter = metrics.GetCounter(name, help);
  counter.Increment(static_cast<double>(total) - counter.Value());
}

}  // namespace wavelength
