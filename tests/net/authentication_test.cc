#include "net/authentication.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>

#include "net/async_socket.h"
#include "protocol/protocol_version.h"
#include "tests/net/secret_files.h"
#include "tests/net/transport_fixture.h"

namespace wavelength {
namespace {

const std::string kRelayPath = FormatRelayKeyPath(0, "relay-0");

KeyTree MakeFlatSecret() { return KeyTree::Parse(GenerateSecret()).value(); }

Task<> RecordPeer(std::promise<AuthenticatedPeer>& result, StreamSocket, AuthenticatedPeer peer) {
  result.set_value(std::move(peer));
  co_return;
}

// Sends a challenge that starts with `prefix`, and returns the number of bytes that the peer sends
// after its own challenge, up to 1.
Task<size_t> ExchangeChallenges(StreamSocket stream, std::string prefix) {
  const Executor executor = co_await kCurrentExecutor;
  AsyncSocket socket(executor, std::move(stream));
  const Instant deadline = ReadClock() + 10s;
  std::string challenge = prefix + GenerateSecret();
  const std::string challenge_and_proof = challenge + std::string(Signer::kSignatureLength, '0');
  std::ignore = co_await socket.WriteAll(challenge_and_proof, deadline);
  std::ignore = co_await socket.ReadExactly(challenge, deadline);
  char byte = 0;
  const Status status = co_await socket.ReadExactly(std::span(&byte, 1), deadline);
  co_return status ? 1 : 0;
}

class AuthenticationTest : public TransportTest {
 protected:
  // Returns the client as the server of control connections sees it.
  static Result<AuthenticatedPeer> Connect(const SecretFiles& client, const SecretFiles& server,
                                           const std::string& key_path = kRelayPath) {
    std::promise<AuthenticatedPeer> peer;
    const auto listener = StartAuthenticatedServer({.tls = GetTls()}, server.secret, kNodeKeyPath,
                                                   std::bind_front(RecordPeer, std::ref(peer)))
                              .value();
    WL_RETURN_IF_ERROR(RunBlocking(
        ConnectAuthenticated(listener->address(), {client.secret, GetTls()}, key_path, 10s)));
    return peer.get_future().get();
  }
};

INSTANTIATE_TEST_SUITE_P(Tls, AuthenticationTest, testing::Bool());

TEST_P(AuthenticationTest, RejectsAnotherSecret) {
  for (const auto make_secret : {KeyTree::Generate, MakeFlatSecret}) {
    EXPECT_EQ(Connect(SecretFiles(make_secret()), SecretFiles(make_secret())).error().code,
              ErrorCode::kPermissionDenied);
  }
}

TEST_P(AuthenticationTest, ClientNamesAnotherProtocolVersion) {
  const SecretFiles files(MakeFlatSecret());
  for (const auto& [prefix, expected_message] : std::map<std::string, std::string>{
           {"WLN1", "protocol version 1 (release 0.3.0 or earlier), and this node version"},
           {"W99P", "protocol version 99, and this node version"},
           {"HTTP", "does not use the node protocol"}}) {
    const auto serve = [&prefix](StreamSocket socket, std::string, ConnectionSlot&) -> Task<> {
      co_await ExchangeChallenges(std::move(socket), prefix);
    };
    const auto server = TcpServer::Start({.tls = GetTls()}, serve).value();
    const Result<StreamSocket> socket = RunBlocking(
        ConnectAuthenticated(server->address(), {files.secret, GetTls()}, kRelayPath, 10s));
    EXPECT_THAT(socket.error().message, testing::HasSubstr(expected_message));
  }
}

TEST_P(AuthenticationTest, ServerAnswersOnlyTheProofOfItsOwnProtocolVersion) {
  const SecretFiles files(MakeFlatSecret());
  const auto server =
      StartAuthenticatedServer({.tls = GetTls()}, files.secret, kNodeKeyPath, nullptr).value();
  const auto get_reply_size = [&](const std::string& prefix) {
    StreamSocket socket = RunBlocking(ConnectTcp(server->address(), GetTls(), 10s)).value();
    return RunBlocking(ExchangeChallenges(std::move(socket), prefix));
  };
  EXPECT_EQ(get_reply_size(fmt::format("W{:02}P", kProtocolVersion)), 1);
  EXPECT_EQ(get_reply_size("WLN1"), 0);
  EXPECT_EQ(get_reply_size("W99P"), 0);
}

TEST_P(AuthenticationTest, NodeReplacesConnectionsThatDoNotAuthenticate) {
  const SecretFiles files(MakeFlatSecret());
  std::promise<AuthenticatedPeer> peer;
  const auto server =
      StartAuthenticatedServer({.tls = GetTls(), .max_connection_count = 5}, files.secret,
                               kNodeKeyPath, std::bind_front(RecordPeer, std::ref(peer)))
          .value();
  std::vector<StreamSocket> sockets(10);
  for (StreamSocket& socket : sockets) {
    socket = RunBlocking(ConnectTcp(server->address(), GetTls(), 10s)).value();
  }
  EXPECT_TRUE(RunBlocking(
      ConnectAuthenticated(server->address(), {files.secret, GetTls()}, kRelayPath, 10s)));
}

TEST_P(AuthenticationTest, RelayProvesOnlyItsOwnName) {
  const KeyTree root = KeyTree::Generate();
  const SecretFiles controller(root);
  const SecretFiles relay(root.Restrict(std::vector{kRelayPath, std::string(kProbeKeyPath)}));
  const AuthenticatedPeer peer = Connect(relay, controller).value();
  EXPECT_TRUE(peer.HasKey(kRelayPath));
  EXPECT_FALSE(peer.HasKey(FormatRelayKeyPath(0, "relay-1")));
  EXPECT_FALSE(peer.HasKey(FormatRelayKeyPath(1, "relay-0")));
  EXPECT_FALSE(peer.HasKey(FormatOriginKeyPath("relay-0")));
  EXPECT_FALSE(Connect(relay, controller, std::string(kProbeKeyPath)));
  EXPECT_FALSE(
      Connect(relay, controller, kRelayPath + "/x")->HasKey(FormatRelayKeyPath(0, "relay-0/x")));
}

TEST_P(AuthenticationTest, AcceptsBothSecretsDuringARotation) {
  const KeyTree old_tree = MakeFlatSecret();
  const KeyTree new_tree = KeyTree::Generate();
  const SecretFiles old_client(old_tree);
  const SecretFiles new_client(new_tree);
  SecretFiles server(old_tree);
  EXPECT_FALSE(Connect(new_client, server));

  WriteFileAtomically(GetNextSecretPath(server.path), new_tree.Format()).value();
  server.secret = ClusterSecret::Load(server.path, {}).value();
  EXPECT_FALSE(Connect(old_client, server)->key_path);
  EXPECT_EQ(Connect(new_client, server)->key_path, kRelayPath);
}

}  // namespace
}  // namespace wavelength
