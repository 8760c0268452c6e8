#include "capacity/media/loss_signal.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

class LossSignalTest : public testing::Test {
 protected:
  // Returns the signal after `slot_count` slots.
  bool AddSlots(int slot_count, double lossy_fraction) {
    bool has_loss = false;
    for (int index = 0; index < slot_count; ++index)
      has_loss = signal_.AddSlot(1_MiB, (1_MiB).ScaleBy(lossy_fraction), now_ += kSlotTime);
    return has_loss;
  }

  LossSignal signal_;
  Instant now_{100s};
};

TEST_F(LossSignalTest, NeedsLossesOnMostBytesForSeveralSlots) {
  EXPECT_FALSE(AddSlots(50, 0.4));
  EXPECT_FALSE(AddSlots(50, 0));
  EXPECT_FALSE(AddSlots(1, 1));
  EXPECT_TRUE(AddSlots(2, 1));
}

TEST_F(LossSignalTest, ADeepQueueExplainsTheLossesOfOneCycle) {
  signal_.AddPathDelay(5ms, now_);
  EXPECT_TRUE(AddSlots(5, 1));
  signal_.AddPathDelay(30ms, now_);
  EXPECT_FALSE(AddSlots(kSlotsPerCycle, 1));
  EXPECT_TRUE(AddSlots(1, 1));
}

}  // namespace
}  // namespace wavelength
