#include "controller/core/batch_sizer.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

// Returns the size after many batches.
size_t RunBatches(BatchSizer& sizer, Duration time_per_stream, Duration round_trip = 10ms) {
  Instant now;
  for (int i = 0; i < 10; ++i) {
    sizer.BeginBatch(sizer.size(), round_trip, now);
    sizer.AdvanceClock(now += time_per_stream * sizer.size());
  }
  return sizer.size();
}

TEST(BatchSizerTest, FollowsTheSpeedOfTheHost) {
  BatchSizer sizer;
  EXPECT_EQ(RunBatches(sizer, 100us), 250);
  EXPECT_EQ(RunBatches(sizer, 10ms), BatchSizer::kMinSize);
  EXPECT_EQ(RunBatches(sizer, 10us), kMaxReplanBatchSize);
}

TEST(BatchSizerTest, FillsTheRoundTripToDistantRelays) {
  BatchSizer sizer;
  EXPECT_EQ(RunBatches(sizer, 200us, /*round_trip=*/100ms), 500);
}

TEST(BatchSizerTest, OnlyHalvesTheSizeAfterOnePause) {
  BatchSizer sizer;
  RunBatches(sizer, 10us);
  sizer.BeginBatch(sizer.size(), 10ms, Instant());
  sizer.AdvanceClock(Instant(5s));
  EXPECT_EQ(sizer.size(), kMaxReplanBatchSize / 2);
}

}  // namespace
}  // namespace wavelength
