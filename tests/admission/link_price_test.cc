#include "admission/placement/link_price.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

constexpr ResourceId kLink{0, ResourceKind::kEgress};

class LinkPriceTest : public testing::Test {
 protected:
  // The schedule sends 1 Mb/s, except for 3 Mb/s from 160 s to 192 s.
  LinkPriceTest() {
    ledger_.SetNode(kLink.node, {.egress = {1_Gbps, 1_Gbps}});
    const Polyline points{
        {0s, 0_B}, {160s, 1_Mbps * 160s}, {192s, 1_Mbps * 256s}, {2000s, 1_Mbps * 2064s}};
    StoredSchedule::Encode(4_MiB, 3_Mbps, points, words_);
    WordReader reader(words_);
    schedule_ = StoredSchedule::Decode(reader);
  }

  void AddLoad(Rate floor, Rate excess = {}, size_t excess_block = 0) {
    const LoadUnits units = ledger_.scale().ConvertLoad(excess.count());
    SlotLoad load{.peaks = {.floor = ledger_.scale().ConvertLoad(floor.count())}};
    load.peaks.excess.resize(excess_block);
    load.peaks.excess.push_back(units);
    load.excess.resize(excess_block * kSlotsPerBlock);
    load.excess.resize((excess_block + 1) * kSlotsPerBlock, units);
    ledger_.GetResource(kLink).GetLoad().AddLoad(load, 1);
  }

  double ComputeWeightedMbps(Duration clock) {
    return LinkPrice::Create(ledger_, kLink).value().ComputeWeightedRate(schedule_, clock) / 1e6;
  }

  Ledger ledger_{AdmissionConfig()};
  std::vector<uint64_t> words_;
  StoredSchedule schedule_;
};

TEST_F(LinkPriceTest, IsAbsentForALinkWithAmpleHeadroom) {
  AddLoad(400_Mbps);
  EXPECT_FALSE(LinkPrice::Create(ledger_, kLink));
}

TEST_F(LinkPriceTest, WeighsAllBlocksEquallyIfOnlyStartupsExceedAConstantLoad) {
  AddLoad(700_Mbps, 250_Mbps, 1);
  EXPECT_NEAR(ComputeWeightedMbps(0s), (60 * 1 + 2 * 3) / 62.0, 0.001);
}

TEST_F(LinkPriceTest, CountsOnlyTheRateDuringAPeakOfTheLink) {
  AddLoad(700_Mbps, 250_Mbps, 160s / kBlockDuration);
  EXPECT_NEAR(ComputeWeightedMbps(0s), 3, 0.001);
  EXPECT_NEAR(ComputeWeightedMbps(24s), 2, 0.001);
  EXPECT_NEAR(ComputeWeightedMbps(40s), 1, 0.001);
  EXPECT_NEAR(ComputeWeightedMbps(1990s), 0, 0.001);
  ledger_.AdvanceTo(40s);
  EXPECT_NEAR(ComputeWeightedMbps(40s), 3, 0.001);
}

}  // namespace
}  // namespace wavelength
