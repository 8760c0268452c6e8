#include "relay/driver/viewer_connection.h"

#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "base/unit_text.h"
#include "net/tcp.h"
#include "node/driver/tcp_statistics.h"
#include "tests/node/test_media.h"

namespace wavelength {
namespace {

class ViewerConnectionTest : public testing::Test {
 protected:
  ViewerConnectionTest() {
    std::promise<StreamSocket> accepted;
    const auto server = TcpServer::Start({}, [&](StreamSocket socket, std::string) -> Task<> {
      co_return accepted.set_value(std::move(socket));
    });
    viewer_ = RunBlocking(ConnectTcp(server.value()->address(), nullptr, 30s)).value();
    const ViewerConnection::Options options{.max_unsent_size = 256_KiB};
    connection_.emplace(accepted.get_future().get(), options, meter_);
    connection_->BeginResponse({}, "relay-0");
    connection_->WritePendingOutput();
    ReadUntilAcknowledged();
  }

  // Writes from a buffer that is freed at once, as a stream's is.
  void WriteBody(std::string_view body, bool is_last = false) {
    StreamBuffer buffer(allocator_);
    const BufferRange range{&buffer, 0_B, buffer.Extend(1_B * body.size())};
    TransferIovecs iovecs;
    memory_.AppendIovecs(range, iovecs);
    for (const iovec& part : iovecs) {
      body.remove_prefix(body.copy(static_cast<char*>(part.iov_base), part.iov_len));
    }
    ASSERT_EQ(connection_->WriteBody(memory_, range, is_last), range.size);
  }

  std::string ReadUntilAcknowledged() {
    while (connection_->PollBacklog().unacknowledged_size > 0_B) std::this_thread::sleep_for(1ms);
    connection_->PollBacklog();
    std::string input(1 << 16, '\0');
    input.resize(viewer_.Read(input).size);
    return input;
  }

  const std::string media_ = MakeMedia(0, 0_B, 20_KiB);
  BlockAllocator allocator_{4_KiB, 1_MiB};
  PoolMemory memory_ = PoolMemory::Map(1_MiB, 0_B).value();
  TrafficMeter meter_{LinkDirection::kEgress};
  StreamSocket viewer_;
  std::optional<ViewerConnection> connection_;
};

TEST_F(ViewerConnectionTest, ReusingABlockDoesNotChangeTheBytesWrittenFromIt) {
  const std::string other_media = MakeMedia(0, 20_KiB, 20_KiB);
  WriteBody(media_);
  EXPECT_EQ(allocator_.GetAllocatedSize(), 0_B);
  WriteBody(other_media);
  EXPECT_TRUE(ReadUntilAcknowledged() == "5000\r\n" + media_ + "\r\n5000\r\n" + other_media);
}

TEST_F(ViewerConnectionTest, StatesADeliveryUnlessTheViewersWindowHasLimitedIt) {
  WriteBody(media_);
  Bytes delivered_size;
  for (ViewerBacklog backlog{1_B}; backlog.unacknowledged_size > 0_B;) {
    backlog = connection_->PollBacklog();
    delivered_size += backlog.delivery.value().size;
  }
  EXPECT_GE(delivered_size, 20_KiB);

  StreamBuffer buffer(allocator_);
  const BufferRange range{&buffer, 0_B, buffer.Extend(64_KiB)};
  while (!connection_->PollBacklog().is_window_closed) connection_->WriteBody(memory_, range);
  connection_->WriteBody(memory_, range);
  std::this_thread::sleep_for(50ms);  // Several ticks of the kernel's clock.
  EXPECT_FALSE(connection_->PollBacklog().delivery);
}

TEST_F(ViewerConnectionTest, EndsTheBodyOnceAndBeforeItsAcknowledgement) {
  WriteBody(media_);
  connection_->EndBody();
  EXPECT_TRUE(ReadUntilAcknowledged() == "5000\r\n" + media_ + "\r\n0\r\n\r\n");
  connection_->EndResponse();
  EXPECT_EQ(ReadUntilAcknowledged(), "");
}

TEST_F(ViewerConnectionTest, TheLastChunkSharesASegmentWithTheLastBytes) {
  const auto count_segments = [&] {
    return ReadTcpStatistics(viewer_.descriptor()).segment_count -
           ReadTcpStatistics(connection_->descriptor()).retransmitted_segment_count;
  };
  const auto segment_count = count_segments();
  WriteBody("media", /*is_last=*/true);
  EXPECT_EQ(ReadUntilAcknowledged(), "5\r\nmedia\r\n0\r\n\r\n");
  EXPECT_EQ(count_segments() - segment_count, 1);
  connection_->EndResponse();
  EXPECT_EQ(ReadUntilAcknowledged(), "");
}

TEST_F(ViewerConnectionTest, TheHeaderPrecedesAResetBeforeTheFirstWrite) {
  connection_->BeginResponse({}, "relay-0");
  connection_.reset();
  std::string input(1 << 16, '\0');
  IoResult result;
  while ((result = viewer_.Read(input)).status == IoStatus::kWantRead) {
    std::this_thread::sleep_for(1ms);
  }
  input.resize(result.size);
  EXPECT_TRUE(input.starts_with("HTTP/1.1 200 ") && input.ends_with("\r\n\r\n")) << input;
}

TEST_F(ViewerConnectionTest, ContinuesPastTheEndOfAPartlyWrittenChunk) {
  StreamBuffer buffer(allocator_);
  const BufferRange chunk{&buffer, 0_B, buffer.Extend(20_KiB)};
  while (connection_->WriteBody(memory_, chunk) == chunk.size) {
  }
  std::string input(1 << 16, '\0');
  while (connection_->PollBacklog().unacknowledged_size > 0_B) {
    viewer_.Read(input);
    connection_->WritePendingOutput();
  }
  WriteBody(media_ + media_);
}

}  // namespace
}  // namespace wavelength
