// The ledger's 32-bit unit follows the size of the network.
#include "admission/ledger/load_series.h"
#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

TEST(LoadScaleTest, HasTheFinestUnitWithWhichTheLargestLinkFits) {
  EXPECT_EQ(LoadScale(1, 400_Gbps).ConvertToAmount(1), 1024);
  for (const double byte_scale : {1.0, 1.0 / 128}) {
    for (const Rate real_rate : {550_Gbps, 1600_Gbps, 8000_Gbps}) {
      const int64_t rate = real_rate.ScaleBy(byte_scale).count();
      const LoadScale scale(byte_scale, Rate(rate));
      EXPECT_LT(rate - scale.ConvertToAmount(scale.ConvertCapacity(rate)),
                scale.ConvertToAmount(1));
      EXPECT_GT(scale.ConvertCapacity(rate), LoadScale::kMaxUnits / 2);
    }
  }
}

TEST(LoadScaleTest, BoundsTheRoundingOfAnAbsurdConfiguration) {
  EXPECT_EQ(LoadScale(1, 1'000'000_Gbps).ConvertToAmount(1), 16 * 1024);
}

TEST(LedgerUnitTest, FillsASharedLinkOfOverATerabitPerSecond) {
  const TitleList titles = GenerateTitles({.min_duration = 60s,
                                           .max_duration = 60s,
                                           .min_mean_rate = 100_Mbps,
                                           .max_mean_rate = 100_Mbps})
                               .value();
  TestNetwork network({.admission = {.max_cache_fraction = 0},
                       .relay_count = 12,
                       .origin_egress = 1000_Gbps,
                       .relay_ingress = 200_Gbps,
                       .relay_egress = 200_Gbps,
                       .relay_buffer = 400_GiB},
                      titles);
  const ResourceId link = network.AddSharedLink(1200_Gbps);
  PlanOutcome outcome;
  do {
    outcome = network.PlayTitle(0, network.MakeRequest(0s, 128_MiB));
  } while (!GetRefusalReason(outcome));
  EXPECT_EQ(std::get<Refusal>(outcome).resource, link);
  EXPECT_GT(network.planner.GetPeakLoad(link, network.now), 1000_Gbps);
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
}

}  // namespace
}  // namespace wavelength
