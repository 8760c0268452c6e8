#include "capacity/media/drop_detector.h"

#include <gtest/gtest.h>

#include "capacity/link_rates.h"
#include "capacity/media/batch_cycle.h"

namespace wavelength {
namespace {

TEST(DropDetectorTest, AcknowledgementsThatAreLateAtTheStartOfAMeasurementDoNotRaiseTheLimit) {
  constexpr Rate kRate = 21_Mbps;
  // For four slots, the count lags the delivery by 9 ms.
  for (size_t first_late_slot = 3; first_late_slot < 7; ++first_late_slot) {
    SlotHistory history;
    DropDetector detector;
    std::optional<Rate> limit;
    Bytes counted;
    for (size_t index = 0; index < 40 && !limit; ++index) {
      const Duration time = kSlotTime * (index + 1);
      const bool is_late = index >= first_late_slot && index < first_late_slot + 4;
      const Bytes total = kRate * (time - (is_late ? 9ms : 0ms));
      const LinkSlot slot{.end_time = Instant(1h + time),
                          .duration = kSlotTime,
                          .delivered = total - std::exchange(counted, total),
                          .submitted = 26_Mbps * kSlotTime,
                          .queue_delay = 45ms};
      history.AddSlot(slot);
      if (const auto drop = detector.AddSlot(slot, history, 35_Mbps, /*has_proven_demand=*/false))
        limit = drop->rate;
    }
    ASSERT_TRUE(limit);
    EXPECT_LT(limit->ScaleBy(kUsableGoodputFraction), kRate) << first_late_slot;
    EXPECT_GT(*limit, kRate.ScaleBy(0.95)) << first_late_slot;
  }
}

}  // namespace
}  // namespace wavelength
