#include "client/driver/relay_connector.h"

#include <gtest/gtest.h>

#include <atomic>

#include "net/async_socket.h"
#include "net/client_hello.h"
#include "net/tcp.h"

namespace wavelength {
namespace {

UrlParts MakeUrl(const TcpServer& server) { return SplitUrl("http://" + server.address()).value(); }

Task<> HoldConnection(StreamSocket, std::string) { co_await SleepFor(1h); }

Task<bool> WaitUntil(std::function<bool()> predicate) {
  for (const Instant deadline = ReadClock() + 10s; !predicate() && ReadClock() < deadline;) {
    co_await SleepFor(1ms);
  }
  co_return predicate();
}

Task<bool> ConnectEarly(UrlParts url, const std::atomic<int>& connection_count) {
  const Executor executor = co_await kCurrentExecutor;
  const auto connector = RelayConnector::Start(executor, url, nullptr, 1h);
  const bool is_accepted = co_await WaitUntil([&] { return connection_count == 1; });
  EXPECT_TRUE(is_accepted);
  EXPECT_TRUE(connector->IsUsableFor(url));
  EXPECT_FALSE(connector->IsUsableFor(SplitUrl("http://other-relay:1").value()));
  bool has_socket = false;
  connector->AwaitConnection([&](Result<StreamSocket> socket) { has_socket = socket.has_value(); });
  EXPECT_FALSE(has_socket);
  co_return co_await WaitUntil([&] { return has_socket; });
}

Task<bool> WaitUntilUnusable(UrlParts url) {
  const Executor executor = co_await kCurrentExecutor;
  const auto connector = RelayConnector::Start(executor, url, nullptr, 1h);
  co_return co_await WaitUntil([&] { return !connector->IsUsableFor(url); });
}

struct SilentRelayState {
  std::atomic<bool> has_deferrable_hello = false;
  std::atomic<bool> is_closed = false;
};

Task<> ReadUntilClosed(StreamSocket stream, SilentRelayState& state) {
  const Executor executor = co_await kCurrentExecutor;
  AsyncSocket socket(executor, std::move(stream));
  std::string input;
  std::string buffer(4096, '\0');
  while (true) {
    const Result<size_t> size = co_await socket.ReadSome(buffer, ReadClock() + 1h);
    if (!size || *size == 0) break;
    input.append(buffer, 0, *size);
    state.has_deferrable_hello =
        SummarizeClientHello(input).urgency == HandshakeUrgency::kDeferrable;
  }
  state.is_closed = true;
}

Task<bool> AbandonHandshake(UrlParts url, const SilentRelayState& state) {
  const Executor executor = co_await kCurrentExecutor;
  auto connector = RelayConnector::Start(executor, url, TlsContext::Load({}).value(), 1h, 1h,
                                         HandshakeUrgency::kDeferrable);
  const bool has_hello = co_await WaitUntil([&] { return state.has_deferrable_hello.load(); });
  EXPECT_TRUE(has_hello);
  EXPECT_FALSE(state.is_closed);
  connector.reset();
  co_return co_await WaitUntil([&] { return state.is_closed.load(); });
}

TEST(RelayConnectorTest, DestructionEndsAnUnfinishedHandshake) {
  SilentRelayState state;
  const auto server = TcpServer::Start({}, [&](StreamSocket socket, const std::string&) {
                        return ReadUntilClosed(std::move(socket), state);
                      }).value();
  EXPECT_TRUE(
      RunBlocking(AbandonHandshake(SplitUrl("https://" + server->address()).value(), state)));
}

Task<> CloseLate(StreamSocket, std::string) {
  co_await SleepFor(2 * RelayConnector::kSlowHandshakeTime);
}

Task<bool> IsHandshakeSlow(UrlParts url, Duration timeout) {
  const Executor executor = co_await kCurrentExecutor;
  const auto connector =
      RelayConnector::Start(executor, url, TlsContext::Load({}).value(), 1h, timeout);
  bool is_slow = false;
  connector->SetSlowHandshakeListener([&] { is_slow = true; });
  const bool has_failed = co_await WaitUntil([&] { return !connector->IsUsableFor(url, 1h); });
  EXPECT_TRUE(has_failed);
  co_return is_slow;
}

TEST(RelayConnectorTest, ReportsAShedHandshakeAsSlowButNotOneAtAPausedRelay) {
  const auto busy = TcpServer::Start({}, CloseLate).value();
  EXPECT_TRUE(RunBlocking(IsHandshakeSlow(SplitUrl("https://" + busy->address()).value(), 1h)));
  const auto paused = TcpServer::Start({}, HoldConnection).value();
  EXPECT_FALSE(
      RunBlocking(IsHandshakeSlow(SplitUrl("https://" + paused->address()).value(), 1200ms)));
}

TEST(RelayConnectorTest, KeepsAnEarlyConnectionUntilItIsAwaited) {
  std::atomic<int> connection_count = 0;
  const auto server = TcpServer::Start({}, [&](StreamSocket socket, std::string peer_ip) {
                        ++connection_count;
                        return HoldConnection(std::move(socket), std::move(peer_ip));
                      }).value();
  EXPECT_TRUE(RunBlocking(ConnectEarly(MakeUrl(*server), connection_count)));
  EXPECT_EQ(connection_count, 1);
}

TEST(RelayConnectorTest, EarlyConnectionThatTheRelayHasClosedIsNotUsed) {
  const auto server =
      TcpServer::Start({}, [](StreamSocket, std::string) -> Task<> { co_return; }).value();
  EXPECT_TRUE(RunBlocking(WaitUntilUnusable(MakeUrl(*server))));
}

}  // namespace
}  // namespace wavelength
