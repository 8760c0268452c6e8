#include <gmock/gmock.h>

#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

// The title starts on origins 0 to 2.
class MovedTitleTest : public testing::Test {
 protected:
  MovedTitleTest() {
    registry_.Put(*network_.titles[0]);
    network_.planner.SetTitleRegistry(registry_);
  }

  void PlayAndPark() {
    network_.PlayTitle(0, network_.MakeRequest());
    network_.ConfirmOutcome(network_.planner.PauseStream(network_.ReportProgress(1), network_.now));
    network_.ConfirmOutcome(network_.planner.ParkStream(1, network_.now));
  }

  void MoveTitle() { registry_.Put({network_.titles[0]->title, {"origin-3", "origin-4"}}); }

  void StopFormerOrigins() {
    for (const NodeIndex origin : {0, 1, 2})
      network_.SetAvailability(origin, NodeAvailability::kDown);
  }

  void ResumeStream() {
    network_.ConfirmOutcome(network_.planner.ContinueStream(
        network_.planner.EstimateProgress(1, network_.now), {}, network_.now));
  }

  void ExpectNewOrigins(StreamId id) {
    const std::optional<StreamPath> path = network_.planner.SummarizeStream(id).path;
    ASSERT_TRUE(path);
    EXPECT_THAT(path->origin, testing::AnyOf(3, 4));
    EXPECT_THAT(path->backup_origin, testing::Optional(testing::AnyOf(3, 4)));
  }

  TitleRegistry registry_;
  TestNetwork network_{{.origin_count = 5}};
};

TEST_F(MovedTitleTest, AParkedStreamResumesAfterItsOriginsWereReplaced) {
  PlayAndPark();
  MoveTitle();
  StopFormerOrigins();
  ResumeStream();
  ExpectNewOrigins(1);
}

TEST_F(MovedTitleTest, AResumeAvoidsOriginsThatNoLongerHaveTheTitle) {
  PlayAndPark();
  MoveTitle();
  ResumeStream();
  ExpectNewOrigins(1);
}

TEST_F(MovedTitleTest, AQueuedRequestIsAdmittedOnTheNewOrigins) {
  for (NodeIndex origin = 0; origin < 3; ++origin) network_.SetLimit({origin}, 30_Mbps);
  while (network_.FindStreamsInState(pb::STREAM_QUEUED).empty()) {
    ASSERT_LT(network_.last_id, 100);
    network_.PlayTitle(0, network_.MakeRequest(), 600s);
  }
  MoveTitle();
  network_.RunFor(500ms);
  ExpectNewOrigins(network_.last_id);
}

TEST_F(MovedTitleTest, APinnedTitleIsCachedFromItsNewOrigins) {
  network_.planner.SetTitlePinned(network_.titles[0], true);
  MoveTitle();
  StopFormerOrigins();
  network_.RunFor(2s);
  const auto fills = network_.FindStreams(std::mem_fn(&StreamSummary::is_cache_fill));
  ASSERT_FALSE(fills.empty());
  ExpectNewOrigins(fills.front());
}

}  // namespace
}  // namespace wavelength
