#include <gtest/gtest.h>

#include "node/core/controller_session.h"

namespace wavelength {
namespace {

TEST(StaleRevocationTest, StandbyRevokesANodeOnlyWhileItsLeaderIsSilent) {
  constexpr ControllerConnectionId kLeader = 1;
  constexpr ControllerConnectionId kStandby = 2;
  ControllerSession session({}, {}, [](ControllerConnectionId, const pb::NodeMessage&) {});
  session.HandleConnect(kLeader, 0);
  session.HandleConnect(kStandby, 0);
  pb::NodeCommand command;
  command.set_epoch(1);
  pb::NodeCommand revocation = command;
  revocation.set_is_revoked(true);

  const Instant start_time(1000s);
  ASSERT_TRUE(session.AcceptCommand(kLeader, command, start_time));
  EXPECT_FALSE(session.AcceptCommand(kStandby, revocation, start_time + 200ms));
  EXPECT_TRUE(session.AcceptCommand(kLeader, revocation, start_time + 300ms));
  EXPECT_TRUE(session.AcceptCommand(kStandby, revocation, start_time + 2s));
}

}  // namespace
}  // namespace wavelength
