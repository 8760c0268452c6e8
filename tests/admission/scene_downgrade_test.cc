#include <gmock/gmock.h>

#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

using ::testing::IsEmpty;

constexpr Rate kEgress = 500_Mbps;
constexpr Bytes kBufferSize = 4_MiB;

Rate GetCurveRate(const Title& title) {
  const Rendition& top = title.renditions()[0];
  return top.schedules()[*top.FindScheduleIndex(kBufferSize)].curve_rate();
}

struct Release {
  size_t title_index;
  int viewer_count;
};

// All viewers start the title with the most demanding scene, which needs `peak_rate` for them.
Release StartRelease(TestNetwork& network, Rate peak_rate) {
  const auto get_rate = [](const auto& placed) { return GetCurveRate(*placed->title); };
  const auto title = std::ranges::max_element(network.titles, {}, get_rate);
  const Release release{static_cast<size_t>(title - network.titles.begin()),
                        static_cast<int>(peak_rate / get_rate(*title))};
  for (int count = 0; count < release.viewer_count; ++count) {
    network.PlayTitle(release.title_index, network.MakeRequest(0s, kBufferSize));
    if (count % 2 == 0) network.RunFor(100ms);
  }
  return release;
}

class SceneDowngradeTest : public testing::Test {
 protected:
  std::vector<StreamId> FindStreamsWithScenes() const {
    return network.FindStreams(std::mem_fn(&StreamSummary::has_scene_downgrades));
  }

  TestNetwork network{
      {.admission = {.max_cache_fraction = 0}, .relay_count = 1, .relay_egress = kEgress}};
  const Release release = StartRelease(network, kEgress.ScaleBy(1.3));
};

TEST_F(SceneDowngradeTest, AdmitsAnAudienceWhosePeakExceedsTheLink) {
  EXPECT_EQ(std::ssize(network.log), release.viewer_count);
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
  ASSERT_THAT(FindStreamsWithScenes(), testing::Not(IsEmpty()));
  for (const auto& [id, reservation] : network.log) {
    EXPECT_EQ(reservation.splices().begin()->rendition(), 0);
    EXPECT_EQ(reservation.splices().rbegin()->rendition(), 0);
  }
}

TEST_F(SceneDowngradeTest, UpgradeRemovesThemBeforeTheSceneIfViewersHaveLeft) {
  const std::vector<StreamId> ids = FindStreamsWithScenes();
  for (const StreamId id : network.FindStreamsInState(pb::STREAM_ADMITTED)) {
    if (id % 2 == 0)
      network.ConfirmOutcome(network.planner.EndStream(id, pb::CAUSE_STOP, network.now));
  }
  network.RunFor(network.titles[release.title_index]->title->duration());
  ASSERT_THAT(ids, testing::Not(IsEmpty()));
  for (const auto& [id, reservation] : network.log) EXPECT_EQ(reservation.splices_size(), 1) << id;
}

TEST_F(SceneDowngradeTest, DropDowngradesFromThePresentAndNotFromTheScene) {
  network.RunFor(5s);
  network.SetLimit({network.GetRelay(0), ResourceKind::kEgress}, kEgress.ScaleBy(0.6));
  network.RunFor(2s);
  EXPECT_THAT(network.FindStreamsInState(pb::STREAM_SUSPENDED), IsEmpty());
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
}

TEST(SceneDowngradeWithFullBackupsTest, AdmitsAnAudienceWhosePeakExceedsTheRemainingRelay) {
  TestNetwork network(
      {.admission = {.max_cache_fraction = 0}, .relay_count = 2, .relay_egress = kEgress});
  const int viewer_count = StartRelease(network, kEgress.ScaleBy(1.2)).viewer_count;
  EXPECT_EQ(std::ssize(network.log), viewer_count);
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
}

TEST(SceneDowngradeOnFullLinkTest, UnrelatedViewersGetNone) {
  TestNetwork network({.admission = {.max_cache_fraction = 0}, .relay_egress = kEgress});
  ReachFullLoad(network);
  EXPECT_THAT(network.FindStreams(std::mem_fn(&StreamSummary::has_scene_downgrades)), IsEmpty());
}

}  // namespace
}  // namespace wavelength
