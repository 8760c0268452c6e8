#include "replication/replication_context.h"

#include <spdlog/spdlog.h>

#include "catalog/catalog_file.h"
#include "net/node_settings.h"

namespace wavelength {

Result<std::unique_ptr<ReplicationContext>> ReplicationContext::Create(const ClusterConfig& config,
                                                                       const NodeConfig& node) {
  WL_ASSIGN_OR_RETURN(const BearerTokens replica_tokens, LoadReplicaTokens(config));
  WL_ASSIGN_OR_RETURN(const BearerTokens route_tokens,
                      config.IsControlPlaneNode(node.name)
                          ? BearerTokens::LoadFile(config.operator_token_file)
                          : replica_tokens);
  WL_ASSIGN_OR_RETURN(const NodeCredentials credentials, LoadNodeCredentials(config, node.name));
  ReplicaClient::ReadTokenSource get_read_token = &pb::OriginAddress::read_token;
  if (config.IsControlPlaneNode(node.name)) {
    get_read_token = [secret = credentials.cluster_secret, reader = node.name](const auto& origin) {
      return SignReadToken(secret, origin.name(), reader);
    };
  }
  std::unique_ptr<ReplicationContext> context(new ReplicationContext{
      config, route_tokens, credentials.cluster_secret,
      ReplicaClient(replica_tokens, credentials.tls, get_read_token),
      // After a power loss, a controller needs the titles of its streams before an origin runs.
      ReplicaDirectory(node.data_directory, /*is_durable=*/true)});
  WL_RETURN_IF_ERROR(context->directory.LoadVersions());
  return context;
}

Result<TitleList> ReplicationContext::OpenGeneratedTitles() const {
  if (config.catalog.directory.empty()) return TitleList();
  return OpenCatalogDirectory(config.catalog.directory);
}

bool FailureLog::CheckStatus(const Status& status, std::string_view operation) {
  constexpr Duration kLogInterval = 10s;
  if (!status && ReadClock() >= next_log_time_) {
    spdlog::warn("Cannot {}: {}", operation, status.error().message);
    next_log_time_ = ReadClock() + kLogInterval;
  }
  return status.has_value();
}

}  // namespace wavelength
