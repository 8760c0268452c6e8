#include <gtest/gtest.h>

#include "protocol/timing.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

TEST(SlowLeaderTest, TimeInWhichTheLeaderDidNotRunIsNoSilenceOfAViewer) {
  ScriptedShard shard;
  shard.controllers[1].core.reset();
  ASSERT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(1))), std::nullopt);
  shard.RunFor(10ms);
  const StreamCall heartbeat{.kind = StreamCallKind::kHeartbeat, .stream_id = 1};

  shard.controllers[0].is_paused = true;
  shard.RunFor(kVanishTimeout + 4s);
  shard.controllers[0].is_paused = false;
  shard.RunFor(500ms);
  EXPECT_EQ(shard.ExecuteCall(heartbeat).state, pb::STREAM_ADMITTED);
  EXPECT_TRUE(shard.HasReservations());

  shard.RunFor(kVanishTimeout + 1s);
  EXPECT_FALSE(shard.HasReservations());
}

}  // namespace
}  // namespace wavelength
