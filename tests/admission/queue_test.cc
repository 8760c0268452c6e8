#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

// One relay that is full of streams that end in 20 s.
class QueueTest : public testing::Test {
 protected:
  QueueTest() {
    while (!GetRefusalReason(PlayWithMaxWait(0s))) {
    }
  }

  PlanOutcome PlayWithMaxWait(Duration max_wait) {
    return network.PlayTitle(0, network.MakeRequest(GetTestTitles()[0]->duration() - 20s),
                             max_wait);
  }
  pb::StreamState GetState(StreamId id) const { return network.planner.SummarizeStream(id).state; }

  TestNetwork network{{.admission = {.policy = AdmissionPolicy::kPeak, .max_queue_length = 2},
                       .relay_count = 1,
                       .relay_egress = 60_Mbps}};
};

TEST_F(QueueTest, RefusesIfTheForecastExceedsMaxWait) {
  const auto refusal = std::get<Refusal>(PlayWithMaxWait(5s));
  EXPECT_EQ(refusal.reason, RefusalReason::kNoCapacity);
  EXPECT_NEAR(ToSeconds(refusal.retry_after), 22, 3);
}

TEST_F(QueueTest, RefusesPastItsBound) {
  PlayWithMaxWait(60s);
  PlayWithMaxWait(60s);
  EXPECT_EQ(GetRefusalReason(PlayWithMaxWait(60s)), RefusalReason::kQueueFull);
}

TEST_F(QueueTest, AdmitsInArrivalOrderAheadOfNewRequests) {
  const StreamId first = std::get<StreamChange>(PlayWithMaxWait(60s)).stream_id;
  network.ConfirmOutcome(network.planner.EndStream(1, pb::CAUSE_STOP, network.now));
  const StreamId second = std::get<StreamChange>(PlayWithMaxWait(60s)).stream_id;
  network.RunBackgroundChanges();
  EXPECT_EQ(GetState(first), pb::STREAM_ADMITTED);
  EXPECT_EQ(GetState(second), pb::STREAM_QUEUED);
}

TEST_F(QueueTest, KeepsARequestWhoseAdmissionIsAborted) {
  const StreamId id = std::get<StreamChange>(PlayWithMaxWait(60s)).stream_id;
  network.ConfirmOutcome(network.planner.EndStream(1, pb::CAUSE_STOP, network.now));
  ASSERT_EQ(network.planner.RunMaintenance(network.now).size(), 1);
  network.planner.AbortChange(id, network.now);
  EXPECT_EQ(GetState(id), pb::STREAM_QUEUED);
  network.RunBackgroundChanges();
  EXPECT_EQ(GetState(id), pb::STREAM_ADMITTED);
}

TEST_F(QueueTest, AnswersBeforeTheDeadline) {
  const StreamId id = std::get<StreamChange>(PlayWithMaxWait(60s)).stream_id;
  network.SetAvailability(network.GetRelay(0), NodeAvailability::kUnreachable);
  network.RunFor(network.planner.SummarizeStream(id).queue_deadline - network.now - 500ms);
  EXPECT_EQ(network.history.back().cause, pb::CAUSE_QUEUE_TIMEOUT);
  EXPECT_FALSE(network.log.contains(id));
}

TEST(OriginQueueTest, DoesNotDelayTitlesOfOtherOrigins) {
  TestNetwork network({.origin_count = 6, .origin_egress = 50_Mbps});
  const pb::StreamRequest request = network.MakeRequest(GetTestTitles()[0]->duration() - 20s);
  while (!GetRefusalReason(network.PlayTitle(0, request, 60s))) {
  }
  ASSERT_FALSE(network.FindStreamsInState(pb::STREAM_QUEUED).empty());
  network.PlayTitle(3, network.MakeRequest());
  EXPECT_EQ(network.planner.SummarizeStream(network.last_id).state, pb::STREAM_ADMITTED);
}

}  // namespace
}  // namespace wavelength
