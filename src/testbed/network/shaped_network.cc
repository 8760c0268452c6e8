#include "testbed/network/shaped_network.h"

#include <algorithm>

#include "base/parallel_for.h"
#include "node/driver/tcp_options.h"
#include "scenario/scenario_cluster.h"
#include "testbed/network/link_shaper.h"

namespace wavelength {
namespace {

// The first three bytes of a subnet's first address. Shapers and routing rules select traffic by
// prefixes of these subnets.
struct Subnet {
  int second_byte;
  int third_byte;
};
constexpr Subnet kControlSubnet{1, 0};
constexpr Subnet kOriginSubnet{2, 0};
constexpr Subnet kRelaySubnet{2, 128};
constexpr Subnet kViewerSubnet{3, 0};
constexpr std::string_view kEgressSelector = "ip dst 10.2.0.0/15";
constexpr std::string_view kIngressSelector = "ip src 10.2.0.0/16";
constexpr std::string_view kRelayRequestSelector = "ip dst 10.2.0.0/16";
constexpr std::string_view kViewerAddresses = "10.3.0.0/16";  // Includes the router's.
constexpr std::string_view kRouterAddress = "10.3.255.254";
constexpr std::string_view kDefaultViewerAddress = "10.3.127.254";

constexpr std::string_view kHostDevice = "eth0";
// With one MAC address on both ends, a link needs no ARP, which a fault could disturb.
constexpr std::string_view kMacAddress = "02:00:00:00:00:01";

constexpr Rate kRatePerDelayThread = 300_Mbps;
constexpr int kMaxDelayThreadCount = 6;

std::string FormatHostAddress(Subnet subnet, size_t index) {
  return fmt::format("10.{}.{}.{}", subnet.second_byte, subnet.third_byte + index / 250,
                     index % 250 + 1);
}

std::string FormatPrefix(Subnet subnet) {
  return fmt::format("10.{}.{}.0/17", subnet.second_byte, subnet.third_byte);
}

std::string FormatVethCreation(std::string_view device, std::string_view peer_device,
                               const NetworkNamespace& peer_namespace) {
  return fmt::format(
      "link add name {0} address {1} numtxqueues 1 numrxqueues 1 type veth "
      "peer name {2} address {1} numtxqueues 1 numrxqueues 1 netns /proc/{3}/fd/{4}\n",
      device, kMacAddress, peer_device, ::getpid(), peer_namespace.descriptor());
}

std::string FormatDeviceActivation(std::string_view device) {
  return fmt::format("link set {0} arp off addrgenmode none\nlink set {0} up\n", device);
}

// In segments. TCP returns to this window between a relay's writes, and limits an offloaded packet
// to half of it. Larger packets cost less CPU time, but a slow link's queue cannot hold their
// bursts.
int64_t ChooseInitialWindow(Rate link_rate) {
  constexpr Bytes kSegmentSize = 1448_B;
  return std::clamp<int64_t>((link_rate * 500us).count() / kSegmentSize.count(), 32, 96);
}

Status ConfigureViewerAddresses(const NetworkNamespace& network) {
  // Thousands of viewers share each address.
  WL_RETURN_IF_ERROR(network.SetKernelParameter("ipv4/ip_local_port_range", "10000 65535"));
  // Otherwise a mass reconnection leaves all of its ports in TIME_WAIT.
  WL_RETURN_IF_ERROR(network.SetKernelParameter("ipv4/tcp_max_tw_buckets", "4096"));
  return network.RunScript("ip", fmt::format("link set lo up\nroute add local {} dev lo\n",
                                             FormatPrefix(kViewerSubnet)));
}

}  // namespace

ShapedNetwork::ShapedNetwork(const Scenario& scenario, NetworkNamespace router)
    : cluster_(DescribePhysicalCluster(scenario)),
      profile_(scenario.network),
      seed_(scenario.seed),
      router_(std::move(router)) {}

Result<std::unique_ptr<ShapedNetwork>> ShapedNetwork::Create(const Scenario& scenario) {
  WL_ASSIGN_OR_RETURN(NetworkNamespace router, NetworkNamespace::Create());
  auto network = std::make_unique<ShapedNetwork>(scenario, std::move(router));
  WL_RETURN_IF_ERROR(network->AddHosts());
  WL_RETURN_IF_ERROR(network->ConfigureRouter());
  WL_RETURN_IF_ERROR(network->ConfigureHosts());
  if (scenario.network.HasDelayOrLoss() ||
      std::ranges::count(scenario.faults, kAccessLinksTarget, &Fault::target) > 0) {
    WL_RETURN_IF_ERROR(network->AddViewerNamespace());
  }
  WL_RETURN_IF_ERROR(ConfigureViewerAddresses(network->GetViewerNamespace()));
  WL_RETURN_IF_ERROR(network->EnableCatchUp());
  return network;
}

std::string ShapedNetwork::FormatViewerAddress(int index) {
  return FormatHostAddress(kViewerSubnet, index);
}

Status ShapedNetwork::AddHosts() {
  const auto add_host = [&](const std::string& name, Subnet subnet, std::optional<Rate> egress = {},
                            std::optional<Rate> ingress = {}) -> Status {
    WL_ASSIGN_OR_RETURN(NetworkNamespace network_namespace, NetworkNamespace::Create());
    const size_t index = hosts_.size();
    const Host& host =
        hosts_
            .emplace(name, Host{std::move(network_namespace), FormatHostAddress(subnet, index),
                                fmt::format("host{}", index), egress, ingress})
            .first->second;
    if (egress)
      shapers_[name + "/egress"] = {&host.network_namespace, std::string(kHostDevice), *egress};
    if (ingress) shapers_[name + "/ingress"] = {&router_, host.router_device, *ingress};
    return {};
  };
  for (const auto& store : cluster_.stores)
    WL_RETURN_IF_ERROR(add_host(store.name, kControlSubnet));
  for (const auto& controller : cluster_.controllers) {
    WL_RETURN_IF_ERROR(add_host(controller.name, kControlSubnet));
  }
  for (const auto& origin : cluster_.origins) {
    WL_RETURN_IF_ERROR(add_host(origin.name, kOriginSubnet, origin.egress));
  }
  for (const auto& relay : cluster_.relays) {
    WL_RETURN_IF_ERROR(add_host(relay.name, kRelaySubnet, relay.egress, relay.ingress));
  }
  return {};
}

std::string ShapedNetwork::FormatShaper(std::string_view device, std::string_view selector,
                                        Rate rate) const {
  return IsScaledDown() ? FormatMediaShaperCreation(device, selector, rate)
                        : FormatShaperCreation(device, rate);
}

Status ShapedNetwork::ConfigureRouter() {
  WL_RETURN_IF_ERROR(router_.SetKernelParameter("ipv4/ip_forward", "1"));
  // A packet that leaves a stage arrives on a device that has no route to its source.
  WL_RETURN_IF_ERROR(router_.SetKernelParameter("ipv4/conf/all/rp_filter", "0"));
  WL_RETURN_IF_ERROR(router_.SetKernelParameter("ipv4/conf/default/rp_filter", "0"));
  std::string links = fmt::format("link set lo up\naddress add {} dev lo\n", kRouterAddress);
  std::string shapers;
  for (const auto& [name, host] : hosts_) {
    links += FormatVethCreation(host.router_device, kHostDevice, host.network_namespace) +
             FormatDeviceActivation(host.router_device) +
             fmt::format("route add {} dev {}\n", host.address, host.router_device);
    if (host.ingress) shapers += FormatShaper(host.router_device, kIngressSelector, *host.ingress);
  }
  WL_RETURN_IF_ERROR(router_.RunScript("ip", links));
  WL_RETURN_IF_ERROR(router_.RunScript("tc", shapers));

  std::vector<RoutingStage> stages;
  for (const SharedLink& link : cluster_.declared_links) {
    WL_ASSIGN_OR_RETURN(stages.emplace_back(), AddSharedLink(link));
  }
  if (profile_.backbone_round_trip > 0s) {
    WL_ASSIGN_OR_RETURN(stages.emplace_back(), AddBackboneDelay());
  }
  return router_.RunScript("ip", FormatStageRouting(stages));
}

Result<RoutingStage> ShapedNetwork::AddSharedLink(const SharedLink& link) {
  PacketSelection selection;
  const SharedLinkNodes nodes = cluster_.ListLinkNodes(link);
  for (const size_t index : nodes.origin_indexes) {
    selection.sources.push_back(GetAddress(cluster_.origins[index].name));
  }
  for (const size_t index : nodes.relay_indexes) {
    selection.destinations.push_back(GetAddress(cluster_.relays[index].name));
  }
  RoutingStage stage{
      fmt::format("entry{}", shapers_.size()), fmt::format("exit{}", shapers_.size()), {selection}};
  shapers_[link.name] = {&router_, stage.entry_device, *link.rate};
  WL_RETURN_IF_ERROR(
      router_.RunScript("ip", FormatVethCreation(stage.entry_device, stage.exit_device, router_) +
                                  FormatDeviceActivation(stage.entry_device) +
                                  FormatDeviceActivation(stage.exit_device)));
  WL_RETURN_IF_ERROR(
      router_.RunScript("tc", FormatShaper(stage.entry_device, kIngressSelector, *link.rate)));
  return stage;
}

Result<RoutingStage> ShapedNetwork::AddBackboneDelay() {
  const std::string device = "backbone";
  WL_RETURN_IF_ERROR(StartDelayLine({device, {&router_}, profile_.backbone_round_trip}));
  const std::vector core{FormatPrefix(kControlSubnet), FormatPrefix(kOriginSubnet)};
  const std::vector edge{FormatPrefix(kRelaySubnet), FormatPrefix(kViewerSubnet)};
  return RoutingStage{device, device, {{core, edge}, {edge, core}}};
}

Status ShapedNetwork::AddViewerNamespace() {
  const std::string device = "access";
  WL_ASSIGN_OR_RETURN(viewers_, NetworkNamespace::Create());
  WL_RETURN_IF_ERROR(StartDelayLine(
      {device, {&router_, &*viewers_}, profile_.access_round_trip, profile_.access_loss}));
  WL_RETURN_IF_ERROR(router_.RunScript(
      "ip", fmt::format("route add {} dev {}\n", FormatPrefix(kViewerSubnet), device)));
  return viewers_->RunScript(
      "ip", fmt::format("address add {0} dev {1}\nroute add default dev {1} congctl cubic\n",
                        kDefaultViewerAddress, device));
}

Status ShapedNetwork::EnableCatchUp() {
  std::vector<Shaper> shapers;
  shapers.reserve(shapers_.size());
  for (const auto& [link, shaper] : shapers_) shapers.push_back(shaper);
  if (!IsIdleFillerAffordable(shapers)) return {};
  WL_ASSIGN_OR_RETURN(idle_filler_, StartIdleFiller(shapers));
  for (const auto& [link, shaper] : shapers_)
    WL_RETURN_IF_ERROR(SetLinkRate(link, shaper.initial_rate));
  return {};
}

Status ShapedNetwork::StartDelayLine(DelayLineOptions options) {
  Rate origin_rate;
  Rate relay_rate;
  for (const OriginConfig& origin : cluster_.origins) origin_rate += origin.egress;
  for (const RelayConfig& relay : cluster_.relays) relay_rate += relay.egress;
  options.thread_count = std::clamp<int>(
      std::ceil(std::min(origin_rate, relay_rate) / kRatePerDelayThread), 1, kMaxDelayThreadCount);
  options.seed = seed_;
  WL_ASSIGN_OR_RETURN(auto line, DelayLine::Start(options));
  delay_lines_.push_back(std::move(line));
  return {};
}

Duration ShapedNetwork::GetMaxLateness() const {
  Duration lateness{};
  for (const auto& line : delay_lines_) lateness = std::max(lateness, line->GetMaxLateness());
  return lateness;
}

// A scaled-down link's queue holds too few of the largest offload packets, so its hosts send
// smaller ones. At full scale, hosts keep the kernel's default and the shapers segment.
Status ShapedNetwork::ConfigureHosts() const {
  Rate min_rate = 1000_Gbps;
  for (const auto& [name, host] : hosts_) {
    min_rate =
        std::min({min_rate, host.egress.value_or(min_rate), host.ingress.value_or(min_rate)});
  }
  for (const SharedLink& link : cluster_.declared_links) min_rate = std::min(min_rate, *link.rate);
  return TryRunInParallel(hosts_.size(), /*thread_count=*/0, [&](size_t index) {
    return ConfigureHost(std::next(hosts_.begin(), static_cast<ptrdiff_t>(index))->second,
                         IsScaledDown() ? ComputeMaxPacketSize(min_rate) : 64_KiB);
  });
}

// The route sets the default congestion control, because only the host's namespace may select any.
Status ShapedNetwork::ConfigureHost(const Host& host, Bytes max_packet_size) const {
  const NetworkNamespace& network = host.network_namespace;
  std::string route =
      fmt::format("route add default via {} dev {} onlink congctl {}", kRouterAddress, kHostDevice,
                  profile_.hosts_default_to_bbr ? "bbr" : "cubic");
  if (IsScaledDown() && !profile_.HasDelayOrLoss()) {
    route += fmt::format(" initcwnd {}", ChooseInitialWindow(host.egress.value_or(Rate())));
  }
  WL_RETURN_IF_ERROR(network.RunScript(
      "ip", FormatDeviceActivation(kHostDevice) + fmt::format("link set lo up\n"
                                                              "link set {0} gso_max_size {1}\n"
                                                              "address add {2} dev {0}\n"
                                                              "{3}\n",
                                                              kHostDevice, max_packet_size.count(),
                                                              host.address, route)));
  if (!host.egress) return {};
  WL_RETURN_IF_ERROR(
      network.SetKernelParameter("ipv4/tcp_min_tso_segs", std::to_string(kMinOffloadSegmentCount)));
  std::string script = FormatShaper(kHostDevice, kEgressSelector, *host.egress);
  if (host.ingress && IsScaledDown()) {
    script += FormatRequestBypass(kHostDevice, kRelayRequestSelector);
  }
  return network.RunScript("tc", script);
}

Status ShapedNetwork::SetLinkRate(const std::string& link, Rate rate) const {
  if (link == kAccessLinksTarget) {
    if (!viewers_) {
      return MakeInvalidArgument(
          "target = \"{}\" needs a scenario with such a fault, or with delay or loss in [network]",
          link);
    }
    delay_lines_.back()->SetConnectionRate(std::max(rate, 1_kbps));
    return {};
  }
  const Shaper& shaper = shapers_.at(link);
  return shaper.network_namespace->RunScript(
      "tc", FormatShaperChange(shaper.device, rate, idle_filler_ != nullptr));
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
