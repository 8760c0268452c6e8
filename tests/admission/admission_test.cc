#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

using AdmissionTest = PolicyTest;
INSTANTIATE_TEST_SUITE_P(Policies, AdmissionTest, ListPolicies());
INSTANTIATE_TEST_SUITE_P(RemainingPeak, AdmissionTest,
                         testing::Values(AdmissionPolicy::kRemainingPeak));

TEST_P(AdmissionTest, PlansAProtectedStreamToTheEndOfItsTitle) {
  TestNetwork network({MakeConfig()});
  const auto change = std::get<StreamChange>(network.PlayTitle(0, network.MakeRequest(61s)));

  const StreamSummary summary = network.planner.SummarizeStream(change.stream_id);
  EXPECT_TRUE(summary.is_protected);
  EXPECT_NE(summary.path->backup_relay, summary.path->relay);
  EXPECT_NE(summary.path->backup_origin, summary.path->origin);
  EXPECT_EQ(summary.rendition, 0);
  EXPECT_EQ(summary.first_frame_time, 60s);
  EXPECT_LT(summary.startup_delay, 1s);

  pb::StreamPlan plan;
  network.planner.WritePlan(change, plan);
  EXPECT_EQ(Duration(plan.clock_us()), 60s - summary.startup_delay);
  EXPECT_EQ(Bytes(plan.splices(0).source_offset() + plan.end_offset()),
            summary.title->title->renditions()[0].size());
  EXPECT_EQ(*plan.send_schedule().offset().rbegin(), plan.end_offset());
  EXPECT_EQ(plan.origin(), network.nodes[summary.path->origin].name);
}

TEST_P(AdmissionTest, RefusesRequestsThatCanNeverFit) {
  TestNetwork network({MakeConfig()});
  EXPECT_EQ(GetRefusalReason(network.PlayTitle(0, network.MakeRequest(1h))),
            RefusalReason::kPositionPastEnd);
  EXPECT_EQ(GetRefusalReason(network.PlayTitle(0, network.MakeRequest(0s, 64_KiB))),
            RefusalReason::kBufferTooSmall);
  pb::StreamRequest request = network.MakeRequest();
  request.set_max_rate_bps(100'000);
  EXPECT_EQ(GetRefusalReason(network.PlayTitle(0, request)), RefusalReason::kAccessRateTooLow);
}

TEST_P(AdmissionTest, GivesALowerRenditionToASmallBufferOrASlowLine) {
  TestNetwork network({MakeConfig()});
  network.PlayTitle(0, network.MakeRequest(0s, 512_KiB));
  pb::StreamRequest request = network.MakeRequest();
  request.set_max_rate_bps(1'500'000);
  network.PlayTitle(0, request);
  EXPECT_EQ(network.FindDowngradedStreams().size(), 2);
}

TEST_P(AdmissionTest, RequiresABackupOnlyIfOneIsConfigured) {
  TestNetwork single({.admission = MakeConfig(), .origin_count = 1, .relay_count = 1});
  single.PlayTitle(0, single.MakeRequest());
  EXPECT_FALSE(single.planner.SummarizeStream(single.last_id).is_protected);

  TestNetwork pair({.admission = MakeConfig(), .relay_count = 2});
  pair.SetAvailability(pair.GetRelay(1), NodeAvailability::kDown);
  EXPECT_EQ(GetRefusalReason(pair.PlayTitle(0, pair.MakeRequest())), RefusalReason::kNoBackup);
}

TEST_P(AdmissionTest, OverbooksNoKindOfResource) {
  const AdmissionConfig config = MakeConfig();
  for (const TestNetworkOptions& options :
       std::vector<TestNetworkOptions>{{.admission = config, .origin_egress = 100_Mbps},
                                       {.admission = config, .relay_ingress = 100_Mbps},
                                       {.admission = config, .relay_egress = 100_Mbps},
                                       {.admission = config, .relay_buffer = 24_MiB}}) {
    TestNetwork network(options);
    network.SaturateLinks();
    EXPECT_GT(network.log.size(), 30);
    EXPECT_TRUE(ReferenceLedger(network).SurvivesAnyFailure());
  }
}

TEST_P(AdmissionTest, AsksForAProbeBeforeUsingUnmeasuredCapacity) {
  TestNetwork network({.admission = MakeConfig(), .origin_count = 1});
  network.nodes[0].egress.measured = 1_Mbps;
  network.planner.SetNode(0, network.nodes[0], network.now);
  EXPECT_EQ(GetRefusalReason(network.PlayTitle(0, network.MakeRequest(), 30s)),
            RefusalReason::kUnmeasured);

  network.nodes[0].egress.measured = network.planner.GetDemand({0}, network.now);
  network.planner.SetNode(0, network.nodes[0], network.now);
  EXPECT_EQ(GetRefusalReason(network.PlayTitle(0, network.MakeRequest())), std::nullopt);
  EXPECT_TRUE(network.planner.FitsMeasuredCapacity(network.last_id, network.now));
  network.SetLimit({0}, 1_Mbps);
  EXPECT_FALSE(network.planner.FitsMeasuredCapacity(network.last_id, network.now));
}

TEST_P(AdmissionTest, BackupStaysValidWhileOnlyAnotherFailureLacksItsSpare) {
  TestNetwork network({.admission = MakeConfig()});
  // Origin 2 is the backup of 20 streams of origin 0, and of one stream of origin 1.
  const auto play_from = [&](NodeIndex origin) {
    network.titles[origin] = std::make_shared<PlacedTitle>(
        PlacedTitle{network.titles[0]->title, {network.nodes[origin].name, "origin-2"}});
    // A node above max_cpu_load takes backups, but no streams.
    network.planner.CloseLink({2}, network.now, ClosureReason::kCpuLoad);
    network.PlayTitle(origin, network.MakeRequest());
    EXPECT_EQ(network.planner.SummarizeStream(network.last_id).path->backup_origin, 2);
    return network.last_id;
  };
  StreamId crowded_id = 0;
  for (int i = 0; i < 20; ++i) crowded_id = play_from(0);
  const StreamId lone_id = play_from(1);
  const auto set_measured = [&](Rate rate) {
    network.nodes[2].egress.measured = rate;
    network.planner.SetNode(2, network.nodes[2], network.now);
  };

  set_measured(network.planner.GetDemand({2}, network.now) / 2);
  EXPECT_FALSE(network.planner.FitsMeasuredCapacity(crowded_id, network.now));
  EXPECT_TRUE(network.planner.FitsMeasuredCapacity(lone_id, network.now));
  set_measured(100_kbps);
  EXPECT_FALSE(network.planner.FitsMeasuredCapacity(lone_id, network.now));
}

TEST_P(AdmissionTest, FreesCapacityOnlyWhenItsHoldIsReleased) {
  TestNetwork network({.admission = MakeConfig(), .relay_count = 1, .relay_egress = 30_Mbps});
  while (!GetRefusalReason(network.PlayTitle(0, network.MakeRequest()))) {
  }
  network.planner.EndStream(1, pb::CAUSE_STOP, network.now);
  const CapacityHold hold = network.planner.ConfirmChange(1);
  EXPECT_EQ(std::get<Refusal>(network.PlayTitle(0, network.MakeRequest())).resource,
            (ResourceId{network.GetRelay(0), ResourceKind::kEgress}));
  network.planner.ReleaseHold(hold);
  EXPECT_EQ(GetRefusalReason(network.PlayTitle(0, network.MakeRequest())), std::nullopt);
}

TEST_P(AdmissionTest, NeverRefusesASeekOrAResumeOnAFullLink) {
  TestNetwork network({.admission = MakeConfig(), .relay_egress = 100_Mbps});
  network.SaturateLinks();
  network.RunFor(20s);
  const std::vector<StreamId> ids = network.FindStreamsInState(pb::STREAM_ADMITTED);
  for (const StreamId id : ids) {
    network.ConfirmOutcome(network.planner.PauseStream(network.ReportProgress(id), network.now));
  }
  network.SaturateLinks();
  for (const StreamId id : ids) {
    const StreamProgress progress = network.planner.EstimateProgress(id, network.now);
    EXPECT_EQ(GetRefusalReason(network.ConfirmOutcome(
                  id % 2 == 0 ? network.planner.SeekStream(id, 150s, network.now)
                              : network.planner.ContinueStream(progress, {}, network.now))),
              std::nullopt);
  }
  EXPECT_TRUE(ReferenceLedger(network).SurvivesAnyFailure());
}

TEST(MassPauseTest, NewStreamsLeaveCapacityForPromptResumes) {
  TestNetwork network(
      {.admission = {.max_cache_fraction = 0}, .relay_count = 1, .relay_egress = 400_Mbps});
  ReachFullLoad(network);
  std::vector<StreamId> ids = network.FindStreamsInState(pb::STREAM_ADMITTED);
  ids.resize(ids.size() / 2);
  for (const StreamId id : ids) {
    network.ConfirmOutcome(network.planner.PauseStream(network.ReportProgress(id), network.now));
  }
  ReachFullLoad(network);
  for (const StreamId id : ids) {
    network.ConfirmOutcome(network.planner.ContinueStream(
        network.planner.EstimateProgress(id, network.now), {}, network.now));
    EXPECT_LT(network.planner.SummarizeStream(id).startup_delay, 1500ms);
  }
}

TEST(RemainingPeakTest, ReleasesEachPeakOnceItHasPassed) {
  TestNetwork network({.admission = {.policy = AdmissionPolicy::kRemainingPeak}, .relay_count = 1});
  network.PlayTitle(0, network.MakeRequest());
  const ResourceId egress{network.GetRelay(0), ResourceKind::kEgress};
  std::vector<int64_t> rates;
  for (Duration time = 20s; time < GetTestTitles()[0]->duration() - 40s; time += 20s) {
    network.now += 20s;
    rates.push_back(network.planner.GetUsage(egress, network.now).reserved);
    EXPECT_NEAR(rates.back(), ReferenceLedger(network).ComputeLoads(network.now)[egress], 2000);
  }
  EXPECT_TRUE(std::ranges::is_sorted(rates, std::greater()));
  EXPECT_LT(rates.back(), rates.front());
}

TEST(RelayBufferTest, IsTradedAgainstOriginRate) {
  const auto admit = [](Rate origin_egress, Bytes relay_buffer) {
    TestNetwork network({.admission = {.policy = AdmissionPolicy::kPeak},
                         .origin_egress = origin_egress,
                         .relay_buffer = relay_buffer});
    network.PlayTitle(0, network.MakeRequest());
    const pb::Reservation& reservation = network.log.at(1);
    return std::pair(
        ReferenceLedger(network).ComputeLoads(network.now + 100s)[{reservation.path().origin()}],
        reservation.relay_buffer_bytes());
  };
  const auto [low_rate, large_buffer] = admit(100_Mbps, 4_GiB);
  const auto [high_rate, small_buffer] = admit(1_Gbps, 64_MiB);
  EXPECT_LT(low_rate, high_rate);
  EXPECT_GT(large_buffer, 4 * small_buffer);
}

}  // namespace
}  // namespace wavelength
