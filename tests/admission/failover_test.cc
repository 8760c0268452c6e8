#include <gmock/gmock.h>

#include "admission/ledger/stream_load.h"
#include "admission/placement/send_plan.h"
#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

using testing::IsEmpty;

using FailoverTest = PolicyTest;
INSTANTIATE_TEST_SUITE_P(Policies, FailoverTest, ListPolicies());

// Saturates again after the startups have ended, and lets every stream build its guard time.

std::vector<StreamId> FindUnprotectedStreams(const TestNetwork& network) {
  return network.FindStreams([](const StreamSummary& summary) { return !summary.is_protected; });
}

// Continues a stream whose relay has been silent since `failure_time`.
PlanOutcome FailOver(TestNetwork& network, StreamId id, LedgerTime failure_time) {
  StreamProgress progress = network.planner.EstimateProgress(id, failure_time);
  *progress.clock += network.now - failure_time;
  const NodeIndex relay = network.planner.SummarizeStream(id).path->relay;
  return network.ConfirmOutcome(network.planner.ContinueStream(progress, relay, network.now));
}

TEST_P(FailoverTest, KeepsEveryRenditionWhenARelayOfAFullRegionGoesSilent) {
  const AdmissionConfig config = MakeConfig();
  for (const TestNetworkOptions& options : std::vector<TestNetworkOptions>{
           {.admission = config, .relay_count = 2, .relay_egress = 200_Mbps},
           {.admission = config, .relay_count = 6, .relay_egress = 100_Mbps},
           {.admission = config, .relay_ingress = 150_Mbps},
           {.admission = config, .origin_count = 1, .origin_egress = 200_Mbps},
           {.admission = config, .relay_buffer = 32_MiB}}) {
    TestNetwork network(options);
    ReachFullLoad(network);
    const NodeIndex relay = network.GetRelay(0);
    const LedgerTime failure_time = std::exchange(network.now, network.now + kRelaySilenceTimeout);
    for (const StreamId id : network.FindStreamsOn(relay)) {
      const PlanOutcome outcome = FailOver(network, id, failure_time);
      EXPECT_EQ(std::get<StreamChange>(outcome).clock_mode, pb::CLOCK_RUNNING);
    }
    EXPECT_THAT(network.FindStreamsOn(relay), IsEmpty());
    EXPECT_THAT(network.FindDowngradedStreams(), IsEmpty());
    EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
  }
}

TEST(RateLimitedFailoverTest, RestartsPromptlyAfterRepeatedRelayFailures) {
  TestNetwork network({.admission = {.max_cache_fraction = 0}});
  for (size_t index = 0; index < 4 * network.titles.size(); ++index) {
    const Rendition top = network.titles[index / 4]->title->renditions()[0];
    const Bytes buffer_size = 1_MiB * (2 << index % 4);
    pb::StreamRequest request = network.MakeRequest(0s, buffer_size);
    const Rate rate = top.schedules()[*top.FindScheduleIndex(buffer_size)].curve_rate();
    request.set_max_rate_bps(rate.ScaleBy(1.02).count());
    ASSERT_FALSE(GetRefusalReason(network.PlayTitle(index / 4, request)));
  }
  for (int failure_index = 0; failure_index < 8; ++failure_index) {
    network.RunFor(15s);
    const LedgerTime failure_time = std::exchange(network.now, network.now + kRelaySilenceTimeout);
    for (StreamId id = 1; id <= network.last_id; ++id) {
      const StreamSummary former = network.planner.SummarizeStream(id);
      if (former.planned_at + former.startup_delay > failure_time) continue;
      ASSERT_FALSE(GetRefusalReason(FailOver(network, id, failure_time)));
      EXPECT_LE(network.planner.SummarizeStream(id).startup_delay, 1450ms)
          << "stream " << id << ", failure " << failure_index << ", "
          << network.history.back().plan_option;
    }
  }
}

TEST_P(FailoverTest, FloorBackupsTradeDowngradesForViewers) {
  for (TestNetworkOptions options : std::vector<TestNetworkOptions>{
           {.admission = MakeConfig(), .relay_count = 4, .relay_egress = 100_Mbps},
           {.admission = MakeConfig(), .relay_ingress = 150_Mbps}}) {
    TestNetwork full_backup_network(options);
    ReachFullLoad(full_backup_network);
    options.admission.min_relays_for_floor_backups = 3;
    TestNetwork network(options);
    ReachFullLoad(network);
    EXPECT_GT(network.log.size(), full_backup_network.log.size() * 11 / 10);
    EXPECT_TRUE(ReferenceLedger(network).SurvivesAnyFailure());

    const NodeIndex relay = network.GetRelay(0);
    const LedgerTime failure_time = std::exchange(network.now, network.now + kRelaySilenceTimeout);
    for (const StreamId id : network.FindStreamsOn(relay)) {
      const PlanOutcome outcome = FailOver(network, id, failure_time);
      EXPECT_EQ(std::get<StreamChange>(outcome).clock_mode, pb::CLOCK_RUNNING);
    }
    network.SetAvailability(relay, NodeAvailability::kDown);
    network.RunFor(300ms);
    EXPECT_THAT(network.FindStreamsOn(relay), IsEmpty());
    EXPECT_THAT(network.FindDowngradedStreams(), testing::Not(IsEmpty()));
    EXPECT_THAT(network.FindStreamsInState(pb::STREAM_SUSPENDED), IsEmpty());
    EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
  }
}

TEST_P(FailoverTest, TwoActiveRelaysOfALargeRegionHaveFullBackups) {
  TestNetworkOptions options{.admission = MakeConfig(), .relay_count = 4};
  options.admission.min_relays_for_floor_backups = 4;
  TestNetwork network(options);
  const auto gets_floor_backup = [&] {
    const StreamId id =
        std::get<StreamChange>(network.PlayTitle(0, network.MakeRequest())).stream_id;
    return network.log.at(id).has_floor_backup();
  };
  network.SetAvailability(network.GetRelay(0), NodeAvailability::kDown);
  EXPECT_TRUE(gets_floor_backup());
  network.SetAvailability(network.GetRelay(1), NodeAvailability::kDraining);
  EXPECT_FALSE(gets_floor_backup());
}

TEST_P(FailoverTest, LaggingStreamsLeaveTheBackupCapacityOfLaterFailovers) {
  for (const Rate rate : {30_Mbps, 50_Mbps, 100_Mbps, 200_Mbps}) {
    TestNetwork network({.admission = MakeConfig(), .relay_count = 2, .relay_egress = rate});
    ReachFullLoad(network);
    network.SaturateLinks();
    const LedgerTime failure_time = std::exchange(network.now, network.now + kMaxFailoverLag - 1ms);
    const std::vector<StreamId> ids = network.FindStreamsOn(network.GetRelay(0));
    for (size_t i = 0; i < ids.size() * 3 / 4; ++i) FailOver(network, ids[i], failure_time);
    network.RunFor(500ms);
    EXPECT_LE(network.planner.GetDemand({network.GetRelay(1), ResourceKind::kEgress}, network.now),
              rate);
  }
}

TEST_P(FailoverTest, YoungStreamsOfAFullRegionNeitherRunLateNorRestartSlowly) {
  for (const Duration age : {1500ms, 2000ms, 2500ms, 3000ms}) {
    TestNetwork network({.admission = MakeConfig(), .relay_count = 2, .relay_egress = 100_Mbps});
    network.SaturateLinks();
    network.RunFor(age);
    const LedgerTime failure_time = std::exchange(network.now, network.now + kRelaySilenceTimeout);
    for (const StreamId id : network.FindStreamsOn(network.GetRelay(0))) {
      FailOver(network, id, failure_time);
      const pb::Reservation& reservation = network.log[id];
      EXPECT_LE(Duration(reservation.startup_delay_us()), kRelaySilenceTimeout + 10ms);
      EXPECT_TRUE(reservation.send_schedule().lead_us() == 0 ||
                  Duration(reservation.initial_guard_us()) >= 1s);
    }
    EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
  }
}

TEST_P(FailoverTest, StalledStreamsOfAFullRegionRestartWithinTheFailoverBound) {
  TestNetwork network({.admission = MakeConfig(), .relay_count = 2, .relay_egress = 100_Mbps});
  network.SaturateLinks();
  network.RunFor(4s);
  const LedgerTime failure_time = std::exchange(network.now, network.now + kMaxFailoverLag - 1ms);
  const NodeIndex relay = network.GetRelay(0);
  for (const StreamId id : network.FindStreamsOn(relay)) {
    StreamProgress progress = network.planner.EstimateProgress(id, failure_time);
    *progress.clock += network.now - failure_time;
    progress.is_clock_running = false;
    network.ConfirmOutcome(network.planner.ContinueStream(progress, relay, network.now));
    EXPECT_LE(Duration(network.log[id].startup_delay_us()), 1450ms);
  }
}

TEST_P(FailoverTest, ResumesFromAFailedRelayLeaveTheBackupCapacityOfPlayingStreams) {
  TestNetwork network({.admission = MakeConfig(), .relay_count = 2, .relay_egress = 100_Mbps});
  const NodeIndex relay = network.GetRelay(0);
  network.SaturateLinks();
  network.RunFor(800ms);
  const std::vector<StreamId> paused_ids = network.FindStreamsOn(relay);
  for (const StreamId id : paused_ids) {
    network.ConfirmOutcome(network.planner.PauseStream(network.ReportProgress(id), network.now));
  }
  network.SaturateLinks();
  network.RunFor(800ms);
  const LedgerTime failure_time = network.now;
  for (const StreamId id : paused_ids) {
    FailOver(network, id, failure_time);
    EXPECT_EQ(network.log[id].state(), pb::STREAM_ADMITTED);
  }
  const std::vector<StreamId> playing_ids = network.FindStreamsOn(relay);
  ASSERT_FALSE(playing_ids.empty());
  for (const StreamId id : playing_ids) {
    FailOver(network, id, failure_time);
    EXPECT_EQ(network.planner.SummarizeStream(id).rendition, 0);
  }
  EXPECT_THAT(network.FindStreamsOn(relay), IsEmpty());
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
}

// Leaves a pending failover to a relay whose measured rate only covers its present load.
StreamId PlanUnmeasuredFailover(TestNetwork& network) {
  ReachFullLoad(network);
  Planner& planner = network.planner;
  const NodeIndex relay = network.GetRelay(0);
  const NodeIndex backup = network.GetRelay(1);
  network.nodes[backup].egress.measured = planner.GetPeakLoad({backup}, network.now);
  planner.SetNode(backup, network.nodes[backup], network.now);
  const StreamId id = network.FindStreamsOn(relay).front();
  EXPECT_TRUE(std::holds_alternative<StreamChange>(
      planner.ContinueStream(planner.EstimateProgress(id, network.now), relay, network.now)));
  return id;
}

// Such a measured rate falls with the load of each log batch.
TEST_P(FailoverTest, AFailoverIsLoggedInOneBatchWithTheChangesThatMakeRoomForIt) {
  TestNetwork network({.admission = MakeConfig(), .relay_count = 2, .relay_egress = 200_Mbps});
  Planner& planner = network.planner;
  std::vector<StreamId> ids{PlanUnmeasuredFailover(network)};
  network.now += 200ms;
  ASSERT_THAT(planner.SelectChangesToLog(ids, network.now), IsEmpty());
  std::vector<StreamProgress> reports;
  for (const StreamId id : planner.SelectStreamsToReplan(network.now)) {
    reports.push_back(network.ReportProgress(id));
  }
  for (const StreamChange& change : planner.ReplanStreams(reports, network.now)) {
    EXPECT_FALSE(planner.FitsWithHolds(change.stream_id, network.now));
    ids.push_back(change.stream_id);
  }
  EXPECT_THAT(planner.SelectChangesToLog(ids, network.now),
              testing::UnorderedElementsAreArray(ids));
}

TEST_P(FailoverTest, OtherStreamsMakeRoomForAFailoverThatNoProbeHasMeasured) {
  TestNetwork network({.admission = MakeConfig(), .relay_count = 2, .relay_egress = 200_Mbps});
  Planner& planner = network.planner;
  const std::vector<StreamId> ids{PlanUnmeasuredFailover(network)};
  const auto is_logged_after = [&](Duration delay) {
    network.now += delay;
    network.RunBackgroundChanges();
    return planner.SelectChangesToLog(ids, network.now) == ids;
  };
  for (int count = 0; count < 3; ++count) ASSERT_FALSE(is_logged_after(50ms));
  EXPECT_TRUE(is_logged_after(50ms));
  EXPECT_THAT(network.FindStreamsInState(pb::STREAM_SUSPENDED), IsEmpty());
}

TEST(PathLoadTest, RelayBufferThatAnUnloggedChangeReleasesIsHeld) {
  TestNetwork network({.relay_count = 1, .relay_buffer = 32_MiB});
  network.PlayTitle(0, network.MakeRequest());
  network.ConfirmOutcome(network.planner.ParkStream(1, network.now));
  network.SaturateLinks();
  for (const StreamId id : network.FindStreamsOn(network.GetRelay(0))) {
    network.planner.EndStream(id, pb::CAUSE_STOP, network.now);
  }
  const PlanOutcome outcome = network.planner.ContinueStream(
      network.planner.EstimateProgress(1, network.now), std::nullopt, network.now);
  ASSERT_TRUE(std::holds_alternative<StreamChange>(outcome));
  const std::array<StreamId, 1> ids{1};
  EXPECT_FALSE(network.planner.FitsWithHolds(1, network.now));
  EXPECT_THAT(network.planner.SelectChangesToLog(ids, network.now), IsEmpty());
  for (const auto& [id, reservation] : network.log) {
    if (id != 1) network.planner.RecordLoggedChange(id);
  }
  EXPECT_THAT(network.planner.SelectChangesToLog(ids, network.now), testing::ElementsAre(1));
}

TEST_P(FailoverTest, UnprotectedStreamIsDowngradedBeforeItReturnsToAReportedRelay) {
  TestNetwork network({.admission = MakeConfig(), .relay_count = 4, .relay_egress = 100_Mbps});
  ReachFullLoad(network);
  network.SetAvailability(network.GetRelay(0), NodeAvailability::kDown);
  for (const StreamId id : network.FindStreamsOn(network.GetRelay(0))) {
    FailOver(network, id, network.now);
  }
  network.RunFor(10s);

  const NodeIndex relay = network.GetRelay(1);
  int downgrade_count = 0;
  for (const StreamId id : network.FindStreamsOn(relay)) {
    const StreamSummary former = network.planner.SummarizeStream(id);
    if (former.path->backup_relay) continue;
    FailOver(network, id, network.now);
    const StreamSummary summary = network.planner.SummarizeStream(id);
    downgrade_count += summary.path->relay != relay && summary.rendition > former.rendition;
  }
  EXPECT_GT(downgrade_count, 0);
}

TEST_P(FailoverTest, ProtectedStreamRestartsPromptlyEvenIfItsBackupIsFull) {
  TestNetwork network({.admission = MakeConfig(), .relay_count = 2, .relay_egress = 100_Mbps});
  ReachFullLoad(network);
  const StreamId id = network.FindStreamsOn(network.GetRelay(0)).front();
  StreamProgress progress = network.planner.EstimateProgress(id, network.now);
  progress.clock = network.planner.SummarizeStream(id).first_frame_time;
  progress.is_clock_running = false;
  progress.acknowledged_offset = 1_B;
  const auto fail_over = [&] {
    return network.planner.ContinueStream(progress, network.GetRelay(0), network.now);
  };
  const ResourceId backup{network.GetRelay(1), ResourceKind::kEgress};
  const Rate floor_sum(network.planner.GetUsage(backup, network.now).floor_sum);
  network.SetLimit(backup, floor_sum);
  EXPECT_EQ(GetRefusalReason(fail_over()), RefusalReason::kNoCapacity);

  network.SetLimit(backup, floor_sum + 2_Mbps);
  EXPECT_EQ(std::get<StreamChange>(fail_over()).plan_option, "forced_short_startup");
  EXPECT_EQ(network.planner.SummarizeStream(id).path->relay, network.GetRelay(1));
  EXPECT_LT(network.planner.SummarizeStream(id).startup_delay, 1s);
  EXPECT_THAT(network.planner.SelectChangesToLog({&id, 1}, network.now), IsEmpty());
}

// The client keeps playing if the restart's delay is less than its buffered video.
TEST_P(FailoverTest, RestartOfAPlayingClientKeepsGuardTimeForItsEarlierClock) {
  TestNetwork network({.admission = MakeConfig(), .relay_count = 2, .relay_egress = 100_Mbps});
  network.SaturateLinks();
  network.RunFor(2500ms);
  const LedgerTime failure_time = std::exchange(network.now, network.now + 900ms);
  Planner& planner = network.planner;
  const ResourceId backup{network.GetRelay(1), ResourceKind::kEgress};
  network.SetLimit(backup, Rate(planner.GetUsage(backup, network.now).floor_sum) + 2_Mbps);
  int restart_count = 0;
  for (const StreamId id : network.FindStreamsOn(network.GetRelay(0))) {
    StreamProgress progress = planner.EstimateProgress(id, failure_time);
    *progress.clock += network.now - failure_time;
    const Duration buffered_time = planner.EstimateBufferedTime(progress, network.now);
    const PlanOutcome outcome = planner.ContinueStream(progress, network.GetRelay(0), network.now);
    const auto* change = std::get_if<StreamChange>(&outcome);
    if (change == nullptr) continue;
    if (change->clock_mode == pb::CLOCK_STARTS_ON_CONNECT && buffered_time > kMinGuardTime) {
      ++restart_count;
      for (LedgerTime time = network.now + 5s; time < network.now + 30s; time += 500ms) {
        ASSERT_GT(planner.EstimateBufferedTime(planner.EstimateProgress(id, time), time),
                  buffered_time);
      }
    }
    planner.AbortChange(id, network.now);
  }
  EXPECT_GT(restart_count, 0);
}

TEST_P(FailoverTest, DoesNotAdvanceTheClockOfAViewerThatReportsOnlyItsOffset) {
  for (Duration age = 300ms; age < 60s; age += age / 4) {
    TestNetwork network({.admission = MakeConfig()});
    network.PlayTitle(0, network.MakeRequest(100s, 1_MiB));
    const int64_t clock_origin_us = network.log[1].clock_origin_us();
    network.now += age;
    StreamProgress progress = network.planner.EstimateProgress(1, network.now);
    progress.clock.reset();
    const NodeIndex relay = network.planner.SummarizeStream(1).path->relay;
    network.ConfirmOutcome(network.planner.ContinueStream(progress, relay, network.now));
    ASSERT_NE(network.planner.SummarizeStream(1).path->relay, relay);
    EXPECT_GE(network.log[1].clock_origin_us(), clock_origin_us) << "age " << ToSeconds(age);
  }
}

TEST_P(FailoverTest, StatesTheFirstFrameOfAViewerThatIsAheadOfItsSchedule) {
  TestNetwork network({.admission = MakeConfig(), .relay_count = 2, .relay_egress = 200_Mbps});
  ReachFullLoad(network);
  Planner& planner = network.planner;
  const NodeIndex relay = network.GetRelay(0);
  const StreamId id = network.FindStreamsOn(relay).front();
  StreamProgress progress = planner.EstimateProgress(id, network.now);
  progress.acknowledged_offset = progress.sent_offset =
      planner.EstimateProgress(id, network.now + 400ms).sent_offset;
  StreamChange change =
      std::get<StreamChange>(planner.ContinueStream(progress, relay, network.now));
  EXPECT_EQ(change.viewer_offset, progress.acknowledged_offset);
  pb::StreamPlan plan;
  planner.WritePlan(change, plan);
  change.viewer_offset = Bytes(plan.max_first_frame_end_offset());
  planner.WritePlan(change, plan = {});
  EXPECT_GT(Bytes(plan.first_frame_end_offset()), change.viewer_offset);
}

TEST_P(FailoverTest, StatesTheFirstFrameOfAViewerThatIsAboutToStart) {
  TestNetwork network({.admission = MakeConfig(), .relay_count = 2});
  network.PlayTitle(0, network.MakeRequest());
  Planner& planner = network.planner;
  StreamProgress progress = planner.EstimateProgress(1, network.now + 4s);
  progress.clock = 0s;
  progress.is_clock_running = false;
  const NodeIndex relay = planner.SummarizeStream(1).path->relay;
  pb::StreamPlan plan;
  planner.WritePlan(std::get<StreamChange>(planner.ContinueStream(progress, relay, network.now)),
                    plan);
  ASSERT_EQ(planner.SummarizeStream(1).startup_delay, 0s);
  EXPECT_GT(Bytes(plan.first_frame_end_offset()), progress.acknowledged_offset);
}

TEST_P(FailoverTest, GivesALeadToAViewerThatReconnectsToTheSameRelay) {
  TestNetwork network({.admission = MakeConfig(), .relay_count = 1});
  network.PlayTitle(0, network.MakeRequest());
  network.now += 20s;
  const PlanOutcome outcome = network.planner.ContinueStream(
      network.planner.EstimateProgress(1, network.now), std::nullopt, network.now);
  pb::StreamPlan plan;
  network.planner.WritePlan(std::get<StreamChange>(outcome), plan);
  EXPECT_GT(plan.lead_end_offset(), plan.send_schedule().offset(0));
}

TEST(LeadEndOffsetTest, IsAheadOfTheClientAndWithinItsBuffer) {
  const RenditionLadder ladder = GetTestTitles()[0]->renditions();
  const Keyframe playing = ladder[0].keyframes()[5];
  PlannedStream stream{.ladder = ladder, .client_buffer_size = 4_MiB};
  const auto compute_level_at_end = [&](Bytes level) {
    stream.reservation = {.splices = {{0_B, 0, 0}},
                          .send = HopSchedule{{{playing.time, playing.offset + level}}}};
    return ComputeLeadEndOffset(stream) - playing.offset;
  };
  EXPECT_GT(compute_level_at_end(1_MiB), 1_MiB + ladder[0].mean_rate() * 1s);
  EXPECT_LE(compute_level_at_end(4_MiB - 1_KiB), 4_MiB);
}

TEST(LeadEndOffsetTest, IsSizedForTheRenditionBeingSentBeforeADowngrade) {
  const RenditionLadder ladder = GetTestTitles()[0]->renditions();
  const Keyframe playing = ladder[0].keyframes()[5];
  const PlannedStream stream{
      .ladder = ladder,
      .client_buffer_size = 4_MiB,
      .reservation = {.splices = {{0_B, 0, 0}, {ladder[0].keyframes()[9].offset, 3, 9}},
                      .send = HopSchedule{{{playing.time, playing.offset}}}}};
  EXPECT_GT(ComputeLeadEndOffset(stream) - playing.offset, ladder[0].mean_rate() * 1s);
}

TEST(DelayedSendTest, StatesTheGuardTimeThatRemainsAtASwitch) {
  Ledger ledger({});
  const Region region;
  PlannedStream stream{.ladder = GetTestTitles()[0]->renditions(),
                       .client_buffer_size = 4_MiB,
                       .renditions = {0, 3}};
  stream.region = &region;
  PlaybackPosition position = MakeStartPosition(stream, 0s);
  const Keyframe keyframe = stream.ladder[0].keyframes()[5];
  position.offset = position.min_switch_offset = keyframe.offset - 100_KiB;
  position.clock = keyframe.time - 4s;
  position.clock_origin = 0s;
  position = SwitchRendition(stream, position, 3).value();
  stream.reservation = DraftJoinedSend(ledger, stream, position, kDowngradeOptions).value();
  position.clock += kAmpleBufferSilenceTimeout;
  EXPECT_LT(DraftDelayedSend(stream, position, 0s)->initial_guard.guard_time,
            EstimateBufferedTime(stream.ladder, position) - 300ms);
}

TEST_P(FailoverTest, CapacityDropMovesNoStreamToAnUnreachableOrigin) {
  TestNetwork network({.admission = MakeConfig(), .origin_count = 2, .origin_egress = 100_Mbps});
  ReachFullLoad(network);
  const std::vector<StreamId> ids = network.FindStreamsOn(1);
  network.SetAvailability(1, NodeAvailability::kUnreachable);
  network.SetLimit({0, ResourceKind::kEgress}, 30_Mbps);
  network.RunFor(1s);
  EXPECT_EQ(network.FindStreamsOn(1), ids);
}

TEST_P(FailoverTest, ResumesOnAnOriginThatHasJustFailedDoNotOverbookItsBackup) {
  TestNetwork network({.admission = MakeConfig(), .origin_count = 2, .origin_egress = 100_Mbps});
  ReachFullLoad(network);
  const std::vector<StreamId> ids = network.FindStreamsOn(0);
  for (const StreamId id : ids) {
    network.ConfirmOutcome(network.planner.PauseStream(network.ReportProgress(id), network.now));
  }
  ReachFullLoad(network);
  network.SetAvailability(0, NodeAvailability::kUnreachable);
  for (const StreamId id : ids) {
    network.ConfirmOutcome(network.planner.ContinueStream(
        network.planner.EstimateProgress(id, network.now), std::nullopt, network.now));
  }
  network.SetAvailability(0, NodeAvailability::kDown);
  for (int i = 0; i < 5; ++i) {
    network.RunFor(100ms);
    EXPECT_LE(network.planner.GetPeakLoad({1, ResourceKind::kEgress}, network.now), 100_Mbps);
  }
}

TEST_P(FailoverTest, PlanWithoutABackupOriginStillNamesAnotherReplica) {
  TestNetwork network({.admission = MakeConfig(), .origin_count = 2});
  network.PlayTitle(0, network.MakeRequest());
  const NodeIndex origin = network.planner.SummarizeStream(1).path->origin;
  network.SetAvailability(origin, NodeAvailability::kDown);
  network.RunFor(500ms);
  ASSERT_FALSE(network.planner.SummarizeStream(1).path->backup_origin);
  pb::StreamPlan plan;
  network.planner.WritePlan(network.history.back(), plan);
  EXPECT_EQ(plan.backup_origin(), network.nodes[origin].name);
}

TEST_P(FailoverTest, MovesStreamsOffAFullOriginThatIsDown) {
  TestNetwork network({.admission = MakeConfig(), .origin_egress = 100_Mbps});
  ReachFullLoad(network);
  network.SetAvailability(0, NodeAvailability::kDown);
  network.RunFor(500ms);
  EXPECT_THAT(network.FindStreamsOn(0), IsEmpty());
  EXPECT_THAT(network.FindDowngradedStreams(), IsEmpty());
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
}

TEST_P(FailoverTest, FollowsARelayThatChangedToTheBackupOrigin) {
  TestNetwork network({MakeConfig()});
  network.PlayTitle(0, network.MakeRequest());
  network.RunFor(5s);
  StreamProgress progress = network.ReportProgress(1);
  progress.origin = network.planner.SummarizeStream(1).path->backup_origin;
  progress.is_off_plan = true;
  const auto changes = network.planner.ReplanStreams({&progress, 1}, network.now);
  ASSERT_EQ(changes.size(), 1);
  EXPECT_EQ(changes[0].cause, pb::CAUSE_ORIGIN_FAILOVER);
  EXPECT_EQ(network.planner.SummarizeStream(1).path->origin, progress.origin);
}

TEST_P(FailoverTest, DrainsAFullRelayAndReprotectsBeforeAdmitting) {
  TestNetwork network({.admission = MakeConfig(), .relay_egress = 100_Mbps});
  ReachFullLoad(network);
  const NodeIndex relay = network.GetRelay(0);
  network.ConfirmOutcome(network.planner.PauseStream(
      network.ReportProgress(network.FindStreamsOn(relay)[0]), network.now));
  network.SetAvailability(relay, NodeAvailability::kDraining);
  network.RunFor(2s);
  EXPECT_THAT(network.FindStreamsOn(relay), IsEmpty());
  EXPECT_THAT(network.FindDowngradedStreams(), IsEmpty());
  EXPECT_FALSE(FindUnprotectedStreams(network).empty());
  EXPECT_EQ(GetRefusalReason(network.PlayTitle(0, network.MakeRequest())),
            RefusalReason::kNoCapacity);

  network.SetAvailability(relay, NodeAvailability::kUp);
  network.RunFor(2s);
  EXPECT_THAT(FindUnprotectedStreams(network), IsEmpty());
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
}

}  // namespace
}  // namespace wavelength
