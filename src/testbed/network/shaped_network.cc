#include "testbed/network/shaped_network.h"

#include "base/parallel_for.h"
#include "node/driver/tcp_options.h"
#include "testbed/network/link_shaper.h"

namespace wavelength {
namespace {

// The second byte of a host's address. Shapers select traffic by prefixes of these subnets.
constexpr int kControlSubnet = 1;
constexpr int kDataNodeSubnet = 2;
constexpr int kViewerSubnet = 3;
constexpr std::string_view kEgressSelector = "ip dst 10.2.0.0/15";
constexpr std::string_view kIngressSelector = "ip src 10.2.0.0/16";
constexpr std::string_view kRelayRequestSelector = "ip dst 10.2.0.0/16";
constexpr std::string_view kViewerAddresses = "10.3.0.0/16";
constexpr std::string_view kRouterAddress = "10.3.255.254";

constexpr std::string_view kHostDevice = "eth0";
// With one MAC address on both ends, a link needs no ARP, which a fault could disturb.
constexpr std::string_view kMacAddress = "02:00:00:00:00:01";

std::string FormatHostAddress(int subnet, size_t index) {
  return fmt::format("10.{}.{}.{}", subnet, index / 250, index % 250 + 1);
}

// In segments. TCP returns to this window between a relay's writes, and limits an offloaded packet
// to half of it. Larger packets cost less CPU time, but a slow link's queue cannot hold their
// bursts.
int64_t ChooseInitialWindow(Rate link_rate) {
  constexpr Bytes kSegmentSize = 1448_B;
  return std::clamp<int64_t>((link_rate * 500us).count() / kSegmentSize.count(), 32, 96);
}

}  // namespace

Result<std::unique_ptr<ShapedNetwork>> ShapedNetwork::Create(const ClusterConfig& cluster) {
  WL_ASSIGN_OR_RETURN(NetworkNamespace router, NetworkNamespace::Create());
  auto network = std::make_unique<ShapedNetwork>(std::move(router));
  WL_RETURN_IF_ERROR(network->AddHosts(cluster));
  WL_RETURN_IF_ERROR(network->ConfigureRouter());
  WL_RETURN_IF_ERROR(network->ConfigureHosts());
  return network;
}

std::string ShapedNetwork::FormatViewerAddress(int index) {
  return FormatHostAddress(kViewerSubnet, index);
}

Status ShapedNetwork::AddHosts(const ClusterConfig& cluster) {
  const auto add_host = [&](const std::string& name, int subnet, std::optional<Rate> egress = {},
                            std::optional<Rate> ingress = {}) -> Status {
    WL_ASSIGN_OR_RETURN(NetworkNamespace network_namespace, NetworkNamespace::Create());
    const size_t index = hosts_.size();
    hosts_.emplace(name, Host{std::move(network_namespace), FormatHostAddress(subnet, index),
                              fmt::format("host{}", index), egress, ingress});
    return {};
  };
  for (const auto& store : cluster.stores) WL_RETURN_IF_ERROR(add_host(store.name, kControlSubnet));
  for (const auto& controller : cluster.controllers) {
    WL_RETURN_IF_ERROR(add_host(controller.name, kControlSubnet));
  }
  for (const auto& origin : cluster.origins) {
    WL_RETURN_IF_ERROR(add_host(origin.name, kDataNodeSubnet, origin.egress));
  }
  for (const auto& relay : cluster.relays) {
    WL_RETURN_IF_ERROR(add_host(relay.name, kDataNodeSubnet, relay.egress, relay.ingress));
  }
  return {};
}

Status ShapedNetwork::ConfigureRouter() const {
  std::string links =
      fmt::format("link set lo up\naddress add {} dev lo\nroute add local {} dev lo\n",
                  kRouterAddress, kViewerAddresses);
  std::string shapers;
  for (const auto& [name, host] : hosts_) {
    links += fmt::format(
        "link add name {0} address {1} numtxqueues 1 numrxqueues 1 type veth "
        "peer name {2} address {1} numtxqueues 1 numrxqueues 1 netns /proc/{3}/fd/{4}\n"
        "link set {0} arp off addrgenmode none\n"
        "link set {0} up\n"
        "route add {5} dev {0}\n",
        host.router_device, kMacAddress, kHostDevice, ::getpid(),
        host.network_namespace.descriptor(), host.address);
    if (host.ingress)
      shapers += FormatShaperCreation(host.router_device, kIngressSelector, *host.ingress);
  }
  WL_RETURN_IF_ERROR(router_.SetKernelParameter("ipv4/ip_forward", "1"));
  // Thousands of viewers share each address.
  WL_RETURN_IF_ERROR(router_.SetKernelParameter("ipv4/ip_local_port_range", "10000 65535"));
  // Otherwise a mass reconnection leaves all of its ports in TIME_WAIT.
  WL_RETURN_IF_ERROR(router_.SetKernelParameter("ipv4/tcp_max_tw_buckets", "4096"));
  WL_RETURN_IF_ERROR(router_.RunScript("ip", links));
  return router_.RunScript("tc", shapers);
}

Status ShapedNetwork::ConfigureHosts() const {
  Rate min_rate = 1000_Gbps;
  for (const auto& [name, host] : hosts_) {
    min_rate =
        std::min({min_rate, host.egress.value_or(min_rate), host.ingress.value_or(min_rate)});
  }
  return TryRunInParallel(hosts_.size(), /*thread_count=*/0, [&](size_t index) {
    return ConfigureHost(std::next(hosts_.begin(), static_cast<ptrdiff_t>(index))->second,
                         ComputeMaxPacketSize(min_rate));
  });
}

// The route gives other servers, such as nginx, the congestion control that the nodes select.
Status ShapedNetwork::ConfigureHost(const Host& host, Bytes max_packet_size) {
  const NetworkNamespace& network = host.network_namespace;
  WL_RETURN_IF_ERROR(network.RunScript(
      "ip",
      fmt::format("link set lo up\n"
                  "link set {0} arp off addrgenmode none\n"
                  "link set {0} gso_max_size {4} up\n"
                  "address add {1} dev {0}\n"
                  "route add default via {2} dev {0} onlink congctl cubic initcwnd {3}\n",
                  kHostDevice, host.address, kRouterAddress,
                  ChooseInitialWindow(host.egress.value_or(Rate())), max_packet_size.count())));
  if (!host.egress) return {};
  WL_RETURN_IF_ERROR(
      network.SetKernelParameter("ipv4/tcp_min_tso_segs", std::to_string(kMinOffloadSegmentCount)));
  std::string script = FormatShaperCreation(kHostDevice, kEgressSelector, *host.egress);
  if (host.ingress) script += FormatRequestBypass(kHostDevice, kRelayRequestSelector);
  return network.RunScript("tc", script);
}

Status ShapedNetwork::SetLinkRate(const FaultTarget& link, Rate rate) const {
  const Host& host = hosts_.at(link.nodes.front());
  return link.kind == FaultTargetKind::kEgress
             ? host.network_namespace.RunScript("tc", FormatShaperChange(kHostDevice, rate))
             : router_.RunScript("tc", FormatShaperChange(host.router_device, rate));
}

// Each isolated node has a table in the router, named after its device. The prerouting hook sees
// the packets of all hosts, and the output hook those of the router itself.
Status ShapedNetwork::IsolateNodes(const std::vector<std::string>& nodes,
                                   const std::vector<std::string>& peers,
                                   IsolationDirection direction) {
  std::set<std::string_view> peer_addresses;
  for (const std::string& peer : peers) {
    peer_addresses.insert(peer == kViewersPeer ? kViewerAddresses
                                               : std::string_view(GetAddress(peer)));
  }
  if (peers.empty()) peer_addresses.insert("10.0.0.0/8");

  std::string script;
  for (const std::string& node : nodes) {
    const Host& host = hosts_.at(node);
    const auto format_rule = [&](std::string_view node_field, std::string_view peer_field) {
      return fmt::format("ip {} {} ip {} {{ {} }} drop;", node_field, host.address, peer_field,
                         fmt::join(peer_addresses, ", "));
    };
    std::string rules;
    if (direction != IsolationDirection::kInbound) rules += format_rule("saddr", "daddr");
    if (direction != IsolationDirection::kOutbound) rules += format_rule("daddr", "saddr");
    for (const std::string_view hook : {"prerouting", "output"}) {
      script +=
          fmt::format("table ip {0} {{\nchain {1} {{ type filter hook {1} priority 0; {2} }}\n}}\n",
                      host.router_device, hook, rules);
    }
  }
  WL_RETURN_IF_ERROR(router_.RunScript("nft", script));
  isolated_nodes_.insert(nodes.begin(), nodes.end());
  return {};
}

Status ShapedNetwork::HealNodes(const std::vector<std::string>& nodes) {
  std::string script;
  for (const std::string& node : nodes) {
    if (isolated_nodes_.erase(node) == 0) continue;
    script += fmt::format("delete table ip {}\n", hosts_.at(node).router_device);
  }
  return script.empty() ? Status() : router_.RunScript("nft", script);
}

}  // namespace wavelength
