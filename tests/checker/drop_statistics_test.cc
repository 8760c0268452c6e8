#include "catalog/generated_catalog.h"
#include "tests/checker/history_fixture.h"

namespace wavelength {
namespace {

// relay-0's egress, on which stream 1 reserves 4 Mb/s, offers 3 Mb/s from 20 s to 30 s.
class DropStatisticsTest : public HistoryFixture {
 protected:
  DropStatisticsTest() {
    history.titles =
        GenerateTitles({.title_count = 1, .min_duration = 10s, .max_duration = 10s}).value();
    history.shaper_changes = {{"relay-0/egress", 20s, Rate(3'233'753)},
                              {"relay-0/egress", 30s, 10_Mbps}};
    LogRendition(2s, 4_Mbps, 0, pb::CAUSE_SEEK);
  }

  void LogRendition(Duration time, Rate rate, uint32_t rendition, pb::ChangeCause cause) {
    pb::StreamRecord& record = LogStream(time, 1, rate);
    record.set_cause(cause);
    record.mutable_reservation()->mutable_splices(0)->set_rendition(rendition);
    record.mutable_reservation()->mutable_request()->set_title_version(
        history.titles[0]->version());
  }
};

TEST_F(DropStatisticsTest, ComparesTheResponseWithTheLeastRequired) {
  LogCapacity(20500ms, kRelay0, 2700_kbps);
  LogRendition(21s, 2_Mbps, 2, pb::CAUSE_CAPACITY_DROP);
  report = CheckHistory(history);
  EXPECT_NEAR(report.max_estimate_error, 0.1, 1e-3);
  EXPECT_NEAR(report.max_quality_removal_ratio, 0.55 / 0.25, 0.05);
  EXPECT_EQ(report.required_suspension_count, 1);
}

TEST_F(DropStatisticsTest, CountsAnUpgradeAsImposedUnlessItCompletesASeek) {
  LogRendition(5s, 2_Mbps, 2, pb::CAUSE_SEEK);
  LogRendition(6s, 2_Mbps, 2, pb::CAUSE_REPROTECTION);
  LogRendition(7s, 4_Mbps, 0, pb::CAUSE_UPGRADE);
  LogRendition(10s, 4_Mbps, 0, pb::CAUSE_SEEK);
  LogRendition(21s, 2_Mbps, 2, pb::CAUSE_CAPACITY_DROP);
  LogRendition(35s, 4_Mbps, 0, pb::CAUSE_UPGRADE);
  report = CheckHistory(history);
  EXPECT_EQ(report.max_schedule_change_count, 3);
  EXPECT_EQ(report.max_imposed_change_count, 2);
  EXPECT_EQ(report.moved_count, 0);
}

TEST_F(DropStatisticsTest, CountsMovesAndTheSuspensionsThatLastUntilTheRecovery) {
  LogStream(21s, 1, 4_Mbps, kRelay1).set_cause(pb::CAUSE_CAPACITY_DROP);
  for (const StreamId id : {2, 3}) {
    LogStream(22s, id, Rate()).mutable_reservation()->set_state(pb::STREAM_SUSPENDED);
  }
  LogStream(27s, 2, 1_Mbps);
  LogStream(31s, 3, 1_Mbps);
  report = CheckHistory(history);
  EXPECT_EQ(report.moved_count, 1);
  EXPECT_EQ(report.suspended_count, 2);
  EXPECT_EQ(report.lasting_suspension_count, 1);
}

TEST_F(DropStatisticsTest, TimesTheRecoveryUntilTheViewerPlaysTheUpgrade) {
  LogRendition(21s, 2_Mbps, 2, pb::CAUSE_CAPACITY_DROP);
  LogRendition(35s, 4_Mbps, 0, pb::CAUSE_UPGRADE);
  AddEvent(32s, kRenditionChanged, 2);
  EXPECT_EQ(CheckHistory(history).max_quality_recovery, history.duration - 30s);
  AddEvent(47s, kRenditionChanged, 0);
  EXPECT_EQ(CheckHistory(history).max_quality_recovery, 17s);
}

}  // namespace
}  // namespace wavelength
