#include "net/authentication.h"

#include <spdlog/spdlog.h>

#include "net/async_socket.h"
#include "protocol/tokens.h"

namespace wavelength {
namespace {

constexpr std::string_view kProtocolVersion = "WLN1";
constexpr Duration kAcceptTimeout = 5s;

// Each side sends the version and a nonce, and then its signature of both nonces. The signature
// names the signer's role, so it cannot be reflected.
Task<Result<StreamSocket>> AuthenticatePeer(StreamSocket stream, const Signer& signer,
                                            bool is_server, Instant deadline) {
  const Executor executor = co_await kCurrentExecutor;
  AsyncSocket socket(executor, std::move(stream));
  const std::string challenge = fmt::format("{}{}", kProtocolVersion, GenerateSecret());
  std::string peer_challenge(challenge.size(), '\0');
  WL_CO_RETURN_IF_ERROR(co_await socket.WriteAll(challenge, deadline));
  WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(peer_challenge, deadline));
  if (!peer_challenge.starts_with(kProtocolVersion)) {
    co_return MakeInvalidArgument("the peer does not use the node protocol {}", kProtocolVersion);
  }

  const std::string nonces = is_server ? peer_challenge + challenge : challenge + peer_challenge;
  const std::string proof = signer.SignMessage(is_server ? "server" : "client", nonces);
  const std::string expected_proof = signer.SignMessage(is_server ? "client" : "server", nonces);
  std::string peer_proof(proof.size(), '\0');
  WL_CO_RETURN_IF_ERROR(co_await socket.WriteAll(proof, deadline));
  WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(peer_proof, deadline));
  if (!AreSecretsEqual(peer_proof, expected_proof)) {
    co_return MakeError(ErrorCode::kPermissionDenied, "the peer has a different cluster secret");
  }
  co_return socket.Release();
}

Task<> ServePeer(const Signer& signer, const TcpServer::Handler& handler, StreamSocket stream,
                 std::string peer_ip) {
  Result<StreamSocket> socket =
      co_await AuthenticatePeer(std::move(stream), signer, true, ReadClock() + kAcceptTimeout);
  if (socket) {
    co_await handler(std::move(*socket), std::move(peer_ip));
  } else if (socket.error().code == ErrorCode::kPermissionDenied) {
    spdlog::warn("Refused a node connection from {}: {}", peer_ip, socket.error().message);
  }
}

}  // namespace

Task<Result<StreamSocket>> ConnectAuthenticated(std::string address, NodeCredentials credentials,
                                                Duration timeout) {
  const Instant deadline = ReadClock() + timeout;
  WL_CO_ASSIGN_OR_RETURN(StreamSocket socket,
                         co_await ConnectTcp(address, credentials.tls, timeout));
  const Signer signer(credentials.cluster_secret);
  co_return co_await AuthenticatePeer(std::move(socket), signer, false, deadline);
}

Result<std::unique_ptr<TcpServer>> StartAuthenticatedServer(const ListenOptions& options,
                                                            std::string_view cluster_secret,
                                                            TcpServer::Handler handler) {
  return TcpServer::Start(options, [signer = Signer(cluster_secret), handler = std::move(handler)](
                                       StreamSocket socket, std::string peer_ip) {
    return ServePeer(signer, handler, std::move(socket), std::move(peer_ip));
  });
}

}  // namespace wavelength
