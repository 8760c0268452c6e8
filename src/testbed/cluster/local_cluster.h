#pragma once

#include <deque>
#include <filesystem>
#include <memory>
#include <set>

#include "base/cluster_config.h"
#include "net/cluster_client.h"
#include "testbed/cluster/cluster_setup.h"
#include "testbed/cluster/node_process.h"
#include "testbed/network/host_ports.h"
#include "testbed/network/shaped_network.h"

namespace wavelength {

struct LocalClusterOptions {
  // As DescribeScenarioCluster returns it. The launcher sets addresses, directories and secrets.
  ClusterConfig config;
  // Absolute. Gets cluster.toml, the secrets and the nodes' data. An earlier run's data is kept.
  std::filesystem::path state_directory;
  std::filesystem::path log_directory;
  // If null, the nodes listen on the host's loopback interface.
  std::unique_ptr<ShapedNetwork> network;
  // With `network`: makes each node's public URL a forwarded loopback port of the host.
  bool forwards_http_ports = false;
  // Each node then runs from a host directory, as in a deployment.
  bool uses_tls = false;
  std::set<std::string> adjustable_clock_nodes;
  // Without `network`: one process, "emulator", replaces all relays and origins.
  bool emulates_data_nodes = false;
};

// A cluster whose nodes are child processes. Destruction kills them, and so does the death of this
// process. Not thread-safe.
class LocalCluster {
 public:
  // Starts the nodes, but does not wait for them. With a network, it moves the calling thread to
  // the router's namespace, from which the nodes' internal URLs are reachable.
  static Result<std::unique_ptr<LocalCluster>> Start(LocalClusterOptions options);

  explicit LocalCluster(LocalClusterOptions options) : options_(std::move(options)) {}
  ~LocalCluster();

  const ClusterConfig& config() const { return options_.config; }
  const std::string& operator_token() const { return operator_token_; }
  // Verifies the nodes' certificates. Null without TLS.
  const std::shared_ptr<const TlsContext>& tls() const { return tls_; }
  std::filesystem::path GetCaFile() const {
    return options_.state_directory / config().tls->ca_file;
  }
  ShapedNetwork* network() const { return options_.network.get(); }
  // In the order of ClusterConfig::ListNodes.
  std::deque<NodeProcess>& nodes() { return nodes_; }
  // A port for the launcher's own listener, which the host reaches on its loopback interface.
  uint16_t launcher_port() const { return launcher_port_; }

  bool IsEmulated(std::string_view role) const {
    return options_.emulates_data_nodes && (role == "relay" || role == "origin");
  }
  // The node must exist.
  NodeProcess& GetNode(std::string_view name);
  // The internal URLs of the shard's controllers, and the operator token.
  ClusterAccess GetShardAccess(uint32_t shard) const;
  // Returns the first error of NodeProcess::CheckUnexpectedExit.
  Status CheckUnexpectedExits();

 private:
  Status PrepareStateDirectory();
  Status AssignAddresses();
  Status AssignNodeAddresses(const NodeSlot& slot, std::vector<uint16_t> preferred_ports);
  Status WriteConfiguration();
  Status StartNodes();

  LocalClusterOptions options_;
  HostPorts host_ports_;
  uint16_t launcher_port_ = 0;
  std::string operator_token_;
  std::shared_ptr<const TlsContext> tls_;
  std::deque<NodeProcess> nodes_;
};

}  // namespace wavelength
