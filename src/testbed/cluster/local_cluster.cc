#include "testbed/cluster/local_cluster.h"

#include <sys/prctl.h>

#include <csignal>

#include "base/check.h"
#include "base/file.h"
#include "testbed/cluster/cluster_manifest.h"
#include "testbed/init/host_directories.h"

namespace wavelength {
namespace {

constexpr uint16_t kFirstPrivatePort = 7000;

// For each node of an earlier run, its ports in the order of ListNodeSlots. A forwarded port
// replaces the HTTP port.
std::map<std::string, std::vector<uint16_t>> ListHostPorts(ClusterConfig& config) {
  std::map<std::string, std::vector<uint16_t>> node_ports;
  for (const NodeSlot& slot : ListNodeSlots(config)) {
    std::vector<uint16_t>& ports = node_ports[slot.node->name];
    for (const uint16_t* port : slot.ports) ports.push_back(*port);
    const std::string url = config.GetPublicUrl(*slot.node);
    ports.front() = std::strtoul(url.c_str() + url.rfind(':') + 1, nullptr, 10);
  }
  return node_ports;
}

}  // namespace

Result<std::unique_ptr<LocalCluster>> LocalCluster::Start(LocalClusterOptions options) {
  // NodeProcess relies on both settings.
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  std::signal(SIGXFSZ, SIG_IGN);

  auto cluster = std::make_unique<LocalCluster>(std::move(options));
  WL_RETURN_IF_ERROR(cluster->PrepareStateDirectory());
  WL_RETURN_IF_ERROR(cluster->AssignAddresses());
  if (cluster->network() != nullptr)
    WL_RETURN_IF_ERROR(cluster->network()->router().MoveThreadInside());
  WL_RETURN_IF_ERROR(cluster->WriteConfiguration());
  WL_RETURN_IF_ERROR(cluster->StartNodes());
  return cluster;
}

// Every node tolerates a crash, so there is no graceful stop. The signals go out first so that the
// nodes exit in parallel.
LocalCluster::~LocalCluster() {
  for (NodeProcess& node : nodes_) node.KillProcess();
}

Status LocalCluster::PrepareStateDirectory() {
  const std::filesystem::path& directory = options_.state_directory;
  WL_RETURN_IF_ERROR(CreateDirectories(directory));
  WL_RETURN_IF_ERROR(CreateDirectories(options_.log_directory));
  SetSecretFileNames(options_.config);
  if (options_.uses_tls) EnableTls(options_.config);
  WL_RETURN_IF_ERROR(CreateMissingSecrets(directory, options_.config));
  WL_ASSIGN_OR_RETURN(operator_token_, ReadSecretFile(directory / config().operator_token_file));
  return {};
}

// Reuses the ports of an earlier run, because etcd stores its members' addresses and viewers keep
// their URLs.
Status LocalCluster::AssignAddresses() {
  Result<ClusterConfig> previous =
      LoadClusterConfig(options_.state_directory / kClusterConfigFileName);
  if (!previous && previous.error().code != ErrorCode::kNotFound) return previous.error();
  std::map<std::string, std::vector<uint16_t>> previous_ports;
  if (previous) previous_ports = ListHostPorts(*previous);

  for (const NodeSlot& slot : ListNodeSlots(options_.config)) {
    WL_RETURN_IF_ERROR(AssignNodeAddresses(slot, previous_ports[slot.node->name]));
  }

  if (previous && previous->stores.front().host != config().stores.front().host) {
    return MakeError(
        ErrorCode::kConflict,
        "{} belongs to a cluster on another network (its first store has host {}, not {})",
        options_.state_directory.string(), previous->stores.front().host,
        config().stores.front().host);
  }
  if (previous && previous->tls.has_value() != options_.uses_tls) {
    return MakeError(ErrorCode::kConflict, "{} belongs to a cluster with network.tls = {}",
                     options_.state_directory.string(), previous->tls.has_value());
  }
  WL_ASSIGN_OR_RETURN(launcher_port_, host_ports_.ReservePort(0));
  if (network() != nullptr && options_.forwards_http_ports) {
    WL_RETURN_IF_ERROR(host_ports_.ForwardPort(launcher_port_, network()->router(),
                                               FormatLoopbackAddress(launcher_port_)));
  }
  return {};
}

Status LocalCluster::AssignNodeAddresses(const NodeSlot& slot,
                                         std::vector<uint16_t> preferred_ports) {
  const auto& [role, node, ports] = slot;
  node->data_directory = std::filesystem::path("data") / node->name;
  if (options_.uses_tls) node->data_directory = options_.state_directory / node->data_directory;
  if (IsEmulated(role)) node->host = node->name + ".invalid";
  preferred_ports.resize(ports.size());
  for (size_t index = 0; index < ports.size(); ++index) {
    *ports[index] = kFirstPrivatePort + index;
    if (network() != nullptr || IsEmulated(role)) continue;
    WL_ASSIGN_OR_RETURN(*ports[index], host_ports_.ReservePort(preferred_ports[index]));
  }
  if (network() == nullptr) return {};
  node->host = node->bind_address = network()->GetAddress(node->name);
  if (!options_.forwards_http_ports) return {};
  // Only operators call origins and stores, and their uploads do not take a viewer's access path.
  const bool serves_viewers = role == "controller" || role == "relay";
  const NetworkNamespace& source =
      serves_viewers ? network()->GetViewerNamespace() : network()->router();
  WL_ASSIGN_OR_RETURN(
      const uint16_t port,
      host_ports_.ForwardPort(preferred_ports.front(), source, node->FormatAddress(node->http_port),
                              network()->profile().HasDelayOrLoss()));
  node->public_url = (options_.uses_tls ? "https://" : "http://") + FormatLoopbackAddress(port);
  return {};
}

Status LocalCluster::WriteConfiguration() {
  const std::filesystem::path config_file = options_.state_directory / kClusterConfigFileName;
  WL_RETURN_IF_ERROR(WriteFileAtomically(config_file, FormatClusterConfig(config())));
  if (!options_.uses_tls) return {};
  WL_ASSIGN_OR_RETURN(const ClusterConfig loaded_config, LoadClusterConfig(config_file));
  // Forwarded ports are on loopback.
  WL_RETURN_IF_ERROR(WriteHostDirectories(options_.state_directory, loaded_config, {"127.0.0.1"}));
  WL_ASSIGN_OR_RETURN(tls_, TlsContext::Load(GetCaFile()));
  return {};
}

Status LocalCluster::StartNodes() {
  const std::filesystem::path& directory = options_.state_directory;
  std::vector<NodeSlot> slots = ListNodeSlots(options_.config);
  NodeConfig emulator{.name = "emulator", .data_directory = "data/emulator"};
  if (std::erase_if(slots, [&](const NodeSlot& slot) { return IsEmulated(slot.role); }) > 0) {
    slots.push_back({emulator.name, &emulator});
  }
  for (const auto& [role, node, ports] : slots) {
    const auto origin = FindConfigEntry(config().origins, "origin", node->name);
    NodeProcess& process = nodes_.emplace_back(NodeProcessOptions{
        .role = std::string(role),
        .name = node->name,
        .config_file = (options_.uses_tls ? GetHostDirectory(directory, node->host) : directory) /
                       kClusterConfigFileName,
        .data_directory = directory / node->data_directory,
        .log_file = options_.log_directory / (node->name + ".log"),
        .network_namespace_descriptor =
            network() != nullptr ? network()->GetNamespaceDescriptor(node->name) : -1,
        .has_adjustable_clock = options_.adjustable_clock_nodes.contains(node->name),
        .disk_rate =
            origin ? std::optional((*origin)->emulated_disk_rate.value_or(Rate())) : std::nullopt});
    WL_RETURN_IF_ERROR(process.StartProcess());
  }
  return {};
}

NodeProcess& LocalCluster::GetNode(std::string_view name) {
  const auto node = std::ranges::find(nodes_, name, &NodeProcess::name);
  WL_CHECK(node != nodes_.end());
  return *node;
}

ClusterAccess LocalCluster::GetShardAccess(uint32_t shard) const {
  ClusterAccess access{.operator_token = operator_token_, .tls = tls_};
  for (const ControllerConfig& controller : config().controllers) {
    if (controller.shard == shard)
      access.controller_urls.push_back(config().GetInternalUrl(controller));
  }
  return access;
}

Status LocalCluster::CheckUnexpectedExits() {
  for (NodeProcess& node : nodes_) WL_RETURN_IF_ERROR(node.CheckUnexpectedExit());
  return {};
}

}  // namespace wavelength
