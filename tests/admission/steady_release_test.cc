// The release of a title with a low and constant rate, whose windows are mostly margins. Its seek
// copies alone would fill the caches.
#include <gmock/gmock.h>

#include "tests/admission/reference_ledger.h"
#include "tests/smoothing/test_frames.h"

namespace wavelength {
namespace {

const TitleList& GetSteadyTitles() {
  static const TitleList titles =
      GenerateTitles({.min_duration = 40min,
                      .max_duration = 40min,
                      .min_mean_rate = 500_kbps,
                      .max_mean_rate = 500_kbps,
                      .ladder = {1, 0.27},
                      .traces = {MakeConstantRateFrames(40min, 500_kbps)}})
          .value();
  return titles;
}

void FailRelay(TestNetwork& network, NodeIndex relay) {
  network.SetAvailability(relay, NodeAvailability::kDown);
  for (const StreamId id : network.FindStreamsOn(relay)) {
    if (network.planner.SummarizeStream(id).is_cache_fill) continue;
    EXPECT_FALSE(GetRefusalReason(network.ConfirmOutcome(network.planner.ContinueStream(
        network.planner.EstimateProgress(id, network.now), relay, network.now))));
  }
}

// The parameter is the release's start, in seconds after that of a cohort of 64 s.
class SteadyReleaseTest : public testing::TestWithParam<int> {};

TEST_P(SteadyReleaseTest, AdmitsItsAudienceThroughTheFailureOfARelay) {
  constexpr int kPlayCount = 600;
  TestNetwork network({.relay_count = 4,
                       .origin_egress = 27800_kbps,
                       .relay_ingress = 92_Mbps,
                       .relay_egress = 278_Mbps,
                       .relay_buffer = 160_MiB},
                      GetSteadyTitles());
  network.now = 1024s + GetParam() * 1s;
  for (int index = 0; index < kPlayCount; ++index) {
    if (index == 400) FailRelay(network, network.GetRelay(1));
    network.PlayTitle(0, network.MakeRequest(0s, 1_MiB), 30s);
    if (index % 2 == 1) network.RunFor(100ms);
  }
  network.RunFor(30s);
  const std::vector<StreamId> viewers = network.FindStreams([](const StreamSummary& summary) {
    return !summary.is_cache_fill && summary.state == pb::STREAM_ADMITTED;
  });
  EXPECT_EQ(viewers.size(), kPlayCount);
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
}

INSTANTIATE_TEST_SUITE_P(CohortPhases, SteadyReleaseTest, testing::Range(0, 64, 4));

}  // namespace
}  // namespace wavelength
