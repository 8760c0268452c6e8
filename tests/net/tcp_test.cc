#include "net/tcp.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/resource.h>

#include "base/file.h"
#include "net/connection_table.h"
#include "net/tcp_socket.h"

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

// Like a thread without CPU time, it does not close the connection after its eviction.
Task<> IgnoreEviction(StreamSocket socket, std::string, ConnectionSlot& slot) {
  const EvictableScope evictable(slot, socket.descriptor());
  co_await SleepFor(1h);
}

TEST_F(LowDescriptorLimitTest, PendingEvictionsLeaveDescriptorsForFiles) {
  const auto server = TcpServer::Start({}, IgnoreEviction, "busy").value();
  const TcpEndpoint endpoint =
      RunBlocking(ResolveAddress(server->address(), ReadClock() + 10s)).value().front();
  std::vector<FileDescriptor> clients(60);  // More than the descriptors that `files` leaves.
  for (FileDescriptor& client : clients)
    client = FileDescriptor(socket(endpoint.protocol().family(), SOCK_STREAM, 0));
  std::vector<FileDescriptor> files;
  while (files.empty() || !ExceedsDescriptorShare(files.back(), kIdleDescriptorShare))
    files.push_back(OpenFile("/dev/null", O_RDONLY).value());

  for (const FileDescriptor& client : clients)
    ASSERT_EQ(connect(client.get(), endpoint.data(), endpoint.size()), 0);

  const timeval timeout{.tv_sec = 10, .tv_usec = 0};
  setsockopt(clients.back().get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
  std::string reply(4, '\0');
  recv(clients.back().get(), reply.data(), reply.size(), MSG_WAITALL);
  EXPECT_EQ(reply, "busy");
  EXPECT_TRUE(OpenFile("/dev/null", O_RDONLY));
}

TEST(SourceAddressTest, RefusesAHostName) {
  EXPECT_THAT(SetSourceAddress("localhost").error().message, testing::HasSubstr("\"localhost\""));
}

[[noreturn]] void ExitWithLastByteOfSourceAddress() {
  const auto server = TcpServer::Start({}, HoldConnection).value();
  SetSourceAddress("127.0.0.9").value();
  const StreamSocket socket = RunBlocking(ConnectTcp(server->address(), nullptr, 10s)).value();
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  getsockname(socket.descriptor(), reinterpret_cast<sockaddr*>(&address), &size);
  _exit(static_cast<int>(ntohl(address.sin_addr.s_addr) & 0xff));
}

// The setting lasts for the process, so a child process makes it.
TEST(SourceAddressDeathTest, AppliesToLaterConnections) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(ExitWithLastByteOfSourceAddress(), testing::ExitedWithCode(9), "");
}

TEST(ConnectTcpTest, RepeatsALostSynAfterSynTimeout) {
  const TcpEndpoint any_port(boost::asio::ip::address_v4::loopback(), 0);
  const FileDescriptor listener = OpenSocket(any_port).value();
  ASSERT_EQ(bind(listener.get(), any_port.data(), any_port.size()), 0);
  ASSERT_EQ(listen(listener.get(), 0), 0);
  TcpEndpoint endpoint = any_port;
  socklen_t size = endpoint.size();
  getsockname(listener.get(), endpoint.data(), &size);
  const std::string address = fmt::format("127.0.0.1:{}", endpoint.port());

  // The kernel drops every SYN while this connection fills the accept queue.
  const StreamSocket queued = RunBlocking(ConnectTcp(address, nullptr, 10s)).value();
  const auto accept_queued = [&]() -> Task<> {
    co_await SleepFor(20ms);
    close(accept(listener.get(), nullptr, nullptr));
  };
  const auto connect_before_retransmission = [&]() -> Task<Result<StreamSocket>> {
    SpawnTask(co_await kCurrentExecutor, accept_queued());
    co_return co_await ConnectTcp(address, nullptr, 950ms, {}, /*syn_timeout=*/50ms);
  };
  EXPECT_TRUE(RunBlocking(connect_before_retransmission()));
}

}  // namespace
}  // namespace wavelength
