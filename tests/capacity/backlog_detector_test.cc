#include "capacity/backlog_detector.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

// Whether a connection is backlogged that sends steadily and gets each acknowledgement late by
// `delay`.
bool IsBacklogged(Duration round_trip, Duration delay, bool is_limited_by_peer = false) {
  BacklogDetector detector;
  for (Duration time = 1s; time <= 2s; time += 20ms) {
    detector.AddSample({Instant(time), 100_Mbps * time, 100_Mbps * (time - delay), round_trip,
                        is_limited_by_peer});
  }
  BacklogCount count;
  count.AddConnection(detector, Instant(2s));
  return count.IsPathBacklogged();
}

TEST(BacklogDetectorTest, OnlyADelayBeyondTheRoundTripIsABacklog) {
  for (const Duration round_trip : {0ms, 10ms, 40ms, 100ms}) {
    EXPECT_FALSE(IsBacklogged(round_trip, round_trip + 15ms)) << round_trip.count();
    EXPECT_TRUE(IsBacklogged(round_trip, round_trip + 70ms)) << round_trip.count();
  }
}

TEST(BacklogDetectorTest, APeerThatDoesNotReadIsNoBacklog) {
  EXPECT_FALSE(IsBacklogged(10ms, 500ms, /*is_limited_by_peer=*/true));
}

}  // namespace
}  // namespace wavelength
