#include "node/driver/peer_authorizer.h"

#include "net/connection_registry.h"

namespace wavelength {
namespace {

// Longer than a takeover, during which no command arrives.
constexpr Duration kTokenlessTimeout = 5s;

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
  uint64_t& issuer_epoch = issuer_epochs_by_shard_[command.shard()];
  if (!command.read_tokens_by_origin().empty() || !command.probe_tokens_by_peer().empty())
    issuer_epoch = command.epoch();
  // A leader of release 0.2.0 issues no tokens.
  if (command.has_tokenless_nodes() || command.epoch() != issuer_epoch)
    tokenless_end_time_ = ReadClock() + kTokenlessTimeout;
  if (!command.has_revoked_nodes()) return;
  revoked_nodes_.SetNames(command.shard(), command.revoked_nodes().names());
  if (command.revoked_nodes().names().empty()) return;
  secret_.connections().CloseConnections([this](const AuthenticatedConnection& connection) {
    return !connection.renew && !connection.is_flat &&
           IsWithinKeyPath(connection.key_path, kProbeKeyPath) &&
           IsRefused(GetClient(GetToken(connection.key_path)));
  });
}

bool PeerAuthorizer::IsRefused(std::string_view name) const {
  return name.empty() ? ReadClock() >= tokenless_end_time_.load() : revoked_nodes_.Contains(name);
}

bool PeerAuthorizer::MayProbe(const AuthenticatedPeer& peer) const {
  if (!peer.key_path) return true;  // A flat secret yields every token.
  const std::string_view token = GetToken(*peer.key_path);
  const std::string_view client = GetClient(token);
  const bool is_valid = secret_.GetSigner(key_path_).HasSigned(
      token, std::bind_front(FormatProbeToken, key_path_, client));
  return !IsRefused(is_valid ? client : "");
}

}  // namespace wavelength
