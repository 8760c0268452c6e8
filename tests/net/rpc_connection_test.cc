#include "net/rpc_connection.h"

#include <gmock/gmock.h>

#include <thread>

#include "net/authentication.h"
#include "tests/net/secret_files.h"
#include "tests/net/transport_fixture.h"

namespace wavelength {
namespace {

using testing::HasSubstr;

Task<> EchoMessages(StreamSocket socket, AuthenticatedPeer) {
  RpcConnection connection;
  const RpcConnection::MessageHandler echo = [&](std::string_view message) {
    connection.Send(message == "large" ? MakePayload(2000) : message);
    return Status();
  };
  co_await connection.Run(std::move(socket), echo);
}

Task<> StaySilent(StreamSocket, AuthenticatedPeer) { co_await SleepFor(1h); }

Status IgnoreMessage(std::string_view) { return {}; }

class RpcConnectionTest : public TransportTest {
 protected:
  Result<StreamSocket> Connect(AuthenticatedHandler handler) {
    const SecretFiles files(KeyTree::Generate());
    server =
        StartAuthenticatedServer({.tls = GetTls()}, files.secret, "/", std::move(handler)).value();
    return RunBlocking(ConnectAuthenticated(server->address(), {files.secret, GetTls()}, "/", 10s));
  }

  std::unique_ptr<TcpServer> server;
};

INSTANTIATE_TEST_SUITE_P(Tls, RpcConnectionTest, testing::Bool());

TEST_P(RpcConnectionTest, DeliversMessagesFromAnotherThreadInOrder) {
  std::vector<std::string> sent{"", MakePayload(5'000'000)};
  for (size_t size = 0; size < 500; ++size) sent.push_back(MakePayload(size));
  RpcConnection connection;
  StreamSocket socket = Connect(EchoMessages).value();
  const std::jthread sender([&] {
    for (const std::string& message : sent) connection.Send(message);
  });
  std::vector<std::string> received;
  const Error error = RunBlocking(connection.Run(std::move(socket), [&](std::string_view message) {
    received.emplace_back(message);
    return received.size() < sent.size() ? Status() : MakeError(ErrorCode::kIo, "all received");
  }));
  EXPECT_THAT(error.message, HasSubstr("all received"));
  EXPECT_TRUE(received == sent);
}

TEST_P(RpcConnectionTest, FailsWhenThePeerIsSilent) {
  RpcConnection connection({.silence_timeout = 50ms});
  EXPECT_EQ(RunBlocking(connection.Run(Connect(StaySilent).value(), IgnoreMessage)).code,
            ErrorCode::kTimeout);
}

TEST_P(RpcConnectionTest, MeasuresTheSilenceOfItsPeerWhileItRuns) {
  RpcConnection connection({.max_message_size = 1_B, .silence_timeout = 1min});
  StreamSocket socket = Connect(StaySilent).value();
  EXPECT_EQ(connection.MeasureSilence(), 0s);
  const std::jthread observer([&] {
    while (connection.MeasureSilence() < 100ms) std::this_thread::sleep_for(10ms);
    connection.Send("over the limit");
  });
  EXPECT_THAT(RunBlocking(connection.Run(std::move(socket), IgnoreMessage)).message,
              HasSubstr("exceeds a limit"));
  EXPECT_EQ(connection.MeasureSilence(), 0s);
}

TEST_P(RpcConnectionTest, FailsWhenItsQueueOverflows) {
  RpcConnection connection({.max_queue_size = 1_KiB});
  for (int i = 0; i < 2; ++i) connection.Send(MakePayload(600));
  EXPECT_THAT(RunBlocking(connection.Run(Connect(EchoMessages).value(), IgnoreMessage)).message,
              HasSubstr("exceeds a limit"));
}

TEST_P(RpcConnectionTest, RejectsAnOversizedMessage) {
  RpcConnection connection({.max_message_size = 1_KiB});
  connection.Send("large");
  EXPECT_THAT(RunBlocking(connection.Run(Connect(EchoMessages).value(), IgnoreMessage)).message,
              HasSubstr("has 2000 bytes"));
}

}  // namespace
}  // namespace wavelength
