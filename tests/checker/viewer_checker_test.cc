#include "catalog/generated_catalog.h"
#include "tests/checker/history_fixture.h"

namespace wavelength {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class ViewerCheckerTest : public HistoryFixture {
 protected:
  // relay-0 dies at 20 s, after frame 700.
  void FailOver(Duration arrival_time, int64_t first_frame_index) {
    history.failures.push_back({"relay-0", 20s});
    AddEvent(20010ms, kDisconnected, 700);
    LogStream(20020ms, 1, 4_Mbps, kRelay1).set_cause(pb::CAUSE_RELAY_FAILOVER);
    AddEvent(arrival_time, kConnected, first_frame_index, "relay-1");
  }

  void AddStall(Duration start, Duration end) {
    AddEvent(start, kStalled, 701);
    AddEvent(end, kStallEnded);
  }

  void LogStateOfSecondStream(Duration time, pb::ChangeCause cause, pb::StreamState state) {
    pb::StreamRecord& record = LogStream(time, 2, 1_Mbps);
    record.set_cause(cause);
    record.mutable_reservation()->set_state(state);
    if (state != pb::STREAM_ADMITTED) record.mutable_reservation()->clear_path();
  }
};

TEST_F(ViewerCheckerTest, AcceptsACorrectFailover) {
  FailOver(20300ms, 701);
  EXPECT_THAT(CountViolations(), IsEmpty());
  EXPECT_EQ(report.failover_count, 1);
  EXPECT_EQ(report.max_failover, 300ms);
  EXPECT_EQ(report.max_continuous_failover, 300ms);
  EXPECT_EQ(report.min_top_rendition_count, 1);
}

TEST_F(ViewerCheckerTest, ViewerMayLoseAStreamOnlyIfOneBatchReplacesIt) {
  pb::StreamRecord& end = LogStream(20s, 1, 4_Mbps);
  end.mutable_reservation()->set_state(pb::STREAM_ENDED);
  end.mutable_reservation()->clear_path();
  AddEvent(20010ms, kLost);
  EXPECT_THAT(CountViolations(), IsOnly("lost_admission"));

  pb::StreamRecord& play = LogStream(20s, 2, 4_Mbps);
  play.set_replaced_stream_id(1);
  EXPECT_EQ(CountViolations()["unrecorded_change"], 1);

  std::vector<TimedBatch>& log = history.shard_logs.back();
  const auto batch = std::make_shared<pb::LogBatch>(*log.end()[-2].batch);
  *batch->add_records()->mutable_stream() = play;
  log.pop_back();
  log.back().batch = batch;
  EXPECT_THAT(CountViolations(), IsEmpty());
}

TEST_F(ViewerCheckerTest, TimesTheReclaimOfAQueuedViewerFromTheAdmissionThatWasNotRolledBack) {
  viewer = 2;
  LogStateOfSecondStream(20s, pb::CAUSE_PLAY, pb::STREAM_QUEUED);
  AddEvent(20010ms, kQueued, Duration(30s).count());
  LogStateOfSecondStream(21s, pb::CAUSE_DEQUEUE, pb::STREAM_ADMITTED);
  LogStateOfSecondStream(21010ms, pb::CAUSE_ROLLBACK, pb::STREAM_QUEUED);
  AddEvent(22s, kEnded, 0, "vanish");
  LogStateOfSecondStream(28s, pb::CAUSE_DEQUEUE, pb::STREAM_ADMITTED);
  LogStateOfSecondStream(44s, pb::CAUSE_VANISH, pb::STREAM_ENDED);
  CountViolations();
  EXPECT_EQ(report.max_reclaim, 16s);
  history.relay_partitions = {{10s, 12s}, {27s, 31s}};
  CountViolations();
  EXPECT_EQ(report.max_reclaim, 13s);
}

TEST_F(ViewerCheckerTest, TimesNoReclaimFromAnAdmissionThatWasRolledBackBeforeThePlayWasQueued) {
  viewer = 2;
  LogStream(19s, 2, 1_Mbps);
  LogStateOfSecondStream(19010ms, pb::CAUSE_ROLLBACK, pb::STREAM_ENDED);
  LogStateOfSecondStream(20s, pb::CAUSE_PLAY, pb::STREAM_QUEUED);
  AddEvent(20010ms, kQueued, Duration(30s).count());
  AddEvent(22s, kEnded, 0, "vanish");
  LogStateOfSecondStream(28s, pb::CAUSE_DEQUEUE, pb::STREAM_ADMITTED);
  LogStateOfSecondStream(44s, pb::CAUSE_VANISH, pb::STREAM_ENDED);
  CountViolations();
  EXPECT_EQ(report.max_reclaim, 16s);
}

TEST_F(ViewerCheckerTest, ComparesTheBusiestTitleWithItsOriginLinks) {
  history.titles =
      GenerateTitles({.title_count = 2, .min_duration = 10s, .max_duration = 10s}).value();
  history.cluster.catalog.replica_count = 1;
  const Title& busiest = *history.titles[1];
  history.cluster.origins[1].egress = busiest.renditions()[0].mean_rate() * 100;
  for (viewer = 2; viewer <= 6; ++viewer) {
    LogStream(2s, viewer, 1_Mbps)
        .mutable_reservation()
        ->mutable_request()
        ->set_title_version(history.titles[viewer == 2 ? 0 : 1]->version());
    AddEvent(2s, kAdmitted);
    AddEvent(3s, kStarted, viewer == 3 ? 1 : 0);
    if (viewer == 4) AddEvent(30s, kPaused);
  }
  report = CheckHistory(history);
  EXPECT_EQ(report.busiest_title.id, busiest.id());
  EXPECT_EQ(report.busiest_title.min_top_rendition_count, 2);
  EXPECT_EQ(report.busiest_title.max_unshared_count, 95);
}

TEST_F(ViewerCheckerTest, CatchesASkippedFrame) {
  FailOver(20300ms, 702);
  EXPECT_THAT(CountViolations(), IsOnly("gap"));
}

TEST_F(ViewerCheckerTest, CatchesARepeatedFrame) {
  FailOver(20300ms, 700);
  EXPECT_THAT(CountViolations(), IsOnly("duplicate"));
}

TEST_F(ViewerCheckerTest, CatchesALateFailover) {
  FailOver(23001ms, 701);
  EXPECT_THAT(CountViolations(), IsOnly("late_failover"));
}

TEST_F(ViewerCheckerTest, TimesAnOriginFailureToTheNextFrameOfAViewerThatReconnects) {
  FailOver(21500ms, 701);
  history.failures.back().node = "origin-0";
  EXPECT_THAT(CountViolations(), IsEmpty());
  EXPECT_EQ(report.max_failover, 1500ms);
}

TEST_F(ViewerCheckerTest, DoesNotTimeAStartupReplanAsAFailoverButChecksItsFrames) {
  FailOver(24s, 702);
  history.viewer_events.end()[-2].detail = kReplanDetail;
  EXPECT_THAT(CountViolations(), IsOnly("gap"));
}

TEST_F(ViewerCheckerTest, TimesAnUpgradeMoveOnlyWhileItsRelayHasNotRecovered) {
  history.failures.push_back({"relay-0", 20s});
  LogStream(23s, 1, 4_Mbps, kRelay1).set_cause(pb::CAUSE_UPGRADE);
  AddEvent(23010ms, kDisconnected, 700);
  AddEvent(23100ms, kConnected, 701, "relay-1");
  EXPECT_THAT(CountViolations(), IsOnly("late_failover"));
  history.failures.back().end = 21s;
  EXPECT_THAT(CountViolations(), IsEmpty());
}

TEST_F(ViewerCheckerTest, TimesADrainFromTheLastByteOnlyForACachedStreamOnARelayWithoutOrigins) {
  history.failures.push_back(
      {.node = "relay-0", .start = 20s, .is_partition = true, .lacks_only_origins = true});
  pb::Reservation& former = *LogStream(10s, 1, 4_Mbps).mutable_reservation();
  LogStream(23s, 1, 4_Mbps, kRelay1).set_cause(pb::CAUSE_DRAIN);
  AddEvent(23010ms, kDisconnected, 700);
  AddEvent(23100ms, kConnected, 701, "relay-1");
  EXPECT_THAT(CountViolations(), IsOnly("late_failover"));
  former.set_cache_fill_id(2);
  EXPECT_THAT(CountViolations(), IsEmpty());
  EXPECT_EQ(report.max_failover, 1590ms);
  history.failures.back().lacks_only_origins = false;
  EXPECT_THAT(CountViolations(), IsOnly("late_failover"));
}

TEST_F(ViewerCheckerTest, TimesTheDrainOfACachedStreamThatStartedAfterItsRelayLostItsOrigins) {
  history.failures.push_back(
      {.node = "relay-0", .start = 500ms, .is_partition = true, .lacks_only_origins = true});
  pb::Reservation& former = *LogStream(1100ms, 1, 4_Mbps).mutable_reservation();
  LogStream(6s, 1, 4_Mbps, kRelay1).set_cause(pb::CAUSE_DRAIN);
  AddEvent(6010ms, kDisconnected, 100);
  AddEvent(6100ms, kConnected, 101, "relay-1");
  EXPECT_THAT(CountViolations(), IsOnly("late_failover"));
  former.set_cache_fill_id(2);
  EXPECT_THAT(CountViolations(), IsEmpty());
}

TEST_F(ViewerCheckerTest, CatchesALateFrame) {
  AddStall(30s, 30001ms);
  EXPECT_THAT(CountViolations(), IsOnly("stall"));
  EXPECT_THAT(report.violations.ListDescriptions(),
              ElementsAre("30.000 s, P4, stall: viewer 1 (stream 0000000000000001) on relay-0 "
                          "waited 0.001 s for frame 701"));
  EXPECT_EQ(report.min_playing_count, 0);
}

TEST_F(ViewerCheckerTest, ExcusesAStallOnlyWithinThreeSecondsOfAFailure) {
  FailOver(21s, 701);
  AddStall(21s, 22900ms);
  EXPECT_THAT(CountViolations(), IsEmpty());
  EXPECT_EQ(report.failover_stall_count, 1);
  history.viewer_events.pop_back();
  EXPECT_THAT(CountViolations(), IsOnly("stall"));
}

TEST_F(ViewerCheckerTest, DoesNotExcuseAStallByAFailureOffThePath) {
  history.failures.push_back({"relay-1", 20s});
  AddStall(21s, 22s);
  EXPECT_THAT(CountViolations(), IsOnly("stall"));
}

TEST_F(ViewerCheckerTest, CountsTheVerifiersViolations) {
  AddEvent(5s, kCorrupt);
  AddEvent(6s, kOverflow);
  EXPECT_EQ(CountViolations(), (ViolationCounts{{"corrupt", 1}, {"overflow", 1}}));
}

TEST_F(ViewerCheckerTest, CatchesAnEarlyConfirmation) {
  viewer = 2;
  AddEvent(5s, kAdmitted);
  LogStream(5005ms, 2, 1_Mbps);
  EXPECT_THAT(CountViolations(), IsOnly("lost_admission"));
  history.clock_tolerance = 5ms;
  EXPECT_THAT(CountViolations(), testing::IsEmpty());
}

TEST_F(ViewerCheckerTest, CatchesAForgottenStream) {
  AddEvent(5s, kLost, 0, "unknown_stream");
  EXPECT_THAT(CountViolations(), IsOnly("lost_admission"));
}

TEST_F(ViewerCheckerTest, CatchesAWriteByADeposedLeader) {
  LogBatch(5s).set_epoch(1);
  EXPECT_THAT(CountViolations(), IsOnly("fencing_violation"));
}

TEST_F(ViewerCheckerTest, CatchesTwoLeadersInOneEpoch) {
  LogBatch(5s).set_leader("controller-1");
  EXPECT_THAT(CountViolations(), IsOnly("fencing_violation"));
}

TEST_F(ViewerCheckerTest, CatchesAStaleGeneration) {
  LogStream(5s, 1, 4_Mbps).set_generation(1);
  EXPECT_THAT(CountViolations(), IsOnly("fencing_violation"));
}

TEST_F(ViewerCheckerTest, CatchesARelayThatServesAfterItWasReplaced) {
  FailOver(20300ms, 701);
  AddEvent(30s, kDisconnected, 999);
  AddEvent(30100ms, kConnected, 1000, "relay-0");
  EXPECT_THAT(CountViolations(), IsOnly("unrecorded_change"));
}

TEST_F(ViewerCheckerTest, JudgesAConnectionsRelayFromTheTimeOfItsRequest) {
  AddEvent(19s, kDisconnected, 700);
  LogStream(20s, 1, 4_Mbps, kRelay1);
  AddEvent(25s, kConnected, 701, "relay-0").latency = 5500ms;
  EXPECT_THAT(CountViolations(), IsEmpty());
  history.viewer_events.back().latency = 1900ms;
  EXPECT_THAT(CountViolations(), IsOnly("unrecorded_change"));
}

TEST_F(ViewerCheckerTest, RequiresASwitchToBeLoggedBeforeItPlays) {
  LogStream(30s, 1, 2_Mbps).mutable_reservation()->add_splices()->set_rendition(2);
  AddEvent(33s, kRenditionChanged, 2);
  EXPECT_THAT(CountViolations(), IsEmpty());
  EXPECT_EQ(report.downgrade_count, 1);
  EXPECT_EQ(report.min_playing_count, 1);
  EXPECT_EQ(report.min_top_rendition_count, 0);
  history.viewer_events.back().time = 29s;
  EXPECT_THAT(CountViolations(), IsOnly("unrecorded_change"));
}

TEST_F(ViewerCheckerTest, RequiresAnAnswerWithinTheStatedWait) {
  viewer = 2;
  AddEvent(5s, kQueued, Duration(10s).count()).latency = 7ms;
  EXPECT_THAT(CountViolations(), IsOnly("late_queue_reply"));
  AddEvent(14s, kRefused, 0, "queue_timeout").latency = 9s;
  EXPECT_THAT(CountViolations(), IsEmpty());
  const boost::json::object json = ConvertReportToJson(report);
  EXPECT_EQ(json.at("queued_count"), 1);
  EXPECT_EQ(json.at("refused_count"), 1);
  EXPECT_EQ(json.at("decision_p99_ms"), 12.0);
}

TEST_F(ViewerCheckerTest, IgnoresTheSeekOfAViewerThatIsThenRefused) {
  viewer = 2;
  AddEvent(5s, kSeekStarted);
  AddEvent(5100ms, kRefused, 0, "no_capacity");
  EXPECT_THAT(CountViolations(), IsEmpty());
  EXPECT_THAT(report.seek_latencies, IsEmpty());
}

TEST_F(ViewerCheckerTest, CountsAStartupThatNeverCompletes) {
  viewer = 2;
  LogStream(49s, 2, 1_Mbps);
  AddEvent(50s, kAdmitted);
  EXPECT_THAT(CheckHistory(history).startup_latencies, ElementsAre(802ms, 10s));
}

TEST_F(ViewerCheckerTest, ParsesTheEventsThatItFormats) {
  std::string text(kViewerEventHeader);
  for (const ViewerEvent& event : history.viewer_events) text += FormatViewerEvent(event);
  EXPECT_EQ(ParseViewerEvents(text).value(), history.viewer_events);
}

}  // namespace
}  // namespace wavelength
