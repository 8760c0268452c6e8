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

// One relay, whose viewers all start the title with the most demanding scene.
class SceneDowngradeTest : public testing::Test {
 protected:
  SceneDowngradeTest() {
    const auto get_rate = [](const auto& placed) { return GetCurveRate(*placed->title); };
    title_index = std::ranges::max_element(network.titles, {}, get_rate) - network.titles.begin();
    viewer_count = static_cast<int>(1.3 * (kEgress / get_rate(network.titles[title_index])));
    for (int count = 0; count < viewer_count; ++count) {
      network.PlayTitle(title_index, network.MakeRequest(0s, kBufferSize));
      if (count % 2 == 0) network.RunFor(100ms);
    }
  }

  std::vector<StreamId> FindStreamsWithScenes() const {
    return network.FindStreams(std::mem_fn(&StreamSummary::has_scene_downgrades));
  }

  TestNetwork network{
      {.admission = {.max_cache_fraction = 0}, .relay_count = 1, .relay_egress = kEgress}};
  size_t title_index = 0;
  int viewer_count = 0;
};

TEST_F(SceneDowngradeTest, AdmitsAnAudienceWhosePeakExceedsTheLink) {
  EXPECT_EQ(std::ssize(network.log), viewer_count);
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
  network.RunFor(network.titles[title_index]->title->duration());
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

TEST(SceneDowngradeOnFullLinkTest, UnrelatedViewersGetNone) {
  TestNetwork network({.admission = {.max_cache_fraction = 0}, .relay_egress = kEgress});
  ReachFullLoad(network);
  EXPECT_THAT(network.FindStreams(std::mem_fn(&StreamSummary::has_scene_downgrades)), IsEmpty());
}

}  // namespace
}  // namespace wavelength
