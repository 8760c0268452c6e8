#include "catalog/generated_catalog.h"
#include "checker/reserved_load.h"
#include "tests/checker/history_fixture.h"

namespace wavelength {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class CapacityCheckerTest : public HistoryFixture {
 protected:
  // origin-0/egress falls below the stream's rate at 20 s.
  void DropCapacity(Duration detection_time, Duration clearing_time) {
    history.shaper_changes.push_back({"origin-0/egress", 20s, 3_Mbps});
    LogCapacity(detection_time, kOrigin0, 2800_kbps);
    LogStream(clearing_time, 1, 2_Mbps).set_cause(pb::CAUSE_CAPACITY_DROP);
  }

  // Admits a stream on relay-1 that sends at `rate` for 2 s from `start`, and slowly afterwards.
  pb::Reservation& LogBurst(StreamId id, Duration start, Rate rate = 6_Mbps) {
    history.titles = GenerateTitles({.min_duration = 60s,
                                     .max_duration = 60s,
                                     .min_mean_rate = 100_kbps,
                                     .max_mean_rate = 100_kbps})
                         .value();
    pb::Reservation& reservation = *LogStream(5s, id, {}, kRelay1).mutable_reservation();
    reservation.mutable_request()->set_title_version(history.titles[0]->version());
    reservation.set_clock_origin_us(start.count());
    for (const Duration delta : {0s, 2s}) {
      reservation.mutable_send_schedule()->add_prefix_time_deltas_us(delta.count());
      reservation.mutable_send_schedule()->add_prefix_offset_deltas((rate * delta).count());
    }
    return reservation;
  }

  // The same at 1 Mb/s, with the first 100 kB sent at once. A link's backlog holds 169 kB.
  void LogShortStart(StreamId id, Duration planned_at) {
    pb::Reservation& reservation = LogBurst(id, planned_at - 700ms, 1_Mbps);
    reservation.set_planned_at_us(planned_at.count());
    reservation.set_skipped_delay_us(700'000);
    reservation.set_startup_delay_us(100'000);
  }

  std::vector<std::string> DescribeViolations() const {
    return CheckHistory(history).violations.ListDescriptions();
  }
};

TEST_F(CapacityCheckerTest, CatchesAnAdmissionPastTheMeasuredCapacity) {
  LogStream(5s, 2, 5_Mbps);
  EXPECT_THAT(CountViolations(), IsEmpty());
  LogStream(6s, 3, Rate(1));
  EXPECT_THAT(CountViolations(), IsOnly("overbooking"));
}

TEST_F(CapacityCheckerTest, CatchesAnAdmissionPastTheRateOfADisk) {
  history.cluster.origins[0].emulated_disk_rate = 6_Mbps;
  LogStream(5s, 2, 1900_kbps);
  EXPECT_THAT(CountViolations(), IsEmpty());
  LogStream(6s, 3, 1_Mbps);
  EXPECT_THAT(DescribeViolations(), testing::Contains(HasSubstr("origin-0/disk has 6.9 Mb/s")));
}

TEST_F(CapacityCheckerTest, CatchesTheLateDetectionOfADisksDrop) {
  history.shaper_changes.push_back({"origin-0/disk", 20s, 3_Mbps});
  pb::NodeRecord& record = LogCapacity(20500ms, kOrigin0, 9_Mbps);
  LogStream(21500ms, 1, 2_Mbps).set_cause(pb::CAUSE_CAPACITY_DROP);
  EXPECT_THAT(CountViolations(), IsOnly("late_renegotiation"));
  record.mutable_capacity()->mutable_disk()->set_limit_bps((2800_kbps).count());
  EXPECT_THAT(CountViolations(), IsEmpty());
}

TEST_F(CapacityCheckerTest, ReusesReleasedCapacity) {
  LogStream(5s, 1, {}).mutable_reservation()->clear_path();
  LogStream(6s, 2, 9_Mbps);
  EXPECT_THAT(CountViolations(), IsEmpty());
}

TEST_F(CapacityCheckerTest, CatchesAnOverbookedBuffer) {
  LogStream(5s, 2, 1_Mbps).mutable_reservation()->set_relay_buffer_bytes((11_MiB).count());
  EXPECT_THAT(DescribeViolations(), ElementsAre(HasSubstr("relay-0/buffer")));
}

TEST_F(CapacityCheckerTest, BlamesOnlyAnAdmissionWithBytesForTheSpareOfABuffer) {
  pb::Reservation& protected_stream =
      *LogStream(5s, 2, 1_Mbps, kRelay1, kOrigin1).mutable_reservation();
  protected_stream.mutable_path()->set_backup_relay(kRelay0);
  protected_stream.set_backup_buffer_bytes((4_MiB).count());
  pb::StreamRecord& seek = LogStream(6s, 3, 1_Mbps);
  seek.set_cause(pb::CAUSE_SEEK);
  seek.mutable_reservation()->set_relay_buffer_bytes((7_MiB).count());
  pb::Reservation& admission = *LogStream(7s, 4, 1_Mbps).mutable_reservation();
  admission.set_relay_buffer_bytes(0);
  EXPECT_THAT(CountViolations(), IsEmpty());
  admission.set_relay_buffer_bytes(1);
  EXPECT_THAT(DescribeViolations(), ElementsAre(HasSubstr("relay-0/buffer needs")));
}

TEST_F(CapacityCheckerTest, CatchesAnAdmissionThatTakesBackupCapacity) {
  LogStream(5s, 2, 4_Mbps, kRelay1, kOrigin1)
      .mutable_reservation()
      ->mutable_path()
      ->set_backup_relay(kRelay0);
  EXPECT_THAT(CountViolations(), IsEmpty());
  LogStream(6s, 3, 2_Mbps);
  EXPECT_THAT(DescribeViolations(),
              ElementsAre(HasSubstr("needs 10000000 of 9000000 if relay-1 fails")));
}

TEST_F(CapacityCheckerTest, LetsASuspendedStreamResumeWithinTheSpareButNotPastTheLimit) {
  LogStream(5s, 2, 4_Mbps, kRelay1, kOrigin1)
      .mutable_reservation()
      ->mutable_path()
      ->set_backup_relay(kRelay0);
  LogStream(6s, 3, 5_Mbps).set_cause(pb::CAUSE_RESUME);
  EXPECT_THAT(CountViolations(), IsEmpty());
  LogStream(7s, 4, Rate(1)).set_cause(pb::CAUSE_SEEK);
  EXPECT_THAT(CountViolations(), IsOnly("overbooking"));
}

TEST_F(CapacityCheckerTest, SumsSchedulesAtEachFutureTime) {
  LogBurst(2, 10s);
  LogBurst(3, 13s);
  EXPECT_THAT(CountViolations(), IsEmpty());
  LogBurst(4, 14s);
  EXPECT_THAT(DescribeViolations(),
              ::testing::Contains(HasSubstr("stream 0000000000000004, relay-1/egress")));
}

TEST_F(CapacityCheckerTest, CountsARemainingPeakOnlyUntilItHasPassed) {
  pb::Reservation& reservation = LogBurst(2, 10s);
  reservation.set_reserves_remaining_peak(true);
  // The burst moves to 18 s.
  pb::ReservedSchedule& schedule = *reservation.mutable_send_schedule();
  schedule.add_prefix_time_deltas_us(schedule.prefix_time_deltas_us(1));
  schedule.add_prefix_offset_deltas(schedule.prefix_offset_deltas(1));
  schedule.set_prefix_time_deltas_us(1, Duration(8s).count());
  schedule.set_prefix_offset_deltas(1, 0);
  LogBurst(3, 22s);
  EXPECT_THAT(CountViolations(), IsEmpty());
  LogBurst(4, 13s);
  EXPECT_THAT(DescribeViolations(),
              ::testing::Contains(HasSubstr("stream 0000000000000004, relay-1/egress")));
}

TEST_F(CapacityCheckerTest, CountsOnlyTheFloorOfAFloorBackup) {
  pb::Reservation& reservation = LogBurst(2, 10s);
  reservation.mutable_path()->set_backup_relay(kRelay0);
  reservation.mutable_path()->set_origin(kOrigin1);
  EXPECT_THAT(CountViolations(), IsOnly("overbooking"));
  reservation.set_has_floor_backup(true);
  EXPECT_THAT(CountViolations(), IsOnly("overbooking"));  // The region is too small for one.
  history.cluster.admission.min_relays_for_floor_backups = 2;
  EXPECT_THAT(CountViolations(), IsEmpty());
  reservation.set_send_floor_bps(5'500'000);
  EXPECT_THAT(CountViolations(), IsOnly("overbooking"));
}

TEST_F(CapacityCheckerTest, CountsAnUncachedBackupOnItsOrigin) {
  history.cluster.admission.min_relays_for_floor_backups = 2;
  pb::Reservation& reservation = LogBurst(2, 10s);
  reservation.mutable_path()->set_backup_relay(kRelay0);
  reservation.mutable_path()->set_origin(kOrigin0);
  reservation.set_has_floor_backup(true);
  reservation.set_cache_fill_id(9);
  EXPECT_THAT(CountViolations(), IsEmpty());
  reservation.set_has_uncached_backup(true);
  EXPECT_THAT(DescribeViolations(), ::testing::Contains(HasSubstr("origin-0/egress needs")));
}

TEST_F(CapacityCheckerTest, CountsAVaryingFloorOnItsBackup) {
  history.cluster.admission.min_relays_for_floor_backups = 2;
  pb::Reservation& reservation = LogBurst(2, 10s);
  reservation.mutable_path()->set_backup_relay(kRelay0);
  reservation.mutable_path()->set_origin(kOrigin1);
  reservation.set_has_floor_backup(true);
  reservation.set_floor_fraction(1);
  reservation.set_max_floor_bps(4'000'000);
  EXPECT_THAT(CountViolations(), IsEmpty());
  reservation.set_max_floor_bps(9'000'000);
  EXPECT_THAT(CountViolations(), IsOnly("overbooking"));
  reservation.set_floor_fraction(0.25);
  EXPECT_THAT(CountViolations(), IsEmpty());
}

TEST_F(CapacityCheckerTest, CatchesStartBurstsPastTheBacklogOfALink) {
  LogShortStart(2, 4950ms);
  LogShortStart(3, 5s);
  EXPECT_THAT(CountViolations(), IsEmpty());
  LogShortStart(4, 5s);
  EXPECT_THAT(DescribeViolations(),
              ::testing::Contains(HasSubstr("relay-1/egress has 243750 bytes of start bursts")));
}

TEST_F(CapacityCheckerTest, DrainsStartBurstsOnlyAtTheUnreservedRate) {
  LogStream(2s, 2, 5_Mbps, kRelay1, kOrigin1);
  LogShortStart(3, 4950ms);
  LogShortStart(4, 5s);
  EXPECT_THAT(DescribeViolations(), ElementsAre(HasSubstr("bytes of start bursts")));
}

TEST_F(CapacityCheckerTest, CatchesSharesThatExceedTheLink) {
  history.shard_logs.emplace_back();
  LogCapacity(5s, kOrigin1, 9_Mbps).set_share_ppm(1);
  EXPECT_THAT(CountViolations(), IsOnly("overbooking"));
}

class ShareTransferTest : public CapacityCheckerTest {
 protected:
  // Shard 1 logs the credit of a transfer `lead` before shard 0 logs its debit.
  void LogEarlyCredit(Duration lead) {
    LogCapacity(5s, kOrigin1, 9_Mbps).set_share_ppm(980'000);
    history.shard_logs.emplace_back();
    LogCapacity(5s - lead, kOrigin1, 9_Mbps).set_share_ppm(20'000);
  }
};

TEST_F(CapacityCheckerTest, IgnoresTheShareOfAShardPastTheEndOfItsSavedLog) {
  const Duration log_end = history.duration + 10s;
  LogBatch(log_end);
  history.shard_logs.emplace_back();
  LogCapacity(log_end + 1s, kOrigin1, 9_Mbps).set_share_ppm(600'000);
  EXPECT_THAT(CountViolations(), IsEmpty());
  EXPECT_EQ(report.shard_sum_end, log_end);

  history.shard_logs.emplace_back();
  LogCapacity(log_end + 1s, kOrigin1, 9_Mbps).set_share_ppm(600'000);
  EXPECT_THAT(DescribeViolations(), ElementsAre(HasSubstr("hold 1200000 millionths")));
}

TEST_F(CapacityCheckerTest, CatchesSharesThatExceedTheLinkAfterTheRunAndWithinEveryLog) {
  LogBatch(history.duration + 10s);
  history.shard_logs.emplace_back();
  LogCapacity(history.duration + 9s, kOrigin1, 9_Mbps).set_share_ppm(1);
  LogBatch(history.duration + 20s);
  EXPECT_THAT(CountViolations(), IsOnly("overbooking"));
}

TEST_F(ShareTransferTest, CatchesAnyEarlyCreditOnOneMachine) {
  LogEarlyCredit(1us);
  EXPECT_THAT(CountViolations(), IsOnly("overbooking"));
}

TEST_F(ShareTransferTest, AcceptsACreditThatTheStatedClockOffsetExplains) {
  history.clock_tolerance += 20ms;
  LogEarlyCredit(19ms);
  EXPECT_THAT(CountViolations(), IsEmpty());
}

TEST_F(ShareTransferTest, CatchesACreditThatIsEarlierThanTheStatedClockOffset) {
  history.clock_tolerance += 20ms;
  LogEarlyCredit(21ms);
  EXPECT_THAT(DescribeViolations(), ElementsAre(HasSubstr("until 21.0 ms later")));
}

TEST_F(CapacityCheckerTest, TimesAnOvercommitmentFromTheShapersChange) {
  DropCapacity(20600ms, 20900ms);
  EXPECT_THAT(CountViolations(), IsEmpty());
  EXPECT_EQ(report.max_drop_detection, 600ms);
  EXPECT_EQ(report.max_overcommit, 900ms);
}

TEST_F(CapacityCheckerTest, CatchesALateDetection) {
  DropCapacity(21100ms, 21200ms);
  EXPECT_THAT(CountViolations(), IsOnly("late_renegotiation"));
}

TEST_F(CapacityCheckerTest, TakesNoChangeForAnotherLinkAsTheDetection) {
  history.shaper_changes.push_back({"origin-0/egress", 20s, 3_Mbps});
  pb::StreamRecord& record = LogStream(20500ms, 1, 3500_kbps);
  record.set_cause(pb::CAUSE_CAPACITY_DROP);
  record.set_resource("origin-0/egress");
  LogStream(21500ms, 1, 2_Mbps).set_cause(pb::CAUSE_CAPACITY_DROP);
  EXPECT_THAT(CountViolations(), IsEmpty());
  record.set_resource("relay-0/egress");
  EXPECT_THAT(CountViolations(), IsOnly("late_renegotiation"));
}

TEST_F(CapacityCheckerTest, CatchesALateRenegotiation) {
  DropCapacity(20600ms, 22100ms);
  EXPECT_THAT(CountViolations(), IsOnly("late_renegotiation"));
}

TEST_F(CapacityCheckerTest, ExtendsTheBoundsByWhatAConcurrentFailureTakes) {
  DropCapacity(20600ms, 23600ms);
  history.failures.push_back({"relay-1", 20500ms});
  EXPECT_THAT(CountViolations(), IsEmpty());
  history.failures.back().node = history.cluster.controllers.emplace_back().name = "controller-0";
  EXPECT_THAT(CountViolations(), IsOnly("late_renegotiation"));
}

TEST_F(CapacityCheckerTest, CatchesAFailoverPastTheShaperAfterAnEarlierDrop) {
  DropCapacity(20600ms, 20900ms);
  LogStream(30s, 1, 3500_kbps).set_cause(pb::CAUSE_RELAY_FAILOVER);
  LogStream(30100ms, 1, 2_Mbps).set_cause(pb::CAUSE_CAPACITY_DROP);
  EXPECT_THAT(CountViolations(), IsOnly("overbooking"));
}

TEST_F(CapacityCheckerTest, TimesReservationsAboveTheMeasuredCapacityOfAnUnchangedShaper) {
  LogCapacity(20s, kOrigin0, 9_Mbps).mutable_capacity()->mutable_egress()->set_measured_bps(1000);
  LogStream(25s, 1, 4_Mbps, kRelay0, kOrigin1).set_cause(pb::CAUSE_CAPACITY_DROP);
  EXPECT_EQ(CheckHistory(history).max_measured_overcommit, 5s);
}

TEST_F(CapacityCheckerTest, CatchesAFailoverThatFitsAnOutdatedMeasurement) {
  history.shaper_changes.push_back({"origin-0/egress", 20s, 6_Mbps});
  pb::StreamRecord& record = LogStream(25s, 1, 7_Mbps);
  record.set_cause(pb::CAUSE_RELAY_FAILOVER);
  LogStream(25100ms, 1, 4_Mbps).set_cause(pb::CAUSE_CAPACITY_DROP);
  EXPECT_THAT(CountViolations(), IsOnly("overbooking"));
}

TEST_F(CapacityCheckerTest, CatchesAnAdmissionThatFitsAnOutdatedMeasurement) {
  history.shaper_changes.push_back({"origin-0/egress", 20s, 6_Mbps});
  LogStream(25s, 2, 3_Mbps);
  LogStream(25100ms, 2, 1_Mbps).set_cause(pb::CAUSE_CAPACITY_DROP);
  EXPECT_THAT(CountViolations(), IsOnly("overbooking"));
}

TEST_F(CapacityCheckerTest, ComparesRatesOnAnOvercommittedLinkAtTheResolutionOfAReservation) {
  history.shaper_changes.push_back({"origin-0/egress", 20s, 3_Mbps});
  LogStream(21200ms, 1, 4_Mbps + Rate(1)).set_cause(pb::CAUSE_RECONNECT);
  EXPECT_EQ(CountViolations()["overbooking"], 0);
  LogStream(21300ms, 1, 4_Mbps + Rate(1024)).set_cause(pb::CAUSE_RECONNECT);
  EXPECT_EQ(CountViolations()["overbooking"], 1);
}

TEST_F(CapacityCheckerTest, CatchesAFailoverPastABuffer) {
  pb::StreamRecord& record = LogStream(5s, 1, 4_Mbps, kRelay1);
  record.set_cause(pb::CAUSE_RELAY_FAILOVER);
  record.mutable_reservation()->set_relay_buffer_bytes((11_MiB).count());
  EXPECT_THAT(DescribeViolations(), ElementsAre(HasSubstr("relay-1/buffer")));
}

TEST_F(CapacityCheckerTest, CatchesAnAdmissionThatIsConfirmedLongAfterADrop) {
  LogStream(10s, 2, 4_Mbps);  // The store holds this batch for 12 s.
  history.shaper_changes.push_back({"origin-0/egress", 15s, 6_Mbps});
  pb::StreamRecord& next_record = LogStream(22s, 2, {});
  next_record.mutable_reservation()->clear_path();
  next_record.set_cause(pb::CAUSE_ROLLBACK);
  EXPECT_THAT(CountViolations(), IsEmpty());
  next_record.set_cause(pb::CAUSE_CAPACITY_DROP);
  viewer = 2;
  AddEvent(22010ms, kAdmitted);
  EXPECT_EQ(CountViolations()["overbooking"], 1);
}

class SharedLinkCheckerTest : public CapacityCheckerTest {
 protected:
  // Both origins reach relay-0 through a link that carries 7.65 Mb/s.
  SharedLinkCheckerTest() {
    history.cluster.relays[0].region = "north";
    history.cluster.relays[1].region = "south";
    history.cluster.declared_links = {{.name = "backbone", .rate = 8_Mbps, .regions = {"north"}}};
  }

  pb::SharedLinkRecord& LogUplink(Duration time, Rate rate) {
    pb::SharedLinkRecord& record = *LogBatch(time).add_records()->mutable_shared_link();
    record.set_name("site-0/uplink");
    record.set_share_ppm(1'000'000);
    for (const char* origin : {"origin-0", "origin-1"}) record.add_origins(origin);
    for (const char* region : {"north", "south"}) record.add_regions(region);
    record.mutable_capacity()->set_measured_bps(rate.count());
    record.mutable_capacity()->set_limit_bps(rate.count());
    return record;
  }
};

TEST_F(SharedLinkCheckerTest, SumsOnlyTheStreamsThatCrossTheLink) {
  LogStream(5s, 2, 4_Mbps, kRelay1, kOrigin1);
  EXPECT_THAT(CountViolations(), IsEmpty());
  LogStream(6s, 3, 4_Mbps, kRelay0, kOrigin1);
  EXPECT_THAT(DescribeViolations(), ::testing::Contains(HasSubstr("overbooking: backbone has")));
}

TEST_F(SharedLinkCheckerTest, TimesADropByTheFirstStreamThatItChanges) {
  history.shaper_changes.push_back({"backbone", 20s, 3_Mbps});
  LogStream(20700ms, 1, 3_Mbps).set_cause(pb::CAUSE_CAPACITY_DROP);
  LogStream(21500ms, 1, 2_Mbps).set_cause(pb::CAUSE_CAPACITY_DROP);
  EXPECT_THAT(CountViolations(), IsEmpty());
  EXPECT_EQ(report.max_drop_detection, 700ms);
  EXPECT_EQ(report.max_overcommit, 1500ms);
}

TEST_F(SharedLinkCheckerTest, TakesTheLimitOfAnImplicitLinkAsTheDetection) {
  history.shaper_changes.push_back({"backbone", 20s, 3_Mbps});
  LogUplink(20400ms, 2800_kbps);
  LogStream(21500ms, 1, 2_Mbps).set_cause(pb::CAUSE_CAPACITY_DROP);
  EXPECT_THAT(CountViolations(), IsEmpty());
  EXPECT_EQ(report.max_drop_detection, 400ms);
}

TEST_F(SharedLinkCheckerTest, ComparesAnUndeclaredLinkWithTheLimitOfAnotherWithItsPaths) {
  history.cluster.declared_links[0].regions = {"north", "south"};
  history.shaper_changes.push_back({"backbone", 20s, 3_Mbps});
  LogUplink(20400ms, ToGoodput(3_Mbps).ScaleBy(0.97 / 2)).set_probed_limit_bps(1);
  CountViolations();
  EXPECT_NEAR(report.max_estimate_error, 0.5, 0.001);
}

TEST_F(SharedLinkCheckerTest, CatchesAnAdmissionPastTheMeasuredCapacityOfAnImplicitLink) {
  LogUplink(4s, 6_Mbps);
  LogStream(5s, 2, 3_Mbps, kRelay1, kOrigin1);
  EXPECT_THAT(DescribeViolations(), ElementsAre(HasSubstr("site-0/uplink has 7000000 reserved")));
}

TEST_F(SharedLinkCheckerTest, CatchesAFailoverPastAnUndeclaredLinkAtAnyMeasurement) {
  history.shaper_changes.push_back({"backbone", 20s, 6_Mbps});
  LogUplink(21s, 8_Mbps);
  LogStream(25s, 1, 7_Mbps).set_cause(pb::CAUSE_RELAY_FAILOVER);
  LogStream(25100ms, 1, 4_Mbps).set_cause(pb::CAUSE_CAPACITY_DROP);
  EXPECT_THAT(CountViolations(), IsOnly("overbooking"));
  LogUplink(30s, 5_Mbps);
  LogStream(35s, 1, 7_Mbps).set_cause(pb::CAUSE_RELAY_FAILOVER);
  LogStream(35100ms, 1, 4_Mbps).set_cause(pb::CAUSE_CAPACITY_DROP);
  EXPECT_EQ(CountViolations()["overbooking"], 2);
}

TEST_F(SharedLinkCheckerTest, CatchesADropThatNobodyNotices) {
  history.shaper_changes.push_back({"backbone", 20s, 3_Mbps});
  EXPECT_THAT(CountViolations(), IsOnly("late_renegotiation"));
}

TEST_F(CapacityCheckerTest, RelatesPlayedVideoToTheShapersGoodput) {
  history.shaper_changes.push_back({"origin-1/egress", 35s, 30_Mbps});
  AddEvent(60s, kPlayedBytes, (ToGoodput(6_Mbps) * 50s).count());
  const HistoryReport result = CheckHistory(history);
  EXPECT_NEAR(result.played_shares.at("relay_egress"), 0.3, 1e-6);
  EXPECT_NEAR(result.played_shares.at("origin_egress"), 0.2, 1e-6);
}

TEST_F(CapacityCheckerTest, CountsNoStoredSegmentAfterAPrefixThatSendsEveryByte) {
  LogBurst(2, 10s);
  const pb::Reservation& reservation =
      history.shard_logs[0].back().batch->records(0).stream().reservation();
  const std::vector<Duration> times{11s, 20s, 40s, 60s};
  EXPECT_THAT(
      ReservedSchedules::Decode(reservation, history.titles[0].get())->SampleRates(times).send,
      ElementsAre((6_Mbps).count(), 0, 0, 0));
}

}  // namespace
}  // namespace wavelength
