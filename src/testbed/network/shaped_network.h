#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/cluster_config.h"
#include "scenario/fault.h"
#include "testbed/network/network_namespace.h"

namespace wavelength {

// A private star network. Each node has a namespace, which a veth link joins to a router's
// namespace. Origin egress, relay ingress and relay egress are shaped to their configured rates.
// Sockets in the router's namespace count as viewers. Not thread-safe.
class ShapedNetwork {
 public:
  // Needs AcquireNetworkPrivileges.
  static Result<std::unique_ptr<ShapedNetwork>> Create(const ClusterConfig& cluster);

  explicit ShapedNetwork(NetworkNamespace router) : router_(std::move(router)) {}

  const NetworkNamespace& router() const { return router_; }

  // `host` is the name of a node.
  // One of the router's addresses for viewers. A single one has too few ports for their calls.
  static std::string FormatViewerAddress(int index);
  const std::string& GetAddress(const std::string& host) const { return hosts_.at(host).address; }
  int GetNamespaceDescriptor(const std::string& host) const {
    return hosts_.at(host).network_namespace.descriptor();
  }

  // link.kind is kEgress or kIngress.
  Status SetLinkRate(const FaultTarget& link, Rate rate) const;

  // Silently drops packets between `nodes` and `peers`, in addition to what earlier calls drop.
  // `peers` holds node names and kViewersPeer, or is empty for every address.
  Status IsolateNodes(const std::vector<std::string>& nodes, const std::vector<std::string>& peers,
                      IsolationDirection direction);
  Status HealNodes(const std::vector<std::string>& nodes);

 private:
  struct Host {
    NetworkNamespace network_namespace;
    std::string address;
    std::string router_device;
    std::optional<Rate> egress;
    std::optional<Rate> ingress;
  };

  Status AddHosts(const ClusterConfig& cluster);
  Status ConfigureRouter() const;
  Status ConfigureHosts() const;
  static Status ConfigureHost(const Host& host, Bytes max_packet_size);

  NetworkNamespace router_;
  std::map<std::string, Host> hosts_;
  std::set<std::string> isolated_nodes_;
};

}  // namespace wavelength
