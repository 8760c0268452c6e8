#include "node/core/capacity/path_reporter.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

class PathReporterTest : public testing::Test, private CapacityEffects {
 protected:
  // The path to region-0 delivers kRate throughout.
  void ReadSlots(int count) {
    for (int index = 0; index < count; ++index) {
      now_ += kSlotTime;
      const LinkReading reading{.time = now_,
                                .regions = {{"region-0", {kRate * (now_ - Instant())}}}};
      reporter_.HandleReading(reading, cycle_origin_, {{0, cycle_origin_}}, 0us);
    }
  }

  static constexpr Rate kRate = 8_Mbps;
  Instant now_{100s};
  Instant cycle_origin_{1s};
  std::vector<int64_t> slot_sizes_;

 private:
  LinkReading ReadLink(LinkDirection /*direction*/) override { return {}; }
  Duration ReadStolenTime() override { return {}; }
  void TransferPadding(LinkDirection /*direction*/, Bytes /*size*/) override {}
  void SendPathPadding(const std::string& /*region*/, Bytes /*size*/) override {}
  void SendTimestamp(const pb::NodeHello& /*peer*/, const TimestampMessage& /*request*/) override {}
  void ReportCapacity(const pb::NodeCapacity& /*capacity*/) override {}
  void ReportPaths(const pb::PathReport& report) override {
    std::ranges::copy(report.paths(0).media_bytes(), std::back_inserter(slot_sizes_));
  }

  PathReporter reporter_{*this};
};

TEST_F(PathReporterTest, NoSlotExceedsThePathsRateWhenTheLedgerTimeStepsBack) {
  ReadSlots(10);
  cycle_origin_ += 35ms;
  ReadSlots(10);
  ASSERT_GE(slot_sizes_.size(), 15);
  for (const int64_t size : slot_sizes_) EXPECT_NEAR(size, (kRate * kSlotTime).count(), 5);
}

}  // namespace
}  // namespace wavelength
