#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/admission_config.h"
#include "base/result.h"
#include "base/shared_link.h"
#include "base/units.h"

// The one configuration file that every node of a cluster reads; see docs/configuration.md.
// These are plain values. After loading, every path is absolute or empty, and rates and sizes
// already include byte_scale.
namespace wavelength {

class TomlMapper;

inline constexpr double kMinByteScale = 1.0 / 1024;
inline constexpr double kMaxByteScale = 16;

// PEM files. With this table, HTTP listeners, node connections and etcd all use TLS.
struct TlsConfig {
  std::filesystem::path ca_file;           // Verifies the certificates of other nodes.
  std::filesystem::path certificate_file;  // Valid for this machine's host, as server and client.
  std::filesystem::path key_file;
  // Optional: presented to clients that ask for one of its names, such as browsers.
  std::filesystem::path public_certificate_file;
  std::filesystem::path public_key_file;
  // etcd refuses the certificates of relays, and only stores can be its members.
  // False is for certificates without the store's authority; see journal/role-credentials.md.
  bool check_store_roles = true;
  std::filesystem::path revocation_file;  // Optional: the certificates that etcd refuses.
};

// In the certificates of the hosts that may use etcd, and of those that may be its members.
inline constexpr std::string_view kStoreClientName = "store-client.wavelength.invalid";
inline constexpr std::string_view kStorePeerName = "store-peer.wavelength.invalid";

struct HttpLimitsConfig {
  Bytes max_request_size = 64_KiB;  // The body of an API request.
  int max_connections = 16'000;     // For each node.
  Duration idle_timeout = 60s;
  // Replaces it after a call for an admitted stream, so that a seek needs no handshakes.
  Duration viewer_idle_timeout = 3h;
  // The addresses and CIDR blocks whose X-Forwarded-For states the viewer's address.
  std::vector<std::string> trusted_proxies;
};

// A controller deletes the oldest archived events once either limit is exceeded.
struct AuditConfig {
  Duration retention = 30 * 24h;
  Bytes max_size = 16_GiB;
};

struct CatalogConfig {
  std::filesystem::path directory;  // Read-only generated catalog files; empty if there are none.
  int replica_count = 3;  // May exceed the number of origins; each then holds every title.
  // How long origins keep a replaced, removed or surplus replica for the streams that play it.
  Duration retention = 24h;
};

struct RegionConfig {
  std::string name;
  uint32_t shard = 0;
  std::vector<std::string> subnets;  // Valid IPv4 or IPv6 CIDR blocks of the region's viewers.
  // Other regions of the same shard, in order of preference. Their relays serve this region's
  // viewers while its own are down or full.
  std::vector<std::string> fallback_regions;
};

// The union of the addresses of up to three sources; see docs/rights.md.
struct TerritoryConfig {
  std::string name;
  std::vector<std::string> subnets;
  std::filesystem::path subnet_file;
  std::filesystem::path maxmind_file;
  std::vector<std::string> countries;  // ISO 3166-1 alpha-2 codes, for maxmind_file.
};

struct NodeConfig {
  std::string name;                        // Unique across roles.
  std::string host = "127.0.0.1";          // The name or address at which other nodes reach it.
  std::string bind_address = "127.0.0.1";  // The IP address of all its listeners.
  uint16_t http_port = 0;
  std::string public_url;  // Use ClusterConfig::GetPublicUrl.
  std::filesystem::path data_directory;

  // Returns "host:port", with an IPv6 address in brackets.
  std::string FormatAddress(uint16_t port) const;
};

struct StoreConfig : NodeConfig {
  uint16_t client_port = 0;  // etcd's.
  uint16_t peer_port = 0;    // etcd's.
  Bytes quota = 8_GiB;       // The size limit of etcd's database.
};

struct ControllerConfig : NodeConfig {
  uint32_t shard = 0;
  uint16_t control_port = 0;  // Relays and origins connect to it.
};

// What relays and origins have in common. A link rate is the wire rate, with headers.
struct DataNodeConfig : NodeConfig {
  // Equal for nodes that can fail together.
  const std::string& GetFailureDomain() const {
    return failure_domain.empty() ? host : failure_domain;
  }

  std::string failure_domain;  // Use GetFailureDomain.
  uint16_t probe_port = 0;
  Rate egress;
  int worker_count = 1;
};

// The environment variable that names a file with the rate of an origin's emulated disk: an int64_t
// of bits per second, which is 0 for no emulation.
inline constexpr const char* kEmulatedDiskVariable = "WAVELENGTH_EMULATED_DISK";

struct OriginConfig : DataNodeConfig {
  uint16_t data_port = 0;        // Range reads from relays.
  std::string site = "default";  // Its data center.
  // The initial read rate of its disk in a scenario. No file has it, so no node knows it.
  std::optional<Rate> emulated_disk_rate;
};

struct RelayConfig : DataNodeConfig {
  std::string region;
  Rate ingress;
  Bytes buffer_size;
  // The part of the buffer that the relay makes resident before it serves.
  Bytes preallocated_buffer_size;
};

struct ClusterConfig {
  // Read these with ReadSecretFile.
  std::filesystem::path secret_file;            // Signs URLs and authenticates node connections.
  std::filesystem::path operator_token_file;    // The bearer token of operator and ingest requests.
  std::filesystem::path viewer_token_key_file;  // If not empty, viewers need a signed token.

  double byte_scale = 1;
  // If false, nodes measure nothing and report their configured rates, so a drop goes unnoticed.
  bool measure_capacity = true;
  std::optional<TlsConfig> tls;
  HttpLimitsConfig http;
  AuditConfig audit;
  AdmissionConfig admission;
  CatalogConfig catalog;

  std::vector<RegionConfig> regions;
  std::vector<TerritoryConfig> territories;
  std::vector<StoreConfig> stores;
  std::vector<ControllerConfig> controllers;
  std::vector<OriginConfig> origins;
  std::vector<RelayConfig> relays;
  std::vector<SharedLink> declared_links;

  // The declared links, then "SITE/uplink" for each site and "REGION/downlink" for each region.
  std::vector<SharedLink> ListSharedLinks() const;
  SharedLinkNodes ListLinkNodes(const SharedLink& link) const;

  // Shards are numbered from 0, and each has at least one controller.
  uint32_t GetShardCount() const;

  // `region` must be the name of one of `regions`.
  uint32_t GetShardOfRegion(std::string_view region) const;

  // Stores, controllers, origins and relays, in this order. The pointers point into this object.
  std::vector<const NodeConfig*> ListNodes() const;

  // Whether `name` is a store or a controller.
  bool IsControlPlaneNode(std::string_view name) const;

  // The base URL, without a trailing slash, at which other nodes reach the HTTP listener of `node`.
  std::string GetInternalUrl(const NodeConfig& node) const;
  // The same for viewers and commands, which may be unable to reach the internal URL.
  std::string GetPublicUrl(const NodeConfig& node) const;
};

// Returns a pointer to the region or node of `entries` that is called `name`, or kNotFound.
// `kind` is for the message: FindConfigEntry(config.relays, "relay", name).
template <typename T>
Result<const T*> FindConfigEntry(const std::vector<T>& entries, std::string_view kind,
                                 std::string_view name) {
  const auto entry = std::ranges::find(entries, name, &T::name);
  if (entry != entries.end()) return &*entry;
  return MakeError(ErrorCode::kNotFound, "the configuration has no {} named \"{}\"", kind, name);
}

// Parses and validates a configuration. It does not open the files that the configuration names.
Result<ClusterConfig> LoadClusterConfig(const std::filesystem::path& path);
Result<ClusterConfig> ParseClusterConfig(std::string_view text,
                                         const std::filesystem::path& base_directory);

// Returns TOML that LoadClusterConfig parses to `config`.
std::string FormatClusterConfig(ClusterConfig config);

// Reads or writes the keys that a [[link]] table has in both configurations and scenarios.
void MapDeclaredLink(TomlMapper& table, SharedLink& link);
// Checks the names of `config.declared_links`, and of the origins and regions that they list.
Status ValidateDeclaredLinks(const ClusterConfig& config);

bool IsIpAddress(const std::string& text);

// Returns a file's contents without surrounding white space. Refuses fewer than 16 characters.
Result<std::string> ReadSecretFile(const std::filesystem::path& path);

}  // namespace wavelength
