#include "testbed/bench/fault_history.h"

#include <gmock/gmock.h>

namespace wavelength {
namespace {

class FaultHistoryTest : public testing::Test {
 protected:
  FaultHistoryTest() { history_.cluster.relays.emplace_back().name = "relay-0"; }

  void RecordRelayFault(Duration time, FaultAction action, std::vector<std::string> peers = {}) {
    RecordFault({.time = time, .action = action, .peers = std::move(peers)}, {.nodes = {"relay-0"}},
                {time, time}, history_);
  }

  History history_;
};

TEST_F(FaultHistoryTest, APartitionOutlastsAPauseOfTheSameNode) {
  RecordRelayFault(1s, FaultAction::kIsolate);
  RecordRelayFault(2s, FaultAction::kPause);
  RecordRelayFault(3s, FaultAction::kResume);
  RecordRelayFault(9s, FaultAction::kHeal);
  ASSERT_EQ(history_.failures.size(), 2);
  EXPECT_EQ(history_.failures[0].end, 9s);
  EXPECT_EQ(history_.failures[1].end, 3s);
}

TEST_F(FaultHistoryTest, ARelayLacksOnlyOriginsUntilItIsAlsoPartitionedFromViewers) {
  RecordRelayFault(1s, FaultAction::kIsolate, {"origins"});
  EXPECT_TRUE(history_.failures.at(0).lacks_only_origins);
  RecordRelayFault(2s, FaultAction::kIsolate, {"viewers"});
  EXPECT_FALSE(history_.failures.at(0).lacks_only_origins);
}

TEST_F(FaultHistoryTest, APartitionBetweenRelaysIsNoFailure) {
  RecordRelayFault(1s, FaultAction::kIsolate, {"relays"});
  EXPECT_THAT(history_.failures, testing::IsEmpty());
}

}  // namespace
}  // namespace wavelength
