#include "catalog/generated_catalog.h"
#include "tests/checker/history_fixture.h"

namespace wavelength {
namespace {

// Shard 0 reserves 5 Mb/s of origin-1 from 10 to 12 s, and logs nothing after 5 s. At 7 s that
// link falls to 5.7 Mb/s.
class LeaderlessShardTest : public HistoryFixture {
 protected:
  LeaderlessShardTest() {
    history.titles = GenerateTitles({.min_duration = 60s,
                                     .max_duration = 60s,
                                     .min_mean_rate = 100_kbps,
                                     .max_mean_rate = 100_kbps})
                         .value();
    LogCapacity(4s, kOrigin1, 9_Mbps).set_share_ppm(600'000);
    pb::Reservation& reservation = *LogStream(5s, 2, {}, kRelay1, kOrigin1).mutable_reservation();
    reservation.mutable_request()->set_title_version(history.titles[0]->version());
    reservation.set_clock_origin_us(Duration(10s).count());
    for (const Duration delta : {0s, 2s}) {
      reservation.mutable_fetch_schedule()->add_prefix_time_deltas_us(delta.count());
      reservation.mutable_fetch_schedule()->add_prefix_offset_deltas((5_Mbps * delta).count());
    }
    history.shaper_changes.push_back({"origin-1/egress", 7s, 6_Mbps});
  }

  // Shard 1 admits a stream of `rate` on origin-1 at `time`.
  int64_t CountOverbookingsAfterAdmission(Duration time, Rate rate) {
    history.shard_logs.emplace_back();
    LogCapacity(4s, kRelay0, 9_Mbps).mutable_hello()->set_name("relay-2");
    LogCapacity(4s, kOrigin1, 20_Mbps).set_share_ppm(400'000);
    LogStream(time, 3, rate, kRelay0, kOrigin1);
    return CheckHistory(history).violations.GetCount(ViolationKind::kOverbooking);
  }
};

TEST_F(LeaderlessShardTest, CountsAPeakThatHasNotPassed) {
  EXPECT_EQ(CountOverbookingsAfterAdmission(11900ms, 2_Mbps), 1);
}

TEST_F(LeaderlessShardTest, IgnoresAPeakThatHasPassed) {
  EXPECT_EQ(CountOverbookingsAfterAdmission(20s, 2_Mbps), 0);
}

TEST_F(LeaderlessShardTest, CountsTheLoadThatRemainsAfterThePeak) {
  LogStream(5s, 4, 300_kbps, kRelay1, kOrigin1);
  EXPECT_EQ(CountOverbookingsAfterAdmission(20s, 5500_kbps), 1);
}

TEST_F(LeaderlessShardTest, CountsAPeakThatTheNextLeadersLedgerTimeHasNotPassed) {
  pb::LogBatch& batch = LogBatch(30s);
  batch.set_ledger_time_us(Duration(6s).count());
  pb::StreamRecord& record = *batch.add_records()->mutable_stream();
  record.set_stream_id(2);
  record.set_generation(batch.sequence());
  record.mutable_reservation()->set_state(pb::STREAM_ENDED);
  EXPECT_EQ(CountOverbookingsAfterAdmission(20s, 2_Mbps), 1);
}

TEST_F(LeaderlessShardTest, IgnoresTheLedgerTimeOfALeaderThatHasYetToAdoptItsNodesTime) {
  LogBatch(30s).set_ledger_time_us(Duration(6s).count());
  LogStream(30100ms, 1, 4_Mbps);
  EXPECT_EQ(CountOverbookingsAfterAdmission(20s, 2_Mbps), 0);
}

}  // namespace
}  // namespace wavelength
