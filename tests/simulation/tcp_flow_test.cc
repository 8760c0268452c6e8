#include "simulation/model/tcp_flow.h"

#include <gmock/gmock.h>

namespace wavelength {
namespace {

constexpr Duration kRoundTrip = 60ms;

// A flow over a path without a rate limit.
class TestConnection : private TcpFlow::Channel {
 public:
  TestConnection(CongestionControl algorithm, double loss, uint64_t seed = 1)
      : flow_({kRoundTrip, loss}, algorithm, 0s, seed) {}

  // Returns the time from the write of `size` bytes until their delivery.
  Duration Transfer(Bytes size) {
    const Duration start_time = now_;
    const Bytes end_offset = flow_.Write(size);
    for (Duration time = now_; time != Duration::max(); time = flow_.Advance(now_, *this)) {
      now_ = time;
    }
    EXPECT_EQ(delivered_offset_, end_offset);
    return delivery_time_ - start_time;
  }

  void Wait(Duration duration) { now_ += duration; }

 private:
  TcpFlow::Transmission TransmitBurst(Bytes /*size*/) override {
    return {now_ + kRoundTrip / 2, now_ + kRoundTrip};
  }
  void DeliverBytes(Bytes end_offset, Duration time) override {
    EXPECT_GT(end_offset, std::exchange(delivered_offset_, end_offset));
    delivery_time_ = time;
  }

  TcpFlow flow_;
  Duration now_{};
  Bytes delivered_offset_;
  Duration delivery_time_{};
};

TEST(TcpFlowTest, DoublesTheInitialWindowInEachRoundTrip) {
  EXPECT_EQ(TestConnection(CongestionControl::kCubic, 0).Transfer(kTcpSegmentSize * 10), 30ms);
  EXPECT_EQ(TestConnection(CongestionControl::kCubic, 0).Transfer(kTcpSegmentSize * 70), 150ms);
  EXPECT_EQ(TestConnection(CongestionControl::kCubic, 0).Transfer(kTcpSegmentSize * 71), 210ms);
}

TEST(TcpFlowTest, OnlyCubicRestartsAfterAnIdlePeriod) {
  const auto time_second_transfer = [](CongestionControl algorithm) {
    TestConnection connection(algorithm, 0);
    connection.Transfer(kTcpSegmentSize * 70);
    connection.Wait(2s);
    return connection.Transfer(kTcpSegmentSize * 70);
  };
  EXPECT_EQ(time_second_transfer(CongestionControl::kCubic), 150ms);
  EXPECT_EQ(time_second_transfer(CongestionControl::kBbr), 30ms);
}

TEST(TcpFlowTest, RandomLossLimitsCubicToTheRateOfTheSquareRootFormula) {
  constexpr double kLoss = 0.005;
  const Rate expected_rate = (kTcpSegmentSize / kRoundTrip).ScaleBy(std::sqrt(1.5 / kLoss));
  const Duration duration = TestConnection(CongestionControl::kCubic, kLoss).Transfer(100_MiB);
  EXPECT_NEAR(100_MiB / duration / expected_rate, 1, 0.2);
  EXPECT_LT(TestConnection(CongestionControl::kBbr, kLoss).Transfer(100_MiB), duration / 20);
}

TEST(TcpFlowTest, ALostSinglePacketWaitsForTheRetransmissionTimeout) {
  std::set<Duration> durations;
  for (uint64_t seed = 0; seed < 200; ++seed)
    durations.insert(TestConnection(CongestionControl::kBbr, 0.05, seed).Transfer(100_B));
  ASSERT_GE(durations.size(), 2);
  EXPECT_EQ(*durations.begin(), 30ms);
  EXPECT_EQ(*std::next(durations.begin()), 30ms + 260ms);
}

TEST(TcpFlowTest, ALossWithinABurstBlocksTheRestForAboutOneRoundTrip) {
  std::set<Duration> durations;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    durations.insert(
        TestConnection(CongestionControl::kBbr, 0.02, seed).Transfer(kTcpSegmentSize * 10));
  }
  EXPECT_THAT(durations, testing::IsSupersetOf<Duration>({30ms, 90ms}));
}

TEST(TcpFlowTest, ALostSynDelaysAHandshakeByOneSecond) {
  Random random(1);
  int delayed_count = 0;
  for (int count = 0; count < 10'000; ++count)
    delayed_count += DrawHandshakeRetransmissionDelay({kRoundTrip, 0.01}, false, random) >= 1s;
  EXPECT_NEAR(delayed_count, 200, 50);
}

TEST(TcpFlowTest, ATlsHandshakeBacksOffOnlyAfterItsTailLossProbe) {
  Random random(1);
  std::set<int64_t> timeout_counts;
  for (int count = 0; count < 10'000; ++count) {
    const Duration delay = DrawHandshakeRetransmissionDelay({kRoundTrip, 0.1}, true, random, 0s);
    timeout_counts.insert(delay / (kRoundTrip + 200ms));
  }
  timeout_counts.erase(timeout_counts.upper_bound(8), timeout_counts.end());
  EXPECT_THAT(timeout_counts, testing::ElementsAre(0, 1, 2, 4, 8));
}

}  // namespace
}  // namespace wavelength
