#include "net/node_settings.h"

#include <unistd.h>

#include <algorithm>
#include <thread>

#include "net/tcp_socket.h"

namespace wavelength {

std::vector<std::string> ListKeyPaths(const ClusterConfig& config, std::string_view node_name) {
  if (FindConfigEntry(config.stores, "store", node_name)) return {};
  if (FindConfigEntry(config.origins, "origin", node_name)) {
    return {FormatOriginKeyPath(node_name), std::string(kOriginKeyPath),
            std::string(kProbeKeyPath)};
  }
  if (const auto relay = FindConfigEntry(config.relays, "relay", node_name)) {
    return {FormatRelayKeyPath(config.GetShardOfRegion((*relay)->region), node_name),
            FormatReadKeyPath(node_name), std::string(kProbeKeyPath)};
  }
  return {std::string(kRootKeyPath)};
}

Result<NodeCredentials> LoadNodeCredentials(const ClusterConfig& config,
                                            std::string_view node_name) {
  NodeCredentials credentials;
  if (const auto key_paths = ListKeyPaths(config, node_name); !key_paths.empty()) {
    WL_ASSIGN_OR_RETURN(credentials.cluster_secret,
                        ClusterSecret::Load(config.secret_file, key_paths));
  }
  if (!config.tls) return credentials;
  TlsConfig tls = *config.tls;
  std::string host;
  std::string public_host;
  for (const NodeConfig* node : config.ListNodes()) {
    if (node->name != node_name) continue;
    host = node->host;
    if (const auto url = SplitUrl(node->public_url)) public_host = GetAddressHost(url->address);
  }
  const bool serves_viewers = FindConfigEntry(config.controllers, "controller", node_name) ||
                              FindConfigEntry(config.relays, "relay", node_name);
  if (!serves_viewers && ::access(tls.public_certificate_file.c_str(), F_OK) != 0) {
    tls.public_certificate_file.clear();
  }
  WL_ASSIGN_OR_RETURN(credentials.tls, TlsContext::Load(tls.ca_file, tls.certificate_file,
                                                        tls.key_file, tls.public_certificate_file,
                                                        tls.public_key_file, host, public_host));
  return credentials;
}

ListenOptions MakeListenOptions(const NodeConfig& node, uint16_t port,
                                const NodeCredentials& credentials) {
  return {.address = NodeConfig{.host = node.bind_address}.FormatAddress(port),
          .tls = credentials.tls};
}

int ChooseViewerThreadCount() {
  constexpr int kMaxThreadCount = 6;  // Enough to saturate a controller's one core thread.
  return std::clamp(static_cast<int>(std::thread::hardware_concurrency()) / 2, 1, kMaxThreadCount);
}

HttpServerOptions MakeHttpServerOptions(const ClusterConfig& config, const NodeConfig& node,
                                        const NodeCredentials& credentials) {
  HttpServerOptions options{.listen = MakeListenOptions(node, node.http_port, credentials),
                            .max_body_size = config.http.max_request_size,
                            .idle_timeout = config.http.idle_timeout};
  options.listen.max_connection_count = config.http.max_connections;
  options.trusted_proxies = AddressSet(ParseAddressRanges(config.http.trusted_proxies).value());
  return options;
}

}  // namespace wavelength
