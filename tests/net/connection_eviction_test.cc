#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <poll.h>

#include <deque>

#include "net/http_client.h"
#include "net/http_server.h"
#include "tests/base/wait_until.h"
#include "tests/net/transport_fixture.h"

namespace wavelength {
namespace {

constexpr int kMaxConnectionCount = 30;
constexpr std::string_view kRequest = "GET /a HTTP/1.1\r\nHost: a\r\n\r\n";

class ConnectionEvictionTest : public TransportTest {
 protected:
  ConnectionEvictionTest() {
    HttpRouter router;
    router.AddRoute("GET", "/a", MakeSyncHandler([](ServerRequest& request) {
                      return MakeEmptyResponse(request.IsServerBusy() ? 503 : 204);
                    }));
    router.AddRoute("GET", "/wait", [this](ServerRequest&) -> Task<HttpResponse> {
      ++waiting_count_;
      co_await SleepFor(1h);
      co_return MakeEmptyResponse();
    });
    HttpServerOptions options{.listen = {.tls = GetTls(),
                                         .thread_count = 2,
                                         .max_connection_count = kMaxConnectionCount}};
    server_ = StartHttpServer(options, router).value();
  }

  StreamSocket& OpenConnection(std::string_view text, bool completes_handshake = true) {
    const auto tls = completes_handshake ? GetTls() : nullptr;
    StreamSocket& socket =
        sockets_.emplace_back(RunBlocking(ConnectTcp(server_->address(), tls, 10s)).value());
    socket.Write(text);
    return socket;
  }

  // Opens a connection from another loopback address, and sends nothing.
  void OpenConnectionFrom(const char* source_ip) {
    FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {inet_addr(source_ip)}};
    const auto* pointer = reinterpret_cast<const sockaddr*>(&address);
    ASSERT_EQ(bind(descriptor.get(), pointer, sizeof address), 0);
    const std::string& target = server_->address();
    address.sin_addr = {inet_addr("127.0.0.1")};
    address.sin_port = htons(std::stoi(target.substr(target.rfind(':') + 1)));
    ASSERT_EQ(connect(descriptor.get(), pointer, sizeof address), 0);
    sockets_.emplace_back(std::move(descriptor));
  }

  int SendRequest() {
    const std::string url = (GetParam() ? "https://" : "http://") + server_->address();
    const Result<HttpResponse> response = HttpClient(GetTls()).SendBlocking(url, {.target = "/a"});
    return response ? response->status : 0;
  }

  int64_t CountOpenConnections() const {
    return std::ranges::count(sockets_, false, &StreamSocket::HasPeerClosed);
  }

  std::atomic<int> waiting_count_ = 0;
  std::unique_ptr<TcpServer> server_;
  std::deque<StreamSocket> sockets_;
};

INSTANTIATE_TEST_SUITE_P(Tls, ConnectionEvictionTest, testing::Bool());

TEST_P(ConnectionEvictionTest, CallerReplacesEveryKindOfWaitingConnection) {
  const std::vector<std::pair<std::string_view, bool>> kinds{
      {"", false},
      {"", true},
      {kRequest, true},
      {"GET /a HTT", true},
      {"GET /a HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n{", true}};
  for (const auto& [text, completes_handshake] : kinds) {
    for (int count = 0; count < 2 * kMaxConnectionCount; ++count) {
      OpenConnection(text, completes_handshake);
    }
    EXPECT_EQ(SendRequest(), 204) << text;
    EXPECT_TRUE(WaitUntil([&] { return CountOpenConnections() < kMaxConnectionCount; }));
    EXPECT_FALSE(sockets_.back().HasPeerClosed());
  }
}

TEST_P(ConnectionEvictionTest, FloodFromOneAddressSparesTheCallersOfOthers) {
  const StreamSocket& caller = OpenConnection("");
  for (int count = 0; count < 3 * kMaxConnectionCount; ++count) OpenConnectionFrom("127.0.0.9");
  ASSERT_TRUE(WaitUntil([&] { return CountOpenConnections() == kMaxConnectionCount; }));
  EXPECT_FALSE(caller.HasPeerClosed());
}

TEST_P(ConnectionEvictionTest, RequestsInProgressAreKeptAndMakeTheServerBusy) {
  constexpr int kWaitingCount = kMaxConnectionCount - 5;
  for (int count = 0; count < kWaitingCount; ++count) {
    OpenConnection("GET /wait HTTP/1.1\r\nHost: a\r\n\r\n");
  }
  ASSERT_TRUE(WaitUntil([&] { return waiting_count_ == kWaitingCount; }));
  for (int count = 0; count < kMaxConnectionCount; ++count) OpenConnection("");
  EXPECT_EQ(SendRequest(), 503);
  for (int index = 0; index < kWaitingCount; ++index) EXPECT_FALSE(sockets_[index].HasPeerClosed());
}

}  // namespace
}  // namespace wavelength
