#include "node/driver/traffic_meter.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>

#include "base/file_descriptor.h"
#include "tests/base/wait_until.h"

namespace wavelength {
namespace {

// A loopback connection whose receiver is an ingress flow that the meter skips while it is idle.
class TrafficMeterTest : public testing::Test {
 protected:
  static constexpr Bytes kMessageSize = 1000_B;

  void SetUp() override {
    const FileDescriptor listener(::socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof(address);
    ASSERT_EQ(::bind(listener.get(), generic_address, size), 0);
    ASSERT_EQ(::listen(listener.get(), 1), 0);
    ASSERT_EQ(::getsockname(listener.get(), generic_address, &size), 0);
    ASSERT_EQ(::connect(sender_.get(), generic_address, size), 0);
    receiver_ = FileDescriptor(::accept(listener.get(), nullptr, nullptr));
    flow_.emplace(meter_, receiver_.get()).SetIdleSkipping(true);
    ASSERT_EQ(::send(sender_.get(), buffer_.data(), buffer_.size(), 0), kMessageSize.count());
  }

  std::array<char, kMessageSize.count()> buffer_{};
  TrafficMeter meter_{LinkDirection::kIngress};
  FileDescriptor sender_{::socket(AF_INET, SOCK_STREAM, 0)};
  FileDescriptor receiver_;
  std::optional<TrafficMeter::Flow> flow_;
};

TEST_F(TrafficMeterTest, BytesCountBeforeTheirOwnerReadsThem) {
  EXPECT_TRUE(WaitUntil([&] { return meter_.Read().delivered == kMessageSize; }));
}

TEST_F(TrafficMeterTest, BytesThatHaveBeenReadCountOnceTheFlowIsMarked) {
  ASSERT_EQ(::recv(receiver_.get(), buffer_.data(), buffer_.size(), MSG_WAITALL),
            kMessageSize.count());
  EXPECT_EQ(meter_.Read().delivered, 0_B);
  flow_->MarkRead();
  EXPECT_EQ(meter_.Read().delivered, kMessageSize);
}

TEST_F(TrafficMeterTest, AHandshakeCountsOnceAlthoughItsConnectionThenGetsAFlow) {
  ASSERT_TRUE(WaitUntil([&] { return !ReadTcpStatistics(sender_.get()).has_outstanding_data; }));
  TrafficMeter egress_meter(LinkDirection::kEgress);
  egress_meter.AddHandshake(sender_.get());
  TrafficMeter::Flow flow(egress_meter, sender_.get());
  flow.MarkWritten();
  EXPECT_GE(egress_meter.Read().delivered, kMessageSize);
  EXPECT_LT(egress_meter.Read().delivered, kMessageSize * 3 / 2);
}

}  // namespace
}  // namespace wavelength
