// A stream gets a reservation on an origin before its relay may read from that origin.
#include <gmock/gmock.h>

#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

pb::StreamPlan WriteLastPlan(const TestNetwork& network) {
  pb::StreamPlan plan;
  network.planner.WritePlan(network.history.back(), plan);
  return plan;
}

TEST(UnreservedOriginTest, PlanStatesThatItsBackupOriginIsNotReserved) {
  TestNetwork network({.admission = {.max_cache_fraction = 0}, .origin_count = 2});
  ASSERT_FALSE(GetRefusalReason(network.PlayTitle(0, network.MakeRequest())));
  EXPECT_FALSE(WriteLastPlan(network).is_backup_origin_unreserved());
  const StreamPath path = *network.planner.SummarizeStream(network.last_id).path;
  network.SetAvailability(*path.backup_origin, NodeAvailability::kDown);
  network.RunFor(2s);
  ASSERT_FALSE(network.planner.SummarizeStream(network.last_id).is_protected);
  EXPECT_TRUE(WriteLastPlan(network).is_backup_origin_unreserved());
}

class AbsentFillTest : public testing::Test {
 protected:
  void SetUp() override {
    network.planner.SetTitlePinned(network.titles[0], true);
    network.RunFor(200s);
    ASSERT_FALSE(GetRefusalReason(network.PlayTitle(0, network.MakeRequest())));
    network.RunFor(10s);
    ASSERT_NE(GetReservation().cache_fill_id(), 0);
  }

  const pb::Reservation& GetReservation() const { return network.log.at(network.last_id); }

  void ReportAbsentFill() {
    network.ConfirmOutcome(network.planner.EndStream(GetReservation().cache_fill_id(),
                                                     pb::CAUSE_CACHE_EVICTION, network.now));
    StreamProgress progress = network.ReportProgress(network.last_id);
    progress.is_off_plan = true;
    for (const StreamChange& change : network.planner.ReplanStreams({&progress, 1}, network.now)) {
      network.ConfirmOutcome(change);
    }
  }

  TestNetwork network{{.origin_count = 1, .relay_count = 1, .relay_buffer = 8_GiB}};
};

TEST_F(AbsentFillTest, ReportedStreamGetsAnOriginAtOnce) {
  ReportAbsentFill();
  EXPECT_EQ(GetReservation().state(), pb::STREAM_ADMITTED);
  EXPECT_EQ(GetReservation().cache_fill_id(), 0);
  EXPECT_GT(GetReservation().fetch_floor_bps(), 0);
}

TEST_F(AbsentFillTest, ReportedStreamIsSuspendedIfNoOriginCanCarryItsFloor) {
  network.SetLimit({0, ResourceKind::kEgress}, 10_kbps);
  ReportAbsentFill();
  EXPECT_EQ(GetReservation().state(), pb::STREAM_SUSPENDED);
}

}  // namespace
}  // namespace wavelength
