#include "net/authentication.h"

#include <spdlog/spdlog.h>

#include "net/async_socket.h"
#include "net/connection_table.h"

// Each side sends a challenge (a version and a nonce), and then its signature of both challenges.
// The signature names the signer's role, so it cannot be reflected. A client whose secret is not
// flat sends kKeyedVersion, and its key's path after the nonce.
namespace wavelength {
namespace {

constexpr std::string_view kFlatVersion = "WLN1";
constexpr std::string_view kKeyedVersion = "WLN2";
constexpr Duration kAcceptTimeout = 5s;

std::string MakeChallenge(std::string_view version) {
  return fmt::format("{}{}", version, GenerateSecret());
}

Error MakeProtocolError() {
  return MakeInvalidArgument("the peer does not use the node protocol {}", kFlatVersion);
}

Error MakeSecretError() {
  return MakeError(ErrorCode::kPermissionDenied, "the peer has a different cluster secret");
}

struct ServerSettings {
  ClusterSecret cluster_secret;
  std::string key_path;
  AuthenticatedHandler handler;

  // Returns the signer of the accepted key with which `peer` has made `proof`.
  std::optional<Signer> FindSigner(const AuthenticatedPeer& peer, std::string_view challenges,
                                   std::string_view proof) const {
    const std::string path = peer.key_path.value_or(key_path);
    if (!IsWithinKeyPath(path, key_path)) return std::nullopt;
    const auto trees = cluster_secret.GetTrees();
    for (const KeyTree& tree : *trees) {
      const auto key = tree.is_flat() == !peer.key_path ? tree.FindKey(path) : std::nullopt;
      if (!key) continue;
      Signer signer(*key);
      if (AreSecretsEqual(proof, signer.SignMessage("client", challenges))) return signer;
    }
    return std::nullopt;
  }
};

// The client's proof comes first, because during a rotation it selects the key.
Task<Status> AuthenticateClient(AsyncSocket& socket, const ServerSettings& settings,
                                AuthenticatedPeer& peer, ConnectionSlot& slot) {
  const EvictableScope evictable(slot, socket.stream().descriptor());
  const Instant deadline = ReadClock() + kAcceptTimeout;
  const std::string challenge = MakeChallenge(kFlatVersion);
  std::string client_challenge(challenge.size(), '\0');
  WL_CO_RETURN_IF_ERROR(co_await socket.WriteAll(challenge, deadline));
  WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(client_challenge, deadline));
  if (client_challenge.starts_with(kKeyedVersion)) {
    std::string padded_path(kMaxKeyPathLength, '\0');
    WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(padded_path, deadline));
    client_challenge += padded_path;
    peer.key_path = padded_path.substr(0, padded_path.find('\0'));
  } else if (!client_challenge.starts_with(kFlatVersion)) {
    co_return MakeProtocolError();
  }

  std::string client_proof(Signer::kSignatureLength, '\0');
  WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(client_proof, deadline));
  const std::string challenges = client_challenge + challenge;
  const std::optional<Signer> signer = settings.FindSigner(peer, challenges, client_proof);
  // A refused client gets an invalid proof, from which it learns the cause.
  const std::string proof =
      signer ? signer->SignMessage("server", challenges) : std::string(client_proof.size(), '-');
  WL_CO_RETURN_IF_ERROR(co_await socket.WriteAll(proof, deadline));
  if (!signer) co_return MakeSecretError();
  co_return Status();
}

Task<> ServePeer(const ServerSettings& settings, StreamSocket stream, std::string peer_ip,
                 ConnectionSlot& slot) {
  const Executor executor = co_await kCurrentExecutor;
  AsyncSocket socket(executor, std::move(stream));
  AuthenticatedPeer peer{.ip = std::move(peer_ip)};
  const Status status = co_await AuthenticateClient(socket, settings, peer, slot);
  if (status) {
    co_await settings.handler(socket.Release(), std::move(peer));
  } else if (status.error().code == ErrorCode::kPermissionDenied) {
    spdlog::warn("Refused a node connection from {}: {}", peer.ip, status.error().message);
  }
}

}  // namespace

Task<Result<StreamSocket>> ConnectAuthenticated(std::string address, NodeCredentials credentials,
                                                std::string key_path, Duration timeout) {
  const Instant deadline = ReadClock() + timeout;
  const auto trees = credentials.cluster_secret.GetTrees();
  const std::optional<std::string> key = trees->front().FindKey(key_path);
  if (!key) co_return MakeError(ErrorCode::kPermissionDenied, "this node has no key {}", key_path);
  WL_CO_ASSIGN_OR_RETURN(StreamSocket stream,
                         co_await ConnectTcp(address, credentials.tls, timeout));
  const Executor executor = co_await kCurrentExecutor;
  AsyncSocket socket(executor, std::move(stream));

  const bool is_flat = trees->front().is_flat();
  std::string challenge = MakeChallenge(is_flat ? kFlatVersion : kKeyedVersion);
  std::string server_challenge(challenge.size(), '\0');
  key_path.resize(is_flat ? 0 : kMaxKeyPathLength);
  challenge += key_path;
  WL_CO_RETURN_IF_ERROR(co_await socket.WriteAll(challenge, deadline));
  WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(server_challenge, deadline));
  if (!server_challenge.starts_with(kFlatVersion)) co_return MakeProtocolError();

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

Result<std::unique_ptr<TcpServer>> StartAuthenticatedServer(const ListenOptions& options,
                                                            ClusterSecret cluster_secret,
                                                            std::string_view key_path,
                                                            AuthenticatedHandler handler) {
  const ServerSettings settings{std::move(cluster_secret), std::string(key_path),
                                std::move(handler)};
  return TcpServer::Start(
      options, [settings](StreamSocket socket, std::string peer_ip, ConnectionSlot& slot) {
        return ServePeer(settings, std::move(socket), std::move(peer_ip), slot);
      });
}

}  // namespace wavelength
