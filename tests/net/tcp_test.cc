#include "net/tcp.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include "base/file.h"

namespace wavelength {
namespace {

Task<> HoldConnection(StreamSocket, std::string) { co_await SleepFor(1h); }

class LowDescriptorLimitTest : public testing::Test {
 protected:
  LowDescriptorLimitTest() {
    getrlimit(RLIMIT_NOFILE, &original_limit_);
    const rlimit limit{400, original_limit_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  ~LowDescriptorLimitTest() override { setrlimit(RLIMIT_NOFILE, &original_limit_); }

 private:
  rlimit original_limit_{};
};

TEST_F(LowDescriptorLimitTest, ConnectionsLeaveDescriptorsForFiles) {
  const auto server = TcpServer::Start({}, HoldConnection).value();
  std::vector<Result<StreamSocket>> sockets;
  while (sockets.empty() || sockets.back()) {
    sockets.push_back(RunBlocking(ConnectTcp(server->address(), nullptr, 10s)));
  }
  EXPECT_THAT(sockets.back().error().message, testing::HasSubstr("too near the limit"));
  EXPECT_TRUE(OpenFile("/dev/null", O_RDONLY));
}

}  // namespace
}  // namespace wavelength
