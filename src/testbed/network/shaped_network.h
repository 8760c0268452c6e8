#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/cluster_config.h"
#include "scenario/scenario.h"
#include "testbed/network/delay_line.h"
#include "testbed/network/idle_filler.h"
#include "testbed/network/network_namespace.h"
#include "testbed/network/routing_stages.h"

namespace wavelength {

// A private star network. Each node has a namespace, which a veth link joins to a router's
// namespace. Origin egress, relay ingress, relay egress and the shared links are shaped to their
// rates, and delay lines apply the network profile. Not thread-safe.
class ShapedNetwork {
 public:
  // Needs AcquireNetworkPrivileges.
  static Result<std::unique_ptr<ShapedNetwork>> Create(const Scenario& scenario);

  ShapedNetwork(const Scenario& scenario, NetworkNamespace router);

  // With the undeclared links, which faults can target.
  const ClusterConfig& physical_cluster() const { return cluster_; }
  // Sockets here reach every node without delay or loss.
  const NetworkProfile& profile() const { return profile_; }
  const NetworkNamespace& router() const { return router_; }
  // Sockets here reach the nodes over the access path.
  const NetworkNamespace& GetViewerNamespace() const { return viewers_ ? *viewers_ : router_; }

  // One of the addresses of the viewers' namespace. A single one has too few ports for their calls.
  static std::string FormatViewerAddress(int index);
  // `host` is the name of a node.
  const std::string& GetAddress(const std::string& host) const { return hosts_.at(host).address; }
  int GetNamespaceDescriptor(const std::string& host) const {
    return hosts_.at(host).network_namespace.descriptor();
  }

  // `link` is "NODE/egress", "RELAY/ingress", kAccessLinksTarget or the name of a shared link.
  Status SetLinkRate(const std::string& link, Rate rate) const;

  // See DelayLine::GetMaxLateness.
  Duration GetMaxLateness() const;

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

  Status AddHosts();
  Status ConfigureRouter();
  Status ConfigureHosts() const;
  Status ConfigureHost(const Host& host, Bytes max_packet_size) const;
  Result<RoutingStage> AddSharedLink(const SharedLink& link);
  Result<RoutingStage> AddBackboneDelay();
  Status AddViewerNamespace();
  Status EnableCatchUp();
  Status StartDelayLine(DelayLineOptions options);
  std::string FormatShaper(std::string_view device, std::string_view selector, Rate rate) const;
  bool IsScaledDown() const { return cluster_.byte_scale < 1; }

  ClusterConfig cluster_;
  NetworkProfile profile_;
  uint64_t seed_;
  NetworkNamespace router_;
  std::optional<NetworkNamespace> viewers_;  // Absent if no delay line is needed.
  std::map<std::string, Host> hosts_;
  std::map<std::string, Shaper> shapers_;                // By the name of the link.
  std::vector<std::unique_ptr<DelayLine>> delay_lines_;  // The last is that of viewers_.
  std::set<std::string> isolated_nodes_;
  std::unique_ptr<std::jthread> idle_filler_;  // Null in a large network.
};

}  // namespace wavelength
