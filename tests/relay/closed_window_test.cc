// How a relay learns whether the host of a viewer that does not read still answers.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <sys/socket.h>

#include <future>
#include <thread>

#include "net/tcp.h"
#include "relay/driver/viewer_connection.h"
#include "tests/node/test_media.h"

namespace wavelength {
namespace {

bool WaitUntil(const auto& condition) {
  const Instant deadline = ReadClock() + 60s;
  while (!condition()) {
    if (ReadClock() > deadline) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

class ClosedWindowTest : public testing::Test {
 protected:
  void Connect(bool writes_within_window) {
    std::promise<StreamSocket> accepted;
    const auto server = TcpServer::Start({}, [&](StreamSocket socket, std::string) -> Task<> {
      co_return accepted.set_value(std::move(socket));
    });
    viewer_ = RunBlocking(ConnectTcp(server.value()->address(), nullptr, 30s)).value();
    const ViewerConnection::Options options{.is_http_1_0 = true,
                                            .max_unsent_size = 256_KiB,
                                            .writes_within_window = writes_within_window};
    connection_.emplace(accepted.get_future().get(), options, meter_);
    connection_->BeginResponse({}, "relay-0");
    buffer_.Extend(kMediaSize);
    TransferIovecs iovecs;
    memory_.AppendIovecs({&buffer_, 0_B, kMediaSize}, iovecs);
    std::string_view rest = media_;
    for (const iovec& part : iovecs) {
      rest.remove_prefix(rest.copy(static_cast<char*>(part.iov_base), part.iov_len));
    }
  }

  // The body repeats media_.
  void WriteMore() {
    connection_->WritePendingOutput();
    const Bytes offset(written_size_.count() % kMediaSize.count());
    written_size_ += connection_->WriteBody(memory_, {&buffer_, offset, kMediaSize - offset});
  }

  bool FillWindow() {
    return WaitUntil([&] {
      WriteMore();
      return connection_->PollBacklog().is_window_closed;
    });
  }

  // The viewer's host then lacks the memory for the window that it has announced.
  void ShrinkReceiveBuffer() const {
    const int size = 1;
    setsockopt(viewer_.descriptor(), SOL_SOCKET, SO_RCVBUF, &size, sizeof(size));
  }

  void DropIncomingSegments() const {
    sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
    const sock_fprog program{1, &drop};
    ASSERT_EQ(
        setsockopt(viewer_.descriptor(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)),
        0);
  }

  static constexpr Bytes kMediaSize = 40_KiB;
  const std::string media_ = MakeMedia(0, 0_B, kMediaSize);
  BlockAllocator allocator_{4_KiB, 1_MiB};
  PoolMemory memory_ = PoolMemory::Map(1_MiB, 0_B).value();
  StreamBuffer buffer_{allocator_};
  TrafficMeter meter_{LinkDirection::kEgress};
  StreamSocket viewer_;
  std::optional<ViewerConnection> connection_;
  Bytes written_size_;
};

// Linux sends keepalives only on a socket without unsent bytes.
TEST_F(ClosedWindowTest, WritingWithinTheWindowLeavesNoByteUnsent) {
  Connect(/*writes_within_window=*/true);
  ASSERT_TRUE(FillWindow());
  for (int count = 0; count < 10; ++count) WriteMore();
  const TcpSendState state = GetTcpSendState(connection_->descriptor());
  if (state.is_window_retracted) GTEST_SKIP() << "the receiver's kernel has discarded a segment";
  EXPECT_GE(state.window_space, 0_B);
  EXPECT_TRUE(connection_->awaits_window());
  DropIncomingSegments();
  EXPECT_TRUE(WaitUntil([&] { return !connection_->PollBacklog().is_window_closed; }));
}

TEST_F(ClosedWindowTest, WritingWithinTheWindowDeliversEveryByteAfterAPause) {
  Connect(/*writes_within_window=*/true);
  ASSERT_TRUE(FillWindow());
  std::string received;
  const size_t size = (written_size_ + 1_MiB).count();
  ASSERT_TRUE(WaitUntil([&] {
    std::string input(1 << 16, '\0');
    received.append(input, 0, viewer_.Read(input).size);
    WriteMore();
    return received.size() >= size;
  }));
  std::string_view body = std::string_view(received).substr(received.find("\r\n\r\n") + 4);
  for (; body.size() >= media_.size(); body.remove_prefix(media_.size())) {
    ASSERT_TRUE(body.starts_with(media_));
  }
}

// Only the answer to a keepalive replaces a lost window update.
TEST_F(ClosedWindowTest, WritingWithinTheWindowSendsAKeepaliveAfterOneSecond) {
  Connect(/*writes_within_window=*/true);
  int idle_seconds = 0;
  socklen_t option_size = sizeof(idle_seconds);
  getsockopt(connection_->descriptor(), /*IPPROTO_TCP*/ 6, /*TCP_KEEPIDLE*/ 4, &idle_seconds,
             &option_size);
  EXPECT_EQ(idle_seconds, 1);
}

TEST_F(ClosedWindowTest, ARetractedWindowIsProbedWithinSeconds) {
  if (!CanLimitRetransmissionTimeout()) GTEST_SKIP() << "the kernel lacks TCP_RTO_MAX_MS";
  Connect(/*writes_within_window=*/false);
  ShrinkReceiveBuffer();
  ASSERT_TRUE(FillWindow());
  ASSERT_TRUE(GetTcpSendState(connection_->descriptor()).is_window_retracted);
  int limit_ms = 0;
  socklen_t option_size = sizeof(limit_ms);
  getsockopt(connection_->descriptor(), /*IPPROTO_TCP*/ 6, /*TCP_RTO_MAX_MS*/ 44, &limit_ms,
             &option_size);
  EXPECT_LT(limit_ms, 10'000);
  DropIncomingSegments();
  EXPECT_TRUE(WaitUntil([&] { return !connection_->PollBacklog().is_window_closed; }));
}

// An expected failure: such a kernel retransmits at intervals of up to 120 s.
TEST_F(ClosedWindowTest, ARetractedWindowTimesOutWithoutALimitOfTheRetransmissionTimeout) {
  Connect(/*writes_within_window=*/true);
  ShrinkReceiveBuffer();
  ASSERT_TRUE(FillWindow());
  if (!GetTcpSendState(connection_->descriptor()).is_window_retracted)
    GTEST_SKIP() << "the receiver's kernel has discarded no segment";
  DropIncomingSegments();
  std::this_thread::sleep_for(15s);
  const bool seems_alive = connection_->PollBacklog().is_window_closed;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(seems_alive), "seems_alive");
}

}  // namespace
}  // namespace wavelength
