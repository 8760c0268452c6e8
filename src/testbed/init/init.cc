#include "testbed/init/init.h"

#include <map>

#include "base/file.h"
#include "scenario/scenario_catalog.h"
#include "scenario/scenario_cluster.h"
#include "testbed/cluster/cluster_setup.h"
#include "testbed/init/secret_rotation.h"

namespace wavelength {
namespace {

constexpr std::string_view kLoopbackHost = "127.0.0.1";
// The directories of the Debian package.
constexpr std::string_view kSystemConfigPrefix = "/etc/";
constexpr std::string_view kSystemDataDirectory = "/var/lib/wavelength";

// In the order of ClusterConfig::ListNodes.
Result<std::vector<std::string>> ListHostOptions(const InitOptions& options) {
  std::vector<std::string> all_hosts;
  std::string_view missing_option;
  for (const auto& [option, hosts] : {std::pair("--store", &options.store_hosts),
                                      {"--controller", &options.controller_hosts},
                                      {"--origin", &options.origin_hosts},
                                      {"--relay", &options.relay_hosts}}) {
    if (hosts->empty()) missing_option = option;
    all_hosts.insert(all_hosts.end(), hosts->begin(), hosts->end());
  }
  if (all_hosts.empty() || missing_option.empty()) return all_hosts;
  return MakeInvalidArgument("{} is required when another role has hosts", missing_option);
}

Scenario MakeScenarioFromOptions(const InitOptions& options) {
  Scenario scenario{.topology = {.origin_link = options.origin_link,
                                 .relay_ingress = options.relay_ingress,
                                 .relay_egress = options.relay_egress,
                                 .relay_buffer = options.relay_buffer},
                    .admission = {}};
  if (options.origin_hosts.empty()) return scenario;
  scenario.topology.origin_count = static_cast<int>(options.origin_hosts.size());
  scenario.topology.relay_count = static_cast<int>(options.relay_hosts.size());
  return scenario;
}

Result<Scenario> LoadMatchingScenario(const InitOptions& options) {
  WL_ASSIGN_OR_RETURN(Scenario scenario, LoadScenario(options.scenario_file));
  const ScenarioTopology& topology = scenario.topology;
  for (const auto& [role, host_count, node_count] :
       {std::tuple("origin", std::ssize(options.origin_hosts), topology.origin_count),
        {"relay", std::ssize(options.relay_hosts), topology.relay_count}}) {
    if (host_count == 0 || host_count == node_count) continue;
    return MakeInvalidArgument("--{0} has {1} hosts, but the scenario's topology.{0}_count = {2}",
                               role, host_count, node_count);
  }
  return scenario;
}

Status CopyScenarioCatalog(const Scenario& scenario, const std::filesystem::path& target) {
  WL_ASSIGN_OR_RETURN(const std::filesystem::path source, BuildScenarioCatalog(scenario));
  std::error_code error;
  std::filesystem::copy(source, target, error);
  if (!error) return {};
  return MakeError(ErrorCode::kIo, "cannot copy the catalog to {}: {}", target.string(),
                   error.message());
}

void AssignHosts(const InitOptions& options, const std::vector<std::string>& hosts,
                 ClusterConfig& config) {
  config.stores.resize(options.store_hosts.size());
  config.controllers.resize(options.controller_hosts.size());
  std::map<std::string_view, int> role_counts;
  auto host = hosts.begin();
  for (const auto& [role, node, ports] : ListNodeSlots(config)) {
    node->name = fmt::format("{}-{}", role, role_counts[role]++);
    node->host = role == "relay" || role == "origin" ? host->substr(0, host->find('=')) : *host;
    node->bind_address = IsIpAddress(node->host) ? node->host : "::";
    ++host;
  }

  for (size_t index = 0; index < config.origins.size(); ++index) {
    OriginConfig& origin = config.origins[index];
    const std::string& option = options.origin_hosts[index];
    if (option != origin.host) origin.site = option.substr(origin.host.size() + 1);
  }
  if (options.scenario_file.empty()) config.regions.clear();
  for (size_t index = 0; index < config.relays.size(); ++index) {
    RelayConfig& relay = config.relays[index];
    const std::string& option = options.relay_hosts[index];
    if (option != relay.host) relay.region = option.substr(relay.host.size() + 1);
    if (!FindConfigEntry(config.regions, "region", relay.region))
      config.regions.push_back({relay.region});
  }
}

// Replaces a scenario's synthetic failure domains with the default, which is the node's host.
void ClearFailureDomains(ClusterConfig& config) {
  for (OriginConfig& origin : config.origins) origin.failure_domain.clear();
  for (RelayConfig& relay : config.relays) relay.failure_domain.clear();
}

bool HaveCommonAddress(const NodeConfig& first, const NodeConfig& second) {
  const auto is_wildcard = [](const NodeConfig& node) {
    return node.bind_address == "0.0.0.0" || node.bind_address == "::";
  };
  return first.bind_address == second.bind_address || is_wildcard(first) || is_wildcard(second);
}

// Refuses a port or a data directory that is used twice on one host.
Status CheckNodeConflicts(ClusterConfig& config) {
  std::multimap<std::pair<std::string, uint16_t>, const NodeConfig*> nodes_by_port;
  std::map<std::pair<std::string, std::filesystem::path>, const NodeConfig*> nodes_by_directory;
  for (const auto& [role, node, ports] : ListNodeSlots(config)) {
    for (const uint16_t* port : ports) {
      const auto [begin, end] = nodes_by_port.equal_range({node->host, *port});
      for (auto other = begin; *port != 0 && other != end; ++other) {
        if (!HaveCommonAddress(*node, *other->second)) continue;
        return MakeInvalidArgument("{} and {} both use port {} of host {}", other->second->name,
                                   node->name, *port, node->host);
      }
      nodes_by_port.emplace(std::pair(node->host, *port), node);
    }
    if (node->data_directory.empty()) continue;
    const auto [other, is_new] = nodes_by_directory.try_emplace(
        {node->host, (node->data_directory / "").lexically_normal()}, node);
    if (is_new) continue;
    return MakeInvalidArgument("{} and {} both have data_directory = \"{}\" on host {}",
                               other->second->name, node->name, node->data_directory.string(),
                               node->host);
  }
  return {};
}

Status WriteNewConfig(const InitOptions& options, const std::vector<std::string>& hosts) {
  WL_ASSIGN_OR_RETURN(const Scenario scenario, options.scenario_file.empty()
                                                   ? MakeScenarioFromOptions(options)
                                                   : LoadMatchingScenario(options));
  ClusterConfig config = DescribeScenarioCluster(scenario);
  if (!hosts.empty()) AssignHosts(options, hosts, config);
  if (options.scenario_file.empty()) ClearFailureDomains(config);
  const bool has_catalog = !options.scenario_file.empty() && scenario.catalog.title_count > 0;
  if (has_catalog) config.catalog.directory = "catalog";
  const bool is_local = std::ranges::all_of(
      config.ListNodes(), [](const NodeConfig* node) { return node->host == kLoopbackHost; });
  if (options.uses_tls || scenario.network.uses_tls || !is_local) EnableTls(config);
  std::filesystem::path data_directory = options.data_directory;
  if (data_directory.empty()) {
    const bool is_system =
        std::filesystem::absolute(options.directory).native().starts_with(kSystemConfigPrefix);
    data_directory = is_system || !is_local ? kSystemDataDirectory : "data";
  }
  std::map<std::string, int> port_counts;
  for (const auto& [role, node, ports] : ListNodeSlots(config)) {
    node->data_directory = data_directory / node->name;
    for (uint16_t* port : ports) *port = options.first_port + port_counts[node->host]++;
  }

  SetSecretFileNames(config);
  const std::string text = FormatClusterConfig(config);
  WL_RETURN_IF_ERROR(ParseClusterConfig(text, options.directory));
  WL_RETURN_IF_ERROR(CreateDirectories(options.directory));
  if (has_catalog && !options.omits_catalog) {
    WL_RETURN_IF_ERROR(CopyScenarioCatalog(scenario, options.directory / config.catalog.directory));
  }
  WL_RETURN_IF_ERROR(CreateMissingSecrets(options.directory, config));
  return WriteFileAtomically(options.directory / kClusterConfigFileName, text);
}

}  // namespace

Result<ClusterConfig> InitializeCluster(const InitOptions& options) {
  const std::filesystem::path config_file = options.directory / kClusterConfigFileName;
  WL_ASSIGN_OR_RETURN(const std::vector<std::string> hosts, ListHostOptions(options));
  if (::access(config_file.c_str(), F_OK) != 0) {
    WL_RETURN_IF_ERROR(WriteNewConfig(options, hosts));
  } else if (options != InitOptions{.directory = options.directory,
                                    .excludes_origins = options.excludes_origins}) {
    return MakeError(ErrorCode::kConflict, "{} exists; edit it, and then run init without options",
                     config_file.string());
  }
  WL_ASSIGN_OR_RETURN(ClusterConfig config, LoadClusterConfig(config_file));
  WL_RETURN_IF_ERROR(CheckNodeConflicts(config));
  if (options.excludes_origins) WL_RETURN_IF_ERROR(ExcludeOriginsFromStore(options.directory));
  WL_RETURN_IF_ERROR(ConvertChosenClusterSecret(config.secret_file));
  WL_RETURN_IF_ERROR(UpdateHostDirectories(options.directory, config));
  return config;
}

Status UpdateHostDirectories(const std::filesystem::path& directory, ClusterConfig config) {
  WL_RETURN_IF_ERROR(CheckNodeConflicts(config));
  return config.tls ? WriteHostDirectories(directory, config) : Status();
}

}  // namespace wavelength
