#include "tests/checker/history_fixture.h"

namespace wavelength {
namespace {

using testing::IsEmpty;

// relay-0 fails at 10 s. Each relay can carry the floor of the only stream, which is 4 Mb/s.
class SurvivingCapacityTest : public HistoryFixture {
 protected:
  SurvivingCapacityTest() {
    history.has_overlapping_faults = true;
    history.cluster.regions.emplace_back();
    history.cluster.stores.emplace_back().name = "store-0";
    for (const char* name : {"controller-0", "controller-1"})
      history.cluster.controllers.emplace_back().name = name;
    history.failures.push_back({"relay-0", 10s});
    AddEvent(11s, kStalled);
    AddEvent(20s, kStallEnded);
  }

  void EndStallAt(Duration time) { history.viewer_events.back().time = time; }
};

TEST_F(SurvivingCapacityTest, AStallBesideARelayThatCouldCarryTheStreamIsAViolation) {
  history.failures.push_back({"origin-1", 12s});
  history.failures.push_back({"controller-1", 2s});
  EXPECT_THAT(CountViolations(), IsOnly("stall"));
}

TEST_F(SurvivingCapacityTest, AStallMayLastUntilARelayHasReturned) {
  history.failures.push_back({"relay-1", 12s, 16s});
  EXPECT_THAT(CountViolations(), IsEmpty());
  EndStallAt(22s);
  EXPECT_THAT(CountViolations(), IsOnly("stall"));
}

TEST_F(SurvivingCapacityTest, AShortageExcusesNoEarlierPartOfAStall) {
  history.failures.push_back({"relay-1", 15s});
  EXPECT_THAT(CountViolations(), IsOnly("stall"));
}

TEST_F(SurvivingCapacityTest, ALinkOrADiskBelowTheFloorsExcusesAStall) {
  history.failures.push_back({"origin-0", 1s});
  for (const char* link : {"relay-1/ingress", "origin-1/egress", "origin-1/disk"}) {
    history.shaper_changes = {{link, 5s, 3_Mbps}};
    CountViolations();
    EXPECT_EQ(report.violations.GetCount(ViolationKind::kStall), 0) << link;
    history.shaper_changes = {{link, 5s, 9_Mbps}};
    EXPECT_THAT(CountViolations(), IsOnly("stall")) << link;
  }
}

TEST_F(SurvivingCapacityTest, AFailoverNeedsAQuorum) {
  history.failures.push_back({"store-0", 9s, 18s});
  EXPECT_THAT(CountViolations(), IsEmpty());
}

TEST_F(SurvivingCapacityTest, ATakeoverExtendsTheBoundOfAFailover) {
  EndStallAt(14s);
  EXPECT_THAT(CountViolations(), IsOnly("stall"));
  history.failures.push_back({"controller-0", 11s});
  EXPECT_THAT(CountViolations(), IsEmpty());
}

}  // namespace
}  // namespace wavelength
