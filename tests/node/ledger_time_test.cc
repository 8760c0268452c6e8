#include <gtest/gtest.h>

#include "node/core/controller_session.h"

namespace wavelength {
namespace {

TEST(NodeLedgerTimeTest, FollowsALeaderThatHasNotAdoptedTheNodesTime) {
  ControllerSession session({}, {}, [](auto, const pb::NodeMessage&) {});
  const Instant start(1000s);
  const auto accept_command = [&](uint64_t epoch, Duration ledger_time, Duration elapsed) {
    pb::NodeCommand command;
    command.set_epoch(epoch);
    command.set_ledger_time_us(ledger_time.count());
    session.AcceptCommand(1, command, start + elapsed);
    return session.GetLedgerTime(0, start + elapsed);
  };
  accept_command(1, 50s, 0s);
  EXPECT_EQ(accept_command(2, 51s, 400s), 450s);
  EXPECT_EQ(accept_command(3, 53s, 402s), 452s);  // Each leader can adopt it.
  EXPECT_EQ(accept_command(3, 54s, 403s), 54s);
}

// Otherwise the next leader would adopt the difference, and shift every reservation by it.
TEST(NodeLedgerTimeTest, DiscardsALastingLeadOfTwoSecondsButIgnoresABriefDelay) {
  ControllerSession session({}, {}, [](auto, const pb::NodeMessage&) {});
  const Instant start(1000s);
  for (Duration elapsed = 0s; elapsed <= 12s; elapsed += 1s) {
    pb::NodeCommand command;
    command.set_epoch(1);
    command.set_ledger_time_us((50s + elapsed - (elapsed > 0s ? 2s : 0s)).count());
    session.AcceptCommand(1, command, start + elapsed);
    if (elapsed == 5s) {
      EXPECT_EQ(session.GetLedgerTime(0, start + elapsed), 55s);
    }
  }
  EXPECT_EQ(session.GetLedgerTime(0, start + 12s), 60s);
}

}  // namespace
}  // namespace wavelength
