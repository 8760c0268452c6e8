#include <gmock/gmock.h>

#include <array>

#include "benchmarks/hls/hls_playout.h"
#include "benchmarks/hls/rendition_selector.h"

namespace wavelength {
namespace {

using enum ViewerEventKind;
using testing::ElementsAre;

MATCHER_P2(IsEvent, kind, time, "") { return arg.kind == kind && arg.time == time; }

TEST(HlsPlayoutTest, RecordsStallFromTheMissedDeadline) {
  HlsPlayout playout(1, 0s, {2s, 6s});
  playout.AdvanceTo(1s);
  playout.AddSegment({3, 1000_B, 2s});
  playout.AdvanceTo(5s);
  playout.AddSegment({3, 4000_B, 2s});
  playout.AddSegment({0, 8000_B, 2s, true});
  playout.AdvanceTo(20s);
  EXPECT_THAT(playout.events(), ElementsAre(IsEvent(kAdmitted, 0s), IsEvent(kStarted, 1s),
                                            IsEvent(kStalled, 3s), IsEvent(kStallEnded, 5s),
                                            IsEvent(kRenditionChanged, 7s), IsEvent(kEnded, 9s)));
  EXPECT_EQ(playout.events()[1].latency, 1s);
  EXPECT_EQ(playout.played_size(), 500_B + 2000_B);
}

TEST(HlsPlayoutTest, PauseKeepsTheBufferAndSeekIsNoStall) {
  HlsPlayout playout(1, 0s, {0s, 60s});
  playout.AddSegment({0, 1000_B, 2s});
  playout.AdvanceTo(1s);
  playout.PausePlayback();
  playout.AdvanceTo(10s);
  EXPECT_EQ(playout.buffered_size(), 500_B);
  playout.ResumePlayback(10s);
  playout.StartSeek(10s);
  playout.AdvanceTo(15s);
  playout.AddSegment({0, 1000_B, 2s});
  EXPECT_THAT(playout.events(),
              ElementsAre(IsEvent(kAdmitted, 0s), IsEvent(kStarted, 0s), IsEvent(kPaused, 1s),
                          IsEvent(kResumed, 10s), IsEvent(kSeekStarted, 10s),
                          IsEvent(kSeekCompleted, 15s)));
}

int SelectRendition(Rate throughput, Duration buffer_level, int previous_rendition) {
  RenditionSelector selector({4s, 10s, 0.5}, 500_kbps, 2_Mbps);
  selector.RecordThroughput(throughput);
  const std::array sizes{2_Mbps * 2s, 1_Mbps * 2s, 500_kbps * 2s};
  return selector.SelectRendition(sizes, 2s, buffer_level, previous_rendition);
}

TEST(RenditionSelectorTest, FollowsTheBufferLevelWithHysteresis) {
  EXPECT_EQ(SelectRendition(1_Mbps, 4s, 0), 2);
  EXPECT_EQ(SelectRendition(1_Mbps, 14s, 2), 0);
  EXPECT_EQ(SelectRendition(1_Mbps, 10s, 0), 0);
  EXPECT_EQ(SelectRendition(1_Mbps, 10s, 1), 1);
}

TEST(RenditionSelectorTest, ThroughputOverridesTheMap) {
  EXPECT_EQ(SelectRendition(50_Mbps, 2s, 2), 0);
  EXPECT_EQ(SelectRendition(200_kbps, 14s, 0), 2);
}

}  // namespace
}  // namespace wavelength
