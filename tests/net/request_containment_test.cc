#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>
#include <sys/socket.h>

#include "net/async_socket.h"
#include "net/http_client.h"
#include "net/http_server.h"
#include "tests/base/wait_until.h"
#include "tests/net/transport_fixture.h"

namespace {

constexpr std::string_view kSilentHost = "silent.invalid";
std::atomic<bool> is_resolver_silent = false;

}  // namespace

// Replaces the C library's function, so that no test depends on a name server.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** result) {
  if (host != nullptr && host == kSilentHost) {
    std::ignore = wavelength::WaitUntil([] { return !is_resolver_silent; });
    return EAI_AGAIN;
  }
  const auto resolve = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  return resolve(host, service, hints, result);
}

namespace wavelength {
namespace {

using testing::StartsWith;

class RequestContainmentTest : public TransportTest {
 protected:
  RequestContainmentTest() {
    HttpRouter router;
    const auto fail = [](const ServerRequest&) -> HttpResponse {
      throw std::runtime_error("test");
    };
    router.AddRoute("GET", "/throws", MakeSyncHandler(fail));
    router.AddRoute("GET", "/throws-in-background", MakeBlockingHandler(fail));
    router.AddRoute("GET", "/ok", MakeBlockingHandler([](auto&) { return MakeEmptyResponse(); }));
    router.AddRoute("GET", "/poll", std::bind_front(&RequestContainmentTest::PollClient, this));
    server_ = StartHttpServer({.listen = {.tls = GetTls()}}, std::move(router)).value();
  }

  int FetchStatus(const std::string& target) {
    const std::string url = (GetParam() ? "https://" : "http://") + server_->address();
    return HttpClient(GetTls()).SendBlocking(url, {.target = target}).value().status;
  }

  enum class Ending { kNone, kHalfClose, kClose };

  // Sends each piece in a segment of its own, and returns all that the server sends.
  std::string SendPieces(const std::vector<std::string>& pieces, Ending ending = Ending::kNone) {
    StreamSocket stream = RunBlocking(ConnectTcp(server_->address(), GetTls(), 10s)).value();
    const auto exchange = [&]() -> Task<std::string> {
      AsyncSocket socket(co_await kCurrentExecutor, std::move(stream));
      const Instant deadline = ReadClock() + 30s;
      for (const std::string& piece : pieces) {
        co_await socket.WriteAll(piece, deadline);
        co_await SleepFor(2ms);
      }
      if (ending == Ending::kHalfClose) socket.stream().ShutdownWrite();
      has_client_ended_ = true;
      std::string received;
      for (std::string block(4096, '\0'); ending != Ending::kClose;) {
        const Result<size_t> size = co_await socket.ReadSome(block, deadline);
        if (!size || *size == 0) break;
        received.append(block, 0, *size);
      }
      co_return received;
    };
    return RunBlocking(exchange());
  }

  std::atomic<int> abandoned_count = 0;
  std::atomic<int> max_poll_count = 20;

 private:
  Task<HttpResponse> PollClient(ServerRequest& request) {
    while (!has_client_ended_) co_await SleepFor(1ms);
    for (int count = 0; count < max_poll_count && abandoned_count == 0; ++count) {
      abandoned_count += request.IsAbandoned();
      co_await SleepFor(5ms);
    }
    co_return MakeEmptyResponse();
  }

  std::atomic<bool> has_client_ended_ = false;
  std::unique_ptr<TcpServer> server_;
};

INSTANTIATE_TEST_SUITE_P(Transports, RequestContainmentTest, testing::Bool());

TEST_P(RequestContainmentTest, ExceptionFailsOnlyItsRequest) {
  EXPECT_EQ(FetchStatus("/throws"), 500);
  // More than the limit of concurrent blocking calls.
  for (int count = 0; count < 130; ++count) ASSERT_EQ(FetchStatus("/throws-in-background"), 500);
  EXPECT_EQ(FetchStatus("/ok"), 204);
}

TEST_P(RequestContainmentTest, HeaderLimitsHoldForAnySegmentation) {
  const auto send_fields = [&](const std::string& value, int count, int count_per_piece) {
    std::vector<std::string> pieces{"GET /ok HTTP/1.1\r\nHost: x\r\nConnection: close\r\na"};
    for (int index = 0; index < count; ++index) {
      if (index % count_per_piece == 0) pieces.emplace_back();
      pieces.back() += ":" + value + "\r\na";
    }
    pieces.emplace_back(":\r\n\r\n");
    return SendPieces(pieces);
  };
  EXPECT_THAT(send_fields("b", 100, 10), StartsWith("HTTP/1.1 204"));
  EXPECT_THAT(send_fields("", 3000, 250), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(send_fields(" b", 3000, 3000), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(send_fields(std::string(1000, 'b'), 20, 1), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(send_fields(std::string(1000, ' '), 20, 1), StartsWith("HTTP/1.1 431"));
}

TEST_P(RequestContainmentTest, HalfClosedRequestIsNotAbandoned) {
  EXPECT_THAT(SendPieces({"GET /poll HTTP/1.1\r\nHost: x\r\n\r\n"}, Ending::kHalfClose),
              StartsWith("HTTP/1.1 204 No Content\r\n"));
  EXPECT_EQ(abandoned_count, 0);
}

TEST_P(RequestContainmentTest, ClosedRequestIsAbandoned) {
  max_poll_count = 6000;
  SendPieces({"GET /poll HTTP/1.1\r\nHost: x\r\n\r\n"}, Ending::kClose);
  EXPECT_TRUE(WaitUntil([&] { return abandoned_count > 0; }));
}

TEST(HostResolverTest, SilentResolverExceedsNoTimeoutAndDelaysNoOtherName) {
  const auto server =
      TcpServer::Start({}, [](StreamSocket, std::string) -> Task<> { co_return; }).value();
  const std::string port = server->address().substr(server->address().rfind(':'));
  is_resolver_silent = true;
  const auto connect_both = [&]() -> Task<> {
    const auto silent = co_await ConnectTcp(std::string(kSilentHost) + port, nullptr, 50ms);
    EXPECT_THAT(silent.error().message, testing::HasSubstr("does not answer"));
    const auto other = co_await ConnectTcp("localhost" + port, nullptr, 10s);
    EXPECT_TRUE(other);
  };
  RunBlocking(connect_both());
  is_resolver_silent = false;
}

}  // namespace
}  // namespace wavelength
