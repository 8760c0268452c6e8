#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/cluster_config.h"
#include "net/http_server.h"
#include "net/metrics.h"
#include "node/core/link_pacer.h"
#include "node/driver/capacity_monitor.h"
#include "node/driver/controller_link.h"
#include "node/driver/cpu_load_meter.h"
#include "node/driver/peer_authorizer.h"

namespace wavelength {

struct DataNodeOptions {
  pb::NodeHello hello;            // The fields that depend on the role.
  std::optional<uint32_t> shard;  // Absent: the node serves every shard.
  Rate ingress;                   // The configured wire rate; 0 for an origin.
  // These follow the measured capacity, and must outlive the node.
  LinkPacer* egress_pacer = nullptr;
  LinkPacer* ingress_pacer = nullptr;       // Null for an origin.
  DeliveryMeter* delivery_meter = nullptr;  // Null for an origin. It must outlive the node.
  BatchClock* batch_clock = nullptr;        // Likewise.
  // The node is overcommitted, and its leader hears of it only through peers. Must be thread-safe.
  std::function<void()> handle_isolation = [] {};
  std::function<Bytes()> get_used_buffer_size = [] { return 0_B; };      // Must be thread-safe.
  std::function<int64_t()> count_redirected_players = [] { return 0; };  // Likewise.
  // Called on the link's thread with each accepted command and its sender.
  std::function<void(const ControllerConfig&, const pb::NodeCommand&)> handle_leader = [](auto&,
                                                                                          auto&) {};
  // As in ListenOptions, for the HTTP listener.
  std::function<bool(std::string_view peer_ip)> is_preferred_peer = [](auto) { return false; };
  std::function<bool()> should_pause_handshakes = [] { return false; };
};

// What a relay and an origin have in common: controller connections, capacity measurement and the
// HTTP listener with /healthz and /metrics. Thread-safe, except for Start and Stop.
class DataNode {
 public:
  static Result<std::unique_ptr<DataNode>> Create(const ClusterConfig& cluster,
                                                  const DataNodeConfig& config,
                                                  DataNodeOptions options);
  ~DataNode() { Stop(); }

  // Listens and connects. `update_metrics` runs before each response to /metrics.
  Status Start(HttpRouter router, std::function<void(MetricRegistry&)> update_metrics,
               ControllerLink::CommandHandler handle_command);
  // Afterwards, no argument of Start is used.
  void Stop();

  const std::string& name() const { return name_; }
  const std::vector<ControllerConfig>& controllers() const { return controllers_; }
  const NodeCredentials& credentials() const { return credentials_; }
  const PeerAuthorizer& peer_authorizer() const { return peer_authorizer_; }
  ControllerLink& link() { return link_; }
  // Every worker thread must add itself.
  CpuLoadMeter& load_meter() { return load_meter_; }
  Rate GetUnreservedEgress() const { return egress_limit_.load() - egress_demand_.load(); }
  void SetDiskCapacity(const pb::LinkCapacity& disk);
  TrafficMeter& GetMeter(LinkDirection direction) { return monitor_->GetMeter(direction); }

  // As in TcpServer, for the HTTP listener. After Stop, it closes the connection.
  void ResumeConnection(StreamSocket socket, std::string unsent_output);

  // Fails unless a controller has listed `origin` as a peer.
  Task<Result<StreamSocket>> ConnectToOrigin(std::string origin);

 private:
  // From the newest commands of one shard.
  struct ShardState {
    Rate egress_demand;
    pb::PeerList peer_list;
    google::protobuf::Map<std::string, std::string> probe_tokens_by_peer;
  };

  DataNode(const ClusterConfig& cluster, const DataNodeConfig& config,
           const DataNodeOptions& options, const NodeCredentials& credentials);

  std::optional<pb::NodeHello> FindPeer(const std::string& name) const;
  std::string GetReadToken(const std::string& origin);
  std::string GetProbeKeyPathSuffix(const std::string& probe_address);
  void UpdateShardState(const pb::NodeCommand& command);

  const std::string name_;
  const std::string region_;
  const std::filesystem::path data_directory_;
  const decltype(DataNodeOptions::handle_leader) handle_leader_;
  HttpServerOptions http_options_;
  const NodeCredentials credentials_;
  PeerAuthorizer peer_authorizer_;
  std::vector<ControllerConfig> controllers_;
  MetricRegistry metrics_;
  CpuLoadMeter load_meter_;
  std::atomic<Rate> egress_limit_;
  std::atomic<Rate> egress_demand_;
  std::atomic<Rate> disk_limit_;
  mutable std::mutex mutex_;  // Guards the next four members.
  std::map<uint32_t, ShardState> shards_;
  std::map<std::string, pb::NodeHello> peers_;
  std::map<std::string, std::string> read_tokens_by_origin_;
  std::map<std::string, size_t> probe_counts_by_address_;  // Of the attempts to connect.
  ControllerLink link_;
  std::unique_ptr<CapacityMonitor> monitor_;
  std::mutex http_server_mutex_;
  std::unique_ptr<TcpServer> http_server_;
};

// Raises a counter to `total`. Only one thread at a time may update a counter this way.
void SetCounter(MetricRegistry& metrics, const std::string& name, const std::string& help,
                int64_t total);

}  // namespace wavelength
