// The vanish timeout across a takeover, for a stream that its relay does not report.
#include <gtest/gtest.h>

#include "protocol/timing.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

// The relay may have restarted, so the stream is parked instead of ended, but at the same time.
TEST(TakeoverVanishTest, ContinuesTheTimeoutOfAStreamThatItsRelayHasLost) {
  ScriptedShard shard;
  shard.ExecuteCall(MakePlayCall(1));
  shard.ExecuteCall(MakePlayCall(2));
  shard.RunFor(6s);
  const StreamCall heartbeat{.kind = StreamCallKind::kHeartbeat, .stream_id = 2};
  ASSERT_FALSE(shard.ExecuteCall(heartbeat).problem);
  shard.controllers[0].core.reset();
  ControllerCore& leader = *shard.controllers[1].core;
  const auto count_reservations = [&] {
    int64_t count = 0;
    for (const NodeStatus& node : leader.GetStatus(shard.now).nodes) {
      if (node.is_relay()) count += node.egress().usage.stream_count;
    }
    return count;
  };

  shard.RunFor(2500ms);
  ASSERT_TRUE(leader.is_leader());
  EXPECT_EQ(count_reservations(), 2);
  shard.RunFor(1s);
  EXPECT_EQ(count_reservations(), 1);
  shard.RunFor(kVanishTimeout - 3500ms);
  const StreamReply reply = shard.ExecuteCall(heartbeat, 1);
  EXPECT_FALSE(reply.problem);
  EXPECT_EQ(reply.state, pb::STREAM_ADMITTED);

  shard.RunFor(kVanishTimeout + shard.options().set_top_retention + 1s);
  EXPECT_EQ(leader.GetStatus(shard.now).stream_count, 0);
}

}  // namespace
}  // namespace wavelength
