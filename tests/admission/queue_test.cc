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

TEST_F(QueueTest, QueuesARequestForStreamsThatEndWithinSeconds) {
  network.RunFor(16s);
  do {
    ASSERT_FALSE(GetRefusalReason(PlayWithMaxWait(12s)));
  } while (GetState(network.last_id) != pb::STREAM_QUEUED);
}

TEST_F(QueueTest, AQueuedPlayNamesTheFullResource) {
  EXPECT_EQ(std::get<StreamChange>(PlayWithMaxWait(60s)).resource,
            (ResourceId{network.GetRelay(0), ResourceKind::kEgress}));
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

class BurstTest : public testing::Test {
 protected:
  // Requests three times what the relays carry, evenly within `duration`.
  static void RequestPlays(TestNetwork& network, Duration duration) {
    constexpr int kBatchCount = 100;
    for (int batch = 0; batch < kBatchCount; ++batch) {
      for (int i = 0; i < 12; ++i) {
        const pb::StreamRequest request =
            network.MakeRequest(FromSeconds(network.random.DrawUniform(0, 100)));
        network.ConfirmOutcome(network.planner.AdmitStream(++network.last_id, network.titles[i],
                                                           request, 30s, network.now, 0,
                                                           /*queues_for_probe=*/true));
      }
      network.RunFor(duration / kBatchCount);
    }
  }

  void ExpectAsManyViewersAsARamp() {
    TestNetwork ramp(burst_.options);
    RequestPlays(ramp, 20s);
    ramp.RunFor(10s);
    burst_.RunFor(30s);
    EXPECT_GE(burst_.FindStreamsInState(pb::STREAM_ADMITTED).size(),
              ramp.FindStreamsInState(pb::STREAM_ADMITTED).size() * 97 / 100);
  }

  void SetLinkBudget(const LinkBudget& budget) {
    if (burst_.links.empty()) burst_.AddSharedLink(std::nullopt);
    burst_.links[0].budget = budget;
    burst_.planner.SetSharedLink(0, burst_.links[0], burst_.now);
  }

  TestNetwork burst_{{.admission = {.max_cache_fraction = 0}, .relay_ingress = 300_Mbps}};
};

TEST_F(BurstTest, QueuesWhatFitsOnceTheStartupsHaveEnded) {
  RequestPlays(burst_, 0s);
  ExpectAsManyViewersAsARamp();
}

TEST_F(BurstTest, QueuesForAProbeOnlyWhatTheLimitsCanCarry) {
  SetLinkBudget({.measured = 10_Mbps, .limit = 10_Gbps});
  RequestPlays(burst_, 0s);
  EXPECT_LT(burst_.log.size(), burst_.last_id / 2);
  burst_.RunFor(2s);
  EXPECT_GT(burst_.planner.GetDemand(ResourceId::ForSharedLink(0), burst_.now), 800_Mbps);

  SetLinkBudget({.measured = 10_Gbps, .limit = 10_Gbps});
  ExpectAsManyViewersAsARamp();
}

TEST_F(BurstTest, LaterPlaysDoNotTakeWhatAProbeHasMeasuredForIt) {
  SetLinkBudget({.measured = 10_Mbps, .limit = 10_Gbps});
  RequestPlays(burst_, 0s);
  SetLinkBudget({.measured = 10_Gbps, .limit = 10_Gbps});
  EXPECT_EQ(GetRefusalReason(burst_.PlayTitle(0, burst_.MakeRequest())),
            RefusalReason::kNoCapacity);
}

TEST_F(BurstTest, AwaitsTheProbeOfASaturatedLink) {
  SetLinkBudget({.measured = 10_Gbps, .limit = 10_Gbps, .is_saturated = true});
  RequestPlays(burst_, 0s);
  EXPECT_TRUE(burst_.FindStreamsInState(pb::STREAM_ADMITTED).empty());

  SetLinkBudget({.measured = 10_Gbps, .limit = 10_Gbps});
  ExpectAsManyViewersAsARamp();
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

// Title 0 is on the first three origins, which are full, and title 3 on the others.
class FullOriginTest : public testing::Test {
 protected:
  FullOriginTest() {
    while (network.FindStreamsInState(pb::STREAM_QUEUED).empty()) {
      network.PlayTitle(0, network.MakeRequest(GetTestTitles()[0]->duration() - 20s), 60s);
    }
    queued_id = network.last_id;
    for (StreamId id = 1; id < queued_id; ++id) {
      network.ConfirmOutcome(network.planner.EndStream(id, pb::CAUSE_STOP, network.now));
    }
  }

  TestNetwork network{
      {.admission = {.max_cache_fraction = 0}, .origin_count = 6, .origin_egress = 50_Mbps}};
  StreamId queued_id = 0;
};

TEST_F(FullOriginTest, AnAbortedAdmissionReturnsToTheQueueOfItsOrigin) {
  ASSERT_EQ(network.planner.RunMaintenance(network.now).size(), 1);
  network.planner.AbortChange(queued_id, network.now);
  EXPECT_FALSE(GetRefusalReason(network.PlayTitle(3, network.MakeRequest())));
  network.RunBackgroundChanges();
  EXPECT_EQ(network.planner.SummarizeStream(queued_id).state, pb::STREAM_ADMITTED);
}

TEST_F(FullOriginTest, APlayBehindRestoredRequestsIsQueuedAndHoldsBackNobody) {
  TestNetwork restored(network.options);
  restored.now += 1s;
  restored.planner.RestoreStream(queued_id, restored.titles[0], network.log.at(queued_id),
                                 restored.now);
  const StreamId pending_id = queued_id + 1;
  ASSERT_FALSE(GetRefusalReason(restored.planner.AdmitStream(
      pending_id, restored.titles[3], restored.MakeRequest(), 30s, restored.now)));
  EXPECT_EQ(restored.planner.SummarizeStream(pending_id).state, pb::STREAM_QUEUED);
  restored.RunFor(100ms);
  EXPECT_EQ(restored.planner.SummarizeStream(queued_id).state, pb::STREAM_ADMITTED);
  EXPECT_FALSE(GetRefusalReason(restored.PlayTitle(3, restored.MakeRequest())));
}

TEST_F(FullOriginTest, ARestoredRequestThatAwaitsAProbeDoesNotHoldBackItsRegion) {
  TestNetwork restored(network.options);
  for (NodeIndex origin = 0; origin < 3; ++origin) {
    restored.nodes[origin].egress.measured = 100_kbps;
    restored.planner.SetNode(origin, restored.nodes[origin], restored.now);
  }
  restored.planner.RestoreStream(queued_id, restored.titles[0], network.log.at(queued_id),
                                 restored.now);
  restored.last_id = queued_id;
  restored.RunFor(100ms);
  EXPECT_EQ(restored.planner.SummarizeStream(queued_id).state, pb::STREAM_QUEUED);
  EXPECT_FALSE(GetRefusalReason(restored.PlayTitle(3, restored.MakeRequest())));
}

}  // namespace
}  // namespace wavelength
