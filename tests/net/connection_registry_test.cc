#include "net/connection_registry.h"

#include <gtest/gtest.h>

#include <future>

#include "net/authentication.h"
#include "tests/base/wait_until.h"
#include "tests/net/secret_files.h"

namespace wavelength {
namespace {

const std::string kPath = FormatRelayKeyPath(0, "relay-0");

Task<> TakeSocket(std::promise<StreamSocket>& result, StreamSocket socket, AuthenticatedPeer) {
  result.set_value(std::move(socket));
  co_return;
}

void WriteSecret(const SecretFiles& files, const KeyTree& current, const KeyTree* previous) {
  WriteFileAtomically(files.path, current.Format()).value();
  const std::string previous_path = files.path.string() + ".previous";
  (previous ? WriteFileAtomically(previous_path, previous->Format())
            : RemoveRecursively(previous_path))
      .value();
}

class ConnectionRegistryTest : public testing::TestWithParam<bool> {
 protected:
  ConnectionRegistryTest() {
    listener = StartAuthenticatedServer({}, server.secret, kNodeKeyPath,
                                        std::bind_front(TakeSocket, std::ref(accepted)))
                   .value();
    client_socket =
        RunBlocking(ConnectAuthenticated(listener->address(), {client.secret}, kPath, 30s)).value();
    server_socket = accepted.get_future().get();
  }

  void RotateSecret(const std::vector<const SecretFiles*>& nodes) {
    for (const KeyTree* previous : {&old_tree, static_cast<const KeyTree*>(nullptr)}) {
      for (const SecretFiles* files : nodes) WriteSecret(*files, new_tree, previous);
      ASSERT_TRUE(ReloadCredentials());
    }
  }

  const KeyTree old_tree =
      GetParam() ? KeyTree::Parse(GenerateSecret()).value() : KeyTree::Generate();
  const KeyTree new_tree = KeyTree::Generate();
  const SecretFiles server{old_tree};
  const SecretFiles client{old_tree};
  std::promise<StreamSocket> accepted;
  std::unique_ptr<TcpServer> listener;
  StreamSocket client_socket;
  StreamSocket server_socket;
};

INSTANTIATE_TEST_SUITE_P(FlatSecret, ConnectionRegistryTest, testing::Bool());

TEST_P(ConnectionRegistryTest, RotationOfBothNodesKeepsTheConnection) {
  RotateSecret({&server, &client});
  EXPECT_FALSE(client_socket.HasPeerClosed());
  EXPECT_FALSE(server_socket.HasPeerClosed());
}

TEST_P(ConnectionRegistryTest, ServerClosesAClientWithTheOldSecret) {
  RotateSecret({&server});
  EXPECT_TRUE(WaitUntil([&] { return client_socket.HasPeerClosed(); }, 30s));
}

TEST_P(ConnectionRegistryTest, ClientClosesAServerWithTheOldSecret) {
  RotateSecret({&client});
  EXPECT_TRUE(WaitUntil([&] { return server_socket.HasPeerClosed(); }, 30s));
}

}  // namespace
}  // namespace wavelength
