#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <latch>

#include "net/tcp.h"

namespace wavelength {
namespace {

// A controller restarts its vanish timeouts at each report, so one at the end would be too late.
TEST(BlockedLoopTest, ServerReportsOverloadRepeatedlyWhileOneThreadIsBlocked) {
  std::atomic<int> report_count = 0;
  std::promise<void> second_report;
  std::latch unblocked(1);
  const auto count_report = [&] {
    if (++report_count == 2) second_report.set_value();
  };
  const auto block_thread = [&](StreamSocket, std::string) -> Task<> {
    co_return unblocked.wait();
  };
  const auto server =
      TcpServer::Start({.thread_count = 2, .overload_listener = count_report}, block_thread)
          .value();
  const Result<StreamSocket> socket = RunBlocking(ConnectTcp(server->address(), nullptr, 30s));
  EXPECT_TRUE(socket);
  EXPECT_EQ(second_report.get_future().wait_for(30s), std::future_status::ready);
  unblocked.count_down();
}

}  // namespace
}  // namespace wavelength
