#include "base/cluster_config.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/ip/address.hpp>
#include <boost/asio/ip/network_v4.hpp>
#include <boost/asio/ip/network_v6.hpp>
#include <map>
#include <set>

#include "base/address_set.h"
#include "base/file.h"
#include "base/toml_mapper.h"
#include "base/valid_name.h"

namespace wavelength {
namespace {

constexpr size_t kMinSecretLength = 16;
constexpr size_t kMaxHostLength = 253;
constexpr NumericRange kPortRange{1, 65'535};
constexpr NumericRange kShardRange{0, 255};
constexpr NumericRange kCapacityRange{1, 1e13};

bool IsAlphanumericOr(std::string_view text, std::string_view punctuation) {
  return std::ranges::all_of(text, [&](unsigned char character) {
    return std::isalnum(character) != 0 || punctuation.find(character) != std::string_view::npos;
  });
}

bool IsSubnet(const std::string& text) {
  boost::system::error_code v4_error;
  boost::system::error_code v6_error;
  boost::asio::ip::make_network_v4(text, v4_error);
  boost::asio::ip::make_network_v6(text, v6_error);
  return !v4_error || !v6_error;
}

// Names appear in paths, URLs, metric labels and etcd's arguments.
void MapIdentifier(TomlMapper& table, std::string_view key, std::string& name) {
  table.MapOptional(key, name);
  if (!IsValidName(name)) {
    table.RejectValue(key, "expected at most 63 letters, digits, '_' and non-leading '-'");
  }
}

void MapName(TomlMapper& table, std::string& name) {
  table.RequireKey("name");
  MapIdentifier(table, "name", name);
}

void MapTls(TomlMapper& table, TlsConfig& tls) {
  table.MapRequired("ca_file", tls.ca_file);
  table.MapRequired("certificate_file", tls.certificate_file);
  table.MapRequired("key_file", tls.key_file);
  table.MapOptional("public_certificate_file", tls.public_certificate_file);
  table.MapOptional("public_key_file", tls.public_key_file);
  table.MapOptional("check_store_roles", tls.check_store_roles);
  table.MapOptional("revocation_file", tls.revocation_file);
  if (table.HasKey("public_certificate_file")) table.RequireKey("public_key_file");
}

void MapAddressRanges(TomlMapper& table, std::string_view key, std::vector<std::string>& ranges) {
  table.MapOptional(key, ranges);
  for (const std::string& text : ranges) {
    const Result<AddressRange> range = ParseAddressRange(text);
    if (!range) table.RejectValue(key, range.error().message);
  }
}

void MapHttpLimits(TomlMapper& table, HttpLimitsConfig& http) {
  table.MapOptional("max_request_size", http.max_request_size, {1024, 1 << 30});
  table.MapOptional("max_connections", http.max_connections, {.min = 1});
  table.MapOptional("idle_timeout_s", http.idle_timeout, {0.1, 86'400});
  table.MapOptional("viewer_idle_timeout_s", http.viewer_idle_timeout, {0.1, 86'400});
  MapAddressRanges(table, "trusted_proxies", http.trusted_proxies);
}

void MapAudit(TomlMapper& table, AuditConfig& audit) {
  table.MapOptional("retention_s", audit.retention, {.min = 1});
  table.MapOptional("max_size", audit.max_size, {.min = 1 << 20});
}

void MapCatalog(TomlMapper& table, CatalogConfig& catalog) {
  table.MapOptional("directory", catalog.directory);
  table.MapOptional("replica_count", catalog.replica_count, {1, 1000});
  table.MapOptional("retention_s", catalog.retention, {.min = 1});
}

void MapRegion(TomlMapper& table, RegionConfig& region) {
  MapName(table, region.name);
  table.MapOptional("shard", region.shard, kShardRange);
  table.MapOptional("fallback_regions", region.fallback_regions);
  table.MapOptional("subnets", region.subnets);
  for (const std::string& subnet : region.subnets) {
    if (IsSubnet(subnet)) continue;
    table.RejectValue("subnets",
                      fmt::format("\"{}\" is not a CIDR block like 10.1.0.0/16", subnet));
  }
}

void MapTerritory(TomlMapper& table, TerritoryConfig& territory) {
  MapName(table, territory.name);
  if (boost::to_lower_copy(territory.name) == "all") {
    table.RejectValue("name", "`ingest --territories all` reserves that name");
  }
  MapAddressRanges(table, "subnets", territory.subnets);
  table.MapOptional("subnet_file", territory.subnet_file);
  table.MapOptional("maxmind_file", territory.maxmind_file);
  table.MapOptional("countries", territory.countries);
  if (table.HasKey("maxmind_file")) table.RequireKey("countries");
  if (table.HasKey("countries")) table.RequireKey("maxmind_file");
  if (territory.subnets.empty() && territory.subnet_file.empty() && territory.countries.empty()) {
    table.RejectValue("name", "the territory needs subnets, subnet_file or countries");
  }
}

void MapNode(TomlMapper& table, NodeConfig& node) {
  MapName(table, node.name);
  table.MapOptional("host", node.host);
  if (!IsIpAddress(node.host) &&
      (!IsAlphanumericOr(node.host, "-_.") || node.host.starts_with('.'))) {
    table.RejectValue("host", "expected a host name or an IP address");
  }
  table.MapOptional("bind_address", node.bind_address);
  if (!IsIpAddress(node.bind_address)) table.RejectValue("bind_address", "expected an IP address");
  table.MapOptional("public_url", node.public_url);
  boost::trim_right_if(node.public_url, boost::is_any_of("/"));
  if (!node.public_url.empty() && !node.public_url.starts_with("http://") &&
      !node.public_url.starts_with("https://")) {
    table.RejectValue("public_url", "expected a URL that starts with http:// or https://");
  }
  table.MapOptional("data_directory", node.data_directory);
  table.MapRequired("http_port", node.http_port, kPortRange);
}

void MapStore(TomlMapper& table, StoreConfig& store) {
  MapNode(table, store);
  table.RequireKey("data_directory");
  table.MapRequired("client_port", store.client_port, kPortRange);
  table.MapRequired("peer_port", store.peer_port, kPortRange);
  table.MapOptional("quota", store.quota, {(4_MiB).count(), (8_GiB).count()});
}

void MapController(TomlMapper& table, ControllerConfig& controller) {
  MapNode(table, controller);
  table.RequireKey("data_directory");
  table.MapRequired("control_port", controller.control_port, kPortRange);
  table.MapOptional("shard", controller.shard, kShardRange);
}

void MapDataNode(TomlMapper& table, DataNodeConfig& node) {
  MapNode(table, node);
  table.MapOptional("failure_domain", node.failure_domain);
  if (node.failure_domain.size() > kMaxHostLength ||
      !IsAlphanumericOr(node.failure_domain, "-_.:")) {
    table.RejectValue("failure_domain", "expected at most 253 letters, digits, '-', '_', '.', ':'");
  }
  table.MapRequired("probe_port", node.probe_port, kPortRange);
  table.MapOptional("worker_count", node.worker_count, {1, 256});
  table.MapRequired("egress", node.egress, kCapacityRange);
}

void MapOrigin(TomlMapper& table, OriginConfig& origin) {
  MapDataNode(table, origin);
  table.RequireKey("data_directory");
  table.MapRequired("data_port", origin.data_port, kPortRange);
  MapIdentifier(table, "site", origin.site);
}

void MapRelay(TomlMapper& table, RelayConfig& relay) {
  MapDataNode(table, relay);
  table.MapRequired("ingress", relay.ingress, kCapacityRange);
  table.MapRequired("buffer", relay.buffer_size, kCapacityRange);
  table.MapOptional("preallocated_buffer", relay.preallocated_buffer_size);
  // The `init` of earlier releases wrote this key into every relay's table. Relays always copy.
  if (constexpr std::string_view kRemovedKey = "unsafe_local_zero_copy";
      table.HasKey(kRemovedKey)) {
    bool ignored_value = false;
    table.MapOptional(kRemovedKey, ignored_value);
  }
  table.MapRequired("region", relay.region);
}

void MapCluster(TomlMapper& table, ClusterConfig& config) {
  table.MapRequired("secret_file", config.secret_file);
  table.MapRequired("operator_token_file", config.operator_token_file);
  table.MapOptional("viewer_token_key_file", config.viewer_token_key_file);
  table.MapOptional("byte_scale", config.byte_scale, {kMinByteScale, kMaxByteScale});
  config.admission.byte_scale = config.byte_scale;
  table.MapOptional("measure_capacity", config.measure_capacity);
  table.MapTable("tls", config.tls, MapTls);
  table.MapTable("http", config.http, MapHttpLimits);
  table.MapTable("audit", config.audit, MapAudit);
  table.MapTable("admission", config.admission, MapAdmissionConfig);
  table.MapTable("catalog", config.catalog, MapCatalog);
  for (const char* key : {"region", "store", "controller"}) table.RequireKey(key);
  table.MapTables("region", config.regions, MapRegion);
  table.MapTables("territory", config.territories, MapTerritory);
  table.MapTables("store", config.stores, MapStore);
  table.MapTables("controller", config.controllers, MapController);
  table.MapTables("origin", config.origins, MapOrigin);
  table.MapTables("relay", config.relays, MapRelay);
  table.MapTables("link", config.declared_links, MapDeclaredLink);
}

Status CheckUniqueNames(const ClusterConfig& config) {
  std::set<std::string_view> node_names;
  for (const NodeConfig* node : config.ListNodes()) {
    if (node_names.insert(node->name).second) continue;
    return MakeInvalidArgument("two nodes have name = \"{}\"", node->name);
  }
  std::set<std::string_view> region_names;
  for (const RegionConfig& region : config.regions) {
    if (region_names.insert(region.name).second) continue;
    return MakeInvalidArgument("two regions have name = \"{}\"", region.name);
  }
  std::set<std::string_view> territory_names;
  for (const TerritoryConfig& territory : config.territories) {
    if (territory_names.insert(territory.name).second) continue;
    return MakeInvalidArgument("two territories have name = \"{}\"", territory.name);
  }
  // Two spellings of one site would let it hold every replica of a title.
  std::map<std::string, std::string_view> sites_by_lower_case;
  for (const OriginConfig& origin : config.origins) {
    const auto site =
        sites_by_lower_case.emplace(boost::to_lower_copy(origin.site), origin.site).first->second;
    if (site == origin.site) continue;
    return MakeInvalidArgument("{}: site = \"{}\" differs from \"{}\" only in letter case",
                               origin.name, origin.site, site);
  }
  // Two spellings of one failure domain would let it hold a stream's relay and its backup.
  std::map<std::string, std::string_view> domains_by_lower_case;
  const auto check_domain = [&](const DataNodeConfig& node) -> Status {
    const std::string& name = node.failure_domain;
    const auto known = domains_by_lower_case.emplace(boost::to_lower_copy(name), name).first;
    if (known->second == name) return {};
    return MakeInvalidArgument(
        "{}: failure_domain = \"{}\" differs from \"{}\" only in letter case", node.name, name,
        known->second);
  };
  for (const OriginConfig& origin : config.origins) WL_RETURN_IF_ERROR(check_domain(origin));
  for (const RelayConfig& relay : config.relays) WL_RETURN_IF_ERROR(check_domain(relay));
  return {};
}

Status CheckFallbackRegions(const ClusterConfig& config, const RegionConfig& region) {
  for (const std::string& name : region.fallback_regions) {
    WL_ASSIGN_OR_RETURN(const RegionConfig* fallback,
                        FindConfigEntry(config.regions, "region", name));
    if (fallback == &region) return MakeInvalidArgument("a region cannot list itself");
    if (std::ranges::count(region.fallback_regions, name) > 1) {
      return MakeInvalidArgument("\"{}\" is listed more than once", name);
    }
    if (fallback->shard != region.shard) {
      return MakeInvalidArgument("\"{}\" has shard = {}; expected shard = {}", name,
                                 fallback->shard, region.shard);
    }
  }
  return {};
}

Status CheckReferences(const ClusterConfig& config) {
  for (const RegionConfig& region : config.regions) {
    const Status status = CheckFallbackRegions(config, region);
    if (status) continue;
    return MakeInvalidArgument("region \"{}\": fallback_regions: {}", region.name,
                               status.error().message);
  }
  for (const RelayConfig& relay : config.relays) {
    const auto region = FindConfigEntry(config.regions, "region", relay.region);
    if (!region) return MakeInvalidArgument("{}: {}", relay.name, region.error().message);
  }
  uint32_t shard_count = config.GetShardCount();
  for (const RegionConfig& region : config.regions) {
    shard_count = std::max(shard_count, region.shard + 1);
  }
  for (uint32_t shard = 0; shard < shard_count; ++shard) {
    if (std::ranges::count(config.controllers, shard, &ControllerConfig::shard) > 0) continue;
    return MakeInvalidArgument("no controller has shard = {}", shard);
  }
  return ValidateDeclaredLinks(config);
}

Status CheckLinkMembers(const ClusterConfig& config, const SharedLink& link) {
  for (const std::string& origin : link.origins) {
    WL_RETURN_IF_ERROR(FindConfigEntry(config.origins, "origin", origin));
  }
  for (const std::string& region : link.regions) {
    WL_RETURN_IF_ERROR(FindConfigEntry(config.regions, "region", region));
  }
  for (const std::string& relay : link.relays) {
    WL_RETURN_IF_ERROR(FindConfigEntry(config.relays, "relay", relay));
  }
  return {};
}

}  // namespace

void MapDeclaredLink(TomlMapper& table, SharedLink& link) {
  MapName(table, link.name);
  table.MapRequired("rate", link.rate, kCapacityRange);
  const auto map_members = [&](std::string_view key, std::vector<std::string>& members) {
    table.MapOptional(key, members);
    if (table.HasKey(key) && members.empty()) {
      table.RejectValue(key, "expected at least one name; omit the key to select all");
    }
  };
  map_members("origins", link.origins);
  map_members("regions", link.regions);
}

Status ValidateDeclaredLinks(const ClusterConfig& config) {
  std::set<std::string_view> names;
  for (const NodeConfig* node : config.ListNodes()) names.insert(node->name);
  for (const SharedLink& link : config.declared_links) {
    if (!names.insert(link.name).second) {
      return MakeInvalidArgument("link \"{}\": a node or another link has that name", link.name);
    }
    const Status status = CheckLinkMembers(config, link);
    if (!status) return MakeInvalidArgument("link \"{}\": {}", link.name, status.error().message);
  }
  return {};
}

SharedLinkNodes ClusterConfig::ListLinkNodes(const SharedLink& link) const {
  SharedLinkNodes nodes;
  for (size_t index = 0; index < origins.size(); ++index) {
    if (link.ContainsOrigin(origins[index].name)) nodes.origin_indexes.push_back(index);
  }
  for (size_t index = 0; index < relays.size(); ++index) {
    if (link.ContainsRelay(relays[index].name, relays[index].region))
      nodes.relay_indexes.push_back(index);
  }
  return nodes;
}

std::vector<SharedLink> ClusterConfig::ListSharedLinks() const {
  std::vector<SharedLink> links = declared_links;
  std::map<std::string, std::vector<std::string>> origins_by_site;
  for (const OriginConfig& origin : origins) origins_by_site[origin.site].push_back(origin.name);
  for (const auto& [site, site_origins] : origins_by_site) {
    links.push_back({.name = site + "/uplink", .origins = site_origins});
  }
  for (const RegionConfig& region : regions) {
    links.push_back({.name = region.name + "/downlink", .regions = {region.name}});
  }
  // Otherwise an uplink or a downlink has all paths.
  if (origins_by_site.size() > 1 && regions.size() > 1) links.push_back({.name = "all/backbone"});
  return links;
}

std::string NodeConfig::FormatAddress(uint16_t port) const {
  if (host.find(':') != std::string::npos) return fmt::format("[{}]:{}", host, port);
  return fmt::format("{}:{}", host, port);
}

uint32_t ClusterConfig::GetShardCount() const {
  uint32_t count = 1;
  for (const ControllerConfig& controller : controllers)
    count = std::max(count, controller.shard + 1);
  return count;
}

uint32_t ClusterConfig::GetShardOfRegion(std::string_view region) const {
  return FindConfigEntry(regions, "region", region).value()->shard;
}

std::vector<const NodeConfig*> ClusterConfig::ListNodes() const {
  std::vector<const NodeConfig*> nodes;
  const auto append_nodes = [&](const auto& group) {
    for (const NodeConfig& node : group) nodes.push_back(&node);
  };
  append_nodes(stores);
  append_nodes(controllers);
  append_nodes(origins);
  append_nodes(relays);
  return nodes;
}

bool ClusterConfig::IsControlPlaneNode(std::string_view name) const {
  return std::ranges::count(stores, name, &NodeConfig::name) > 0 ||
         std::ranges::count(controllers, name, &NodeConfig::name) > 0;
}

std::string ClusterConfig::GetInternalUrl(const NodeConfig& node) const {
  return fmt::format("{}://{}", tls ? "https" : "http", node.FormatAddress(node.http_port));
}

std::string ClusterConfig::GetPublicUrl(const NodeConfig& node) const {
  return node.public_url.empty() ? GetInternalUrl(node) : node.public_url;
}

Result<ClusterConfig> LoadClusterConfig(const std::filesystem::path& path) {
  return LoadTomlFile(path, ParseClusterConfig);
}

Result<ClusterConfig> ParseClusterConfig(std::string_view text,
                                         const std::filesystem::path& base_directory) {
  ClusterConfig config;
  WL_RETURN_IF_ERROR(
      ParseToml(text, base_directory, [&](TomlMapper& root) { MapCluster(root, config); }));
  WL_RETURN_IF_ERROR(CheckUniqueNames(config));
  WL_RETURN_IF_ERROR(CheckReferences(config));
  return config;
}

bool IsIpAddress(const std::string& text) {
  boost::system::error_code error;
  boost::asio::ip::make_address(text, error);
  return !error;
}

std::string FormatClusterConfig(ClusterConfig config) {
  return FormatToml([&](TomlMapper& root) { MapCluster(root, config); });
}

Result<std::string> ReadSecretFile(const std::filesystem::path& path) {
  WL_ASSIGN_OR_RETURN(std::string secret, ReadFile(path, 1_MiB));
  boost::trim(secret);
  if (secret.size() >= kMinSecretLength) return secret;
  return MakeInvalidArgument("{}: the secret has {} characters; expected at least {}",
                             path.string(), secret.size(), kMinSecretLength);
}

}  // namespace wavelength
