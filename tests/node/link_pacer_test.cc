#include "node/core/link_pacer.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

class LinkPacerTest : public testing::Test {
 protected:
  LinkPacerTest() { pacer_.SetMaxBurst(kBurst); }

  // Returns the transmission time of the transfers that the pacer permits at now_, and leaves a
  // waiting caller.
  Duration FillPacer() {
    Duration time{};
    for (; pacer_.TryBeginTransfer(now_); time += 1ms)
      pacer_.ConsumeBytes(pacer_.GetRate() * 1ms, now_);
    return time;
  }

  static constexpr Duration kBurst = 4ms;
  LinkPacer pacer_{1_Gbps};
  Instant now_{100s};
};

TEST_F(LinkPacerTest, AnIdleLinkSavesNoTime) {
  const Duration burst_time = FillPacer();
  // The caller returns, and finds that its transfer has been cancelled.
  EXPECT_TRUE(pacer_.TryBeginTransfer(pacer_.GetResumeTime()));
  now_ += 30ms;
  EXPECT_EQ(FillPacer(), burst_time);
}

TEST_F(LinkPacerTest, ACallerThatIsAlwaysLateStillGetsTheWholeRate) {
  FillPacer();
  for (int count = 0; count < 10; ++count) {
    EXPECT_LT(pacer_.GetResumeTime(), now_ + kBurst);
    now_ += 30ms;
    EXPECT_EQ(FillPacer(), 30ms);
  }
}

TEST_F(LinkPacerTest, ALongPauseIsMadeUpOnlyInPart) {
  const Duration burst_time = FillPacer();
  now_ += 1s;
  EXPECT_EQ(FillPacer(), burst_time + LinkPacer::kMaxCatchUpTime);
}

TEST_F(LinkPacerTest, TheTimeOfALateCallerIsNotIdle) {
  const Instant idle_time = now_ + FillPacer();
  EXPECT_FALSE(pacer_.IsIdleBy(idle_time + LinkPacer::kMaxCatchUpTime - 1us));
  EXPECT_TRUE(pacer_.IsIdleBy(idle_time + LinkPacer::kMaxCatchUpTime));
}

}  // namespace
}  // namespace wavelength
