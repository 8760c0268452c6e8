#include <gtest/gtest.h>

#include "net/async_socket.h"
#include "net/http_server.h"
#include "tests/base/wait_until.h"

namespace wavelength {
namespace {

// Exceeds the socket buffers of both ends.
constexpr size_t kLargeBodySize = 32 << 20;

class UnsentResponseTest : public testing::Test {
 protected:
  UnsentResponseTest() {
    HttpRouter router;
    for (const auto& [path, size] : {std::pair("/large", kLargeBodySize), {"/small", 1000}}) {
      router.AddRoute("GET", path, MakeSyncHandler([size = size](const ServerRequest&) {
                        return MakeTextResponse("text/plain", std::string(size, 'a'));
                      }));
    }
    server_ =
        StartHttpServer({.transfer_timeout = 10min, .max_unsent_size = 1_MiB}, std::move(router))
            .value();
  }

  // Returns the start of the status line, and leaves the connection open with the rest unread.
  std::string ReadStatus(std::string_view target) {
    StreamSocket stream = RunBlocking(ConnectTcp(server_->address(), nullptr, 30s)).value();
    const std::string request = fmt::format("GET {} HTTP/1.1\r\nHost: test\r\n\r\n", target);
    const auto exchange = [&]() -> Task<std::string> {
      AsyncSocket socket(co_await kCurrentExecutor, std::move(stream));
      const Instant deadline = ReadClock() + 30s;
      co_await socket.WriteAll(request, deadline);
      std::string status(12, '\0');
      co_await socket.ReadSome(status, deadline);
      sockets_.push_back(socket.Release());
      co_return status;
    };
    return RunBlocking(exchange());
  }

  std::unique_ptr<TcpServer> server_;
  std::vector<StreamSocket> sockets_;
};

TEST_F(UnsentResponseTest, RefusesOnlyLargeResponsesToAPeerWithManyConnections) {
  ASSERT_EQ(ReadStatus("/large"), "HTTP/1.1 200");
  for (int index = 0; index < 6; ++index) ASSERT_EQ(ReadStatus("/small"), "HTTP/1.1 200");
  EXPECT_EQ(ReadStatus("/large"), "HTTP/1.1 200");
  EXPECT_EQ(ReadStatus("/large"), "HTTP/1.1 503");
  EXPECT_EQ(ReadStatus("/small"), "HTTP/1.1 200");
}

TEST_F(UnsentResponseTest, AClosedConnectionReleasesItsBytes) {
  ASSERT_EQ(ReadStatus("/large"), "HTTP/1.1 200");
  for (int index = 0; index < 9; ++index) ASSERT_EQ(ReadStatus("/small"), "HTTP/1.1 200");
  ASSERT_EQ(ReadStatus("/large"), "HTTP/1.1 503");
  sockets_.erase(sockets_.begin());
  EXPECT_TRUE(WaitUntil([&] {
    sockets_.pop_back();
    return ReadStatus("/large") == "HTTP/1.1 200";
  }));
}

TEST(AllowedMethodsTest, NamesAMethodOfOverlappingRoutesOnce) {
  HttpRouter router;
  for (const char* pattern : {"/files/index", "/files/{name}"}) {
    router.AddRoute("GET", pattern, MakeSyncHandler([](auto&) { return MakeEmptyResponse(); }));
  }
  EXPECT_EQ(router.ListAllowedMethods("/files/index"), "GET, HEAD");
}

}  // namespace
}  // namespace wavelength
