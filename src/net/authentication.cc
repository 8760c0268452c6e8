#include "net/authentication.h"

#include <spdlog/spdlog.h>

#include "base/number_text.h"
#include "net/async_socket.h"
#include "net/connection_registry.h"
#include "net/connection_table.h"
#include "protocol/protocol_version.h"

// Each side sends a challenge, and then its signature of both challenges. The signature names the
// signer's role, so it cannot be reflected. A challenge is "W", the protocol version in two digits,
// a ChallengeKind and a nonce. Its length is the same in every version, so that nodes of any two
// versions can report their mismatch.
namespace wavelength {
namespace {

enum class ChallengeKind : char {
  kPlain = 'P',  // Of a server, or of a client whose secret is flat.
  kKeyed = 'K',  // The path of the client's key follows.
  // That path follows, and then the challenge of an open connection, whose key it replaces.
  kRenewal = 'R',
};

constexpr size_t kChallengeKindIndex = 3;
constexpr std::string_view kFirstVersionPrefix = "WLN";
constexpr Duration kAcceptTimeout = 5s;
constexpr Duration kRenewalTimeout = 3s;

std::string MakeChallenge(ChallengeKind kind) {
  return fmt::format("W{:02}{}{}", kProtocolVersion, static_cast<char>(kind), GenerateSecret());
}

ChallengeKind GetChallengeKind(std::string_view challenge) {
  return ChallengeKind{challenge[kChallengeKindIndex]};
}

Status CheckProtocolVersion(std::string_view challenge) {
  const bool is_first_version = challenge.starts_with(kFirstVersionPrefix);
  const std::optional<int> version =
      is_first_version ? 1 : ParseNumber<int>(challenge.substr(1, kChallengeKindIndex - 1));
  if (!challenge.starts_with('W') || !version)
    return MakeInvalidArgument("the peer does not use the node protocol");
  if (version == kProtocolVersion) return {};
  return MakeError(ErrorCode::kPermissionDenied,
                   "the peer uses protocol version {}{}, and this node version {}; all nodes must "
                   "use one version, so follow the upgrade steps in the changelog",
                   *version, is_first_version ? " (release 0.3.0 or earlier)" : "",
                   kProtocolVersion);
}

Error MakeSecretError() {
  return MakeError(ErrorCode::kPermissionDenied, "the peer has a different cluster secret");
}

struct ServerSettings {
  ClusterSecret cluster_secret;
  std::string key_path;
  AuthenticatedHandler handler;
  PeerFilter is_permitted;

  // Returns the accepted key with which the client of `connection` has made `proof`.
  std::optional<std::string> FindKey(const AuthenticatedConnection& connection,
                                     std::string_view challenges, std::string_view proof) const {
    if (!IsWithinKeyPath(connection.key_path, key_path)) return std::nullopt;
    const auto trees = cluster_secret.GetTrees();
    for (const KeyTree& tree : *trees) {
      if (tree.is_flat() != connection.is_flat) continue;
      std::optional<std::string> key = tree.FindKey(connection.key_path);
      if (key && AreSecretsEqual(proof, Signer(*key).SignMessage("client", challenges))) return key;
    }
    return std::nullopt;
  }
};

// Returns whether the socket is to be served. The client's proof comes first, because during a
// rotation it selects the key.
Task<Result<bool>> AuthenticateClient(AsyncSocket& socket, const ServerSettings& settings,
                                      AuthenticatedPeer& peer, ConnectionSlot& slot) {
  const EvictableScope evictable(slot, socket.stream().descriptor());
  const Instant deadline = ReadClock() + kAcceptTimeout;
  const std::string challenge = MakeChallenge(ChallengeKind::kPlain);
  std::string client_challenge(challenge.size(), '\0');
  WL_CO_RETURN_IF_ERROR(co_await socket.WriteAll(challenge, deadline));
  WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(client_challenge, deadline));
  WL_CO_RETURN_IF_ERROR(CheckProtocolVersion(client_challenge));
  AuthenticatedConnection connection;
  connection.id = client_challenge;
  const bool is_renewal = GetChallengeKind(client_challenge) == ChallengeKind::kRenewal;
  if (GetChallengeKind(client_challenge) != ChallengeKind::kPlain) {
    std::string padded_path(kMaxKeyPathLength, '\0');
    WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(padded_path, deadline));
    client_challenge += padded_path;
    peer.key_path = padded_path.substr(0, padded_path.find('\0'));
  }
  if (is_renewal) {
    WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(connection.id, deadline));
    client_challenge += connection.id;
  }
  connection.key_path = peer.key_path.value_or(settings.key_path);
  connection.is_flat = !peer.key_path;

  std::string client_proof(Signer::kSignatureLength, '\0');
  WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(client_proof, deadline));
  const std::string challenges = client_challenge + challenge;
  const std::optional<std::string> key = settings.FindKey(connection, challenges, client_proof);
  connection.key = key.value_or("");
  ConnectionRegistry& registry = settings.cluster_secret.connections();
  // The registration comes first, so that a revocation between the two closes the connection.
  if (key && !is_renewal) registry.AddConnection(socket.stream().descriptor(), connection);
  const bool is_accepted =
      key && (is_renewal ? registry.RenewAcceptedConnection(connection)
                         : !settings.is_permitted || settings.is_permitted(peer));
  // A refused client gets an invalid proof, from which it learns the cause.
  const std::string proof = is_accepted ? Signer(*key).SignMessage("server", challenges)
                                        : std::string(client_proof.size(), '-');
  WL_CO_RETURN_IF_ERROR(co_await socket.WriteAll(proof, deadline));
  if (!key) co_return MakeSecretError();
  co_return is_accepted && !is_renewal;
}

Task<> ServePeer(const ServerSettings& settings, StreamSocket stream, std::string peer_ip,
                 ConnectionSlot& slot) {
  const Executor executor = co_await kCurrentExecutor;
  AsyncSocket socket(executor, std::move(stream));
  AuthenticatedPeer peer{.ip = std::move(peer_ip)};
  const Result<bool> is_served = co_await AuthenticateClient(socket, settings, peer, slot);
  if (is_served && *is_served) {
    co_await settings.handler(socket.Release(), std::move(peer));
  } else if (!is_served && is_served.error().code == ErrorCode::kPermissionDenied) {
    spdlog::warn("Refused a node connection from {}: {}", peer.ip, is_served.error().message);
  }
}

// The client's side of one connection.
struct ClientSettings {
  std::string address;
  std::shared_ptr<const TlsContext> tls;
  std::string key_path;

  // With the secret `tree`. `own_challenge` is from MakeChallenge, and `renewed_id` may be empty.
  Task<Result<StreamSocket>> Connect(const KeyTree& tree, const std::string& own_challenge,
                                     const std::string& renewed_id, Duration timeout) const {
    const Instant deadline = ReadClock() + timeout;
    const std::optional<std::string> key = tree.FindKey(key_path);
    if (!key)
      co_return MakeError(ErrorCode::kPermissionDenied, "this node has no key {}", key_path);
    WL_CO_ASSIGN_OR_RETURN(StreamSocket stream, co_await ConnectTcp(address, tls, timeout));
    const Executor executor = co_await kCurrentExecutor;
    AsyncSocket socket(executor, std::move(stream));

    std::string padded_path = key_path;
    padded_path.resize(
        GetChallengeKind(own_challenge) == ChallengeKind::kPlain ? 0 : kMaxKeyPathLength);
    const std::string challenge = own_challenge + padded_path + renewed_id;
    std::string server_challenge(own_challenge.size(), '\0');
    WL_CO_RETURN_IF_ERROR(co_await socket.WriteAll(challenge, deadline));
    WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(server_challenge, deadline));
    WL_CO_RETURN_IF_ERROR(CheckProtocolVersion(server_challenge));

    const Signer signer(*key);
    const std::string challenges = challenge + server_challenge;
    const std::string proof = signer.SignMessage("client", challenges);
    std::string server_proof(proof.size(), '\0');
    WL_CO_RETURN_IF_ERROR(co_await socket.WriteAll(proof, deadline));
    WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(server_proof, deadline));
    if (!AreSecretsEqual(server_proof, signer.SignMessage("server", challenges))) {
      co_return MakeSecretError();
    }
    co_return socket.Release();
  }
};

Task<Status> RenewConnection(const ClientSettings& client, const std::string& id,
                             const KeyTree& tree) {
  const std::string challenge = MakeChallenge(ChallengeKind::kRenewal);
  const Result<StreamSocket> socket = co_await client.Connect(tree, challenge, id, kRenewalTimeout);
  if (!socket) co_return socket.error().WithContext(client.address);
  co_return Status();
}

}  // namespace

Task<Result<StreamSocket>> ConnectAuthenticated(std::string address, NodeCredentials credentials,
                                                std::string key_path, Duration timeout) {
  if (credentials.get_key_path_suffix) key_path += credentials.get_key_path_suffix(address);
  const ClientSettings client{std::move(address), credentials.tls, std::move(key_path)};
  const auto trees = credentials.cluster_secret.GetTrees();
  const KeyTree& tree = trees->front();
  AuthenticatedConnection connection;
  connection.id = MakeChallenge(tree.is_flat() ? ChallengeKind::kPlain : ChallengeKind::kKeyed);
  const std::string no_id;
  WL_CO_ASSIGN_OR_RETURN(StreamSocket socket,
                         co_await client.Connect(tree, connection.id, no_id, timeout));
  connection.key_path = client.key_path;
  connection.key = tree.FindKey(client.key_path).value_or("");
  connection.renew = std::bind_front(RenewConnection, client, connection.id);
  credentials.cluster_secret.connections().AddConnection(socket.descriptor(),
                                                         std::move(connection));
  co_return socket;
}

Result<std::unique_ptr<TcpServer>> StartAuthenticatedServer(const ListenOptions& options,
                                                            ClusterSecret cluster_secret,
                                                            std::string_view key_path,
                                                            AuthenticatedHandler handler,
                                                            PeerFilter is_permitted) {
  const ServerSettings settings{std::move(cluster_secret), std::string(key_path),
                                std::move(handler), std::move(is_permitted)};
  return TcpServer::Start(
      options, [settings](StreamSocket socket, std::string peer_ip, ConnectionSlot& slot) {
        return ServePeer(settings, std::move(socket), std::move(peer_ip), slot);
      });
}

}  // namespace wavelength
