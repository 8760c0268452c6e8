#include "node/driver/peer_authorizer.h"

#include "net/connection_registry.h"

namespace wavelength {
namespace {

std::string FormatProbeToken(std::string_view server_key_path, std::string_view client,
                             const Signer& signer) {
  return fmt::format("{}.{}", client,
                     signer.SignMessage("probe", fmt::format("{} {}", server_key_path, client)));
}

// Both are empty for kProbeKeyPath itself.
std::string_view GetToken(std::string_view key_path) {
  return key_path.substr(std::min(key_path.size(), kProbeKeyPath.size() + 1));
}
std::string_view GetClient(std::string_view token) { return token.substr(0, token.rfind('.')); }

}  // namespace

std::string SignProbeToken(const ClusterSecret& secret, std::string_view server_key_path,
                           std::string_view client) {
  return FormatProbeToken(server_key_path, client, secret.GetSigner(server_key_path));
}

void PeerAuthorizer::HandleCommand(const pb::NodeCommand& command) {
  if (!command.has_revoked_nodes()) return;
  revoked_nodes_.SetNames(command.shard(), command.revoked_nodes().names());
  if (command.revoked_nodes().names().empty()) return;
  secret_.connections().CloseConnections([this](const AuthenticatedConnection& connection) {
    return !connection.renew && !connection.is_flat &&
           IsWithinKeyPath(connection.key_path, kProbeKeyPath) &&
           revoked_nodes_.Contains(GetClient(GetToken(connection.key_path)));
  });
}

bool PeerAuthorizer::MayProbe(const AuthenticatedPeer& peer) const {
  if (!peer.key_path) return true;  // A flat secret yields every token.
  const std::string_view token = GetToken(*peer.key_path);
  const std::string_view client = GetClient(token);
  const bool is_valid = secret_.GetSigner(key_path_).HasSigned(
      token, std::bind_front(FormatProbeToken, key_path_, client));
  return is_valid && !revoked_nodes_.Contains(client);
}

}  // namespace wavelength
