#include "node/driver/bbr_restarter.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

class BbrRestarterTest : public testing::Test {
 protected:
  bool SendBurst(uint32_t segment_count, uint32_t lost_count) {
    sample_.sent_segment_count += segment_count;
    sample_.retransmitted_segment_count += lost_count;
    return restarter_.EvaluateSample(sample_);
  }

  BbrRestarter restarter_{/*descriptor=*/-1};
  BbrRestarter::Sample sample_;
};

TEST_F(BbrRestarterTest, RestartsDespiteRandomLossButNotDuringItsRecovery) {
  for (int burst = 0; burst < 100; ++burst) EXPECT_TRUE(SendBurst(100, burst % 3));
  sample_.is_in_recovery = true;
  EXPECT_FALSE(SendBurst(100, 0));
}

TEST_F(BbrRestarterTest, StopsAtOnceWhenALinkBecomesSlowAndResumesLater) {
  EXPECT_TRUE(SendBurst(UINT32_MAX - 50, 0));
  EXPECT_FALSE(SendBurst(100, 25));
  EXPECT_FALSE(SendBurst(100, 0));
  EXPECT_TRUE(SendBurst(1000, 5));
}

TEST_F(BbrRestarterTest, RenoStartEndsEvenOnASlowLink) {
  restarter_ = BbrRestarter(/*descriptor=*/-1, BbrRestarter::InitialAlgorithm::kReno);
  sample_.is_in_recovery = true;
  EXPECT_TRUE(SendBurst(100, 25));
  EXPECT_FALSE(SendBurst(100, 25));
}

TEST_F(BbrRestarterTest, RenoStartEndsAfterABoundedSizeWithoutLoss) {
  restarter_ = BbrRestarter(/*descriptor=*/-1, BbrRestarter::InitialAlgorithm::kReno);
  EXPECT_FALSE(SendBurst(1000, 0));
  EXPECT_TRUE(SendBurst(100, 0));
}

}  // namespace
}  // namespace wavelength
