#include "net/node_settings.h"

namespace wavelength {

Result<NodeCredentials> LoadNodeCredentials(const ClusterConfig& config) {
  NodeCredentials credentials;
  WL_ASSIGN_OR_RETURN(credentials.cluster_secret, ReadSecretFile(config.secret_file));
  if (const auto& tls = config.tls) {
    std::shared_ptr<const TlsContext> public_context;
    if (!tls->public_certificate_file.empty()) {
      WL_ASSIGN_OR_RETURN(
          public_context,
          TlsContext::Load(tls->ca_file, tls->public_certificate_file, tls->public_key_file));
    }
    WL_ASSIGN_OR_RETURN(credentials.tls, TlsContext::Load(tls->ca_file, tls->certificate_file,
                                                          tls->key_file, public_context));
  }
  return credentials;
}

ListenOptions MakeListenOptions(const NodeConfig& node, uint16_t port,
                                const NodeCredentials& credentials) {
  return {.address = NodeConfig{.host = node.bind_address}.FormatAddress(port),
          .tls = credentials.tls};
}

HttpServerOptions MakeHttpServerOptions(const ClusterConfig& config, const NodeConfig& node,
                                        const NodeCredentials& credentials) {
  HttpServerOptions options{.listen = MakeListenOptions(node, node.http_port, credentials),
                            .max_body_size = config.http.max_request_size,
                            .idle_timeout = config.http.idle_timeout};
  options.listen.max_connection_count = config.http.max_connections;
  return options;
}

}  // namespace wavelength
