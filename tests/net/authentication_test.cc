#include "net/authentication.h"

#include <gtest/gtest.h>

#include <future>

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
