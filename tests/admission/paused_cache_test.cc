#include <gtest/gtest.h>

#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

TEST(PausedCacheTest, AFillThatHasNotReachedAPausedStreamDoesNotProtectIt) {
  TestNetwork network({.relay_count = 3});
  const NodeIndex late_relay = network.GetRelay(2);
  network.SetAvailability(late_relay, NodeAvailability::kDown);
  network.planner.SetTitlePinned(network.titles[0], true);
  network.RunFor(2min);
  network.PlayTitle(0, network.MakeRequest(250s));
  network.ConfirmOutcome(network.planner.PauseStream(network.ReportProgress(1), network.now));
  ASSERT_NE(network.log.at(1).cache_fill_id(), 0);

  const auto run_with_late_fills_at = [&](Bytes offset) {
    for (int step = 0; step < 10; ++step) {
      for (const StreamId id : network.FindStreamsOn(late_relay)) {
        if (id != 1) network.planner.RecordFillProgress(id, offset, network.now);
      }
      network.RunFor(500ms);
    }
  };
  network.SetAvailability(late_relay, NodeAvailability::kUp);
  run_with_late_fills_at(1_KiB);
  ASSERT_FALSE(network.FindStreamsOn(late_relay).empty());
  network.SetAvailability(network.log.at(1).path().backup_relay(), NodeAvailability::kDown);
  run_with_late_fills_at(1_KiB);
  EXPECT_TRUE(network.planner.SummarizeStream(1).is_protected);
  EXPECT_GT(network.log.at(1).fetch_floor_bps(), 0);

  run_with_late_fills_at(1_GiB);
  EXPECT_TRUE(network.planner.SummarizeStream(1).is_protected);
  EXPECT_EQ(network.log.at(1).fetch_floor_bps(), 0);
}

}  // namespace
}  // namespace wavelength
