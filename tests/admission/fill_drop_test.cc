// A drop of a link that carries the unfinished cache fills of many viewers.
#include <gmock/gmock.h>

#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

using testing::IsEmpty;

class FillDropTest : public testing::Test {
 protected:
  static constexpr ResourceId kLink{0, ResourceKind::kEgress};
  static constexpr int kViewerCount = 80;

  void SetUp() override {
    network.planner.SetTitlePinned(network.titles[0], true);
    network.RunFor(4s);
    for (int index = 0; index < kViewerCount; ++index) {
      ASSERT_FALSE(GetRefusalReason(network.PlayTitle(0, network.MakeRequest())));
    }
    network.RunFor(4s);
  }

  void RunWithLimit(Rate limit, Duration duration) {
    network.SetLimit(kLink, limit);
    network.RunFor(duration);
    EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
    for (const auto& [id, reservation] : network.log) {
      if (reservation.cache_fill_id() == 0) continue;
      ASSERT_TRUE(network.log.contains(reservation.cache_fill_id()));
    }
  }

  Rate GetMeanRate(size_t rendition) const {
    return network.titles[0]->title->renditions()[rendition].mean_rate();
  }

  TestNetwork network{
      {.origin_count = 1, .relay_count = 2, .origin_egress = 100_Mbps, .relay_buffer = 4_GiB}};
};

TEST_F(FillDropTest, FillsSlowDownAndNoViewerIsDowngraded) {
  RunWithLimit(GetMeanRate(0) * 8, 10s);
  EXPECT_THAT(network.FindStreamsInState(pb::STREAM_SUSPENDED), IsEmpty());
  EXPECT_THAT(network.FindDowngradedStreams(), IsEmpty());
}

TEST_F(FillDropTest, ViewersPlayTheLowestRenditionFromTheCacheUntilTheLinkRecovers) {
  RunWithLimit(GetMeanRate(0) * 2, 30s);
  EXPECT_THAT(network.FindStreamsInState(pb::STREAM_SUSPENDED), IsEmpty());
  EXPECT_GT(network.FindDowngradedStreams().size(), kViewerCount * 0.9);
  RunWithLimit(100_Mbps, 90s);
  EXPECT_THAT(network.FindDowngradedStreams(), IsEmpty());
}

TEST_F(FillDropTest, ViewersThatReachTheEndOfTheCachedBytesAreSuspended) {
  RunWithLimit(50_kbps, 290s);
  EXPECT_EQ(network.FindStreamsInState(pb::STREAM_SUSPENDED).size(), kViewerCount);
}

// The first resumes arrive before the next maintenance of the fills.
TEST_F(FillDropTest, StoppedFillsRestartAfterTheirViewersHaveResumed) {
  RunWithLimit(50_kbps, 290s);
  network.SetLimit(kLink, 100_Mbps);
  for (int second = 0; second < 60; ++second) {
    for (const StreamId id : network.FindStreamsInState(pb::STREAM_SUSPENDED)) {
      network.ConfirmOutcome(network.planner.ContinueStream(
          network.planner.EstimateProgress(id, network.now), {}, network.now));
    }
    network.RunFor(1s);
  }
  EXPECT_THAT(network.FindStreamsInState(pb::STREAM_SUSPENDED), IsEmpty());
  const bool has_stopped_fill = std::ranges::any_of(network.log, [&](const auto& entry) {
    const Rate rate(entry.second.fill_rate_bps());
    return rate > Rate() && rate < GetMeanRate(0) / 10;
  });
  EXPECT_FALSE(has_stopped_fill);
}

}  // namespace
}  // namespace wavelength
