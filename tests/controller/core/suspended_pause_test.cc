#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum StreamCallKind;

TEST(SuspendedPauseTest, AViewerCountsAsSuspendedOnlyWhileItIsNotPaused) {
  for (const StreamCallKind kind : {kResume, kLocate, kSeek}) {
    ScriptedShard shard(/*relay_count=*/1);
    const auto count_suspended_streams = [&] {
      return shard.controllers[0].core->GetStatus(shard.now).suspended_count;
    };
    ScriptedNode& relay = shard.GetNode("relay-0");
    relay.amend_acknowledgement = [](const pb::NodeCommand& command, pb::NodeMessage& message) {
      for (const StreamId id : command.progress_queries()) message.add_reports()->set_stream_id(id);
    };
    ASSERT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(1))), std::nullopt);
    relay.link_rate = 10_kbps;
    shard.RunFor(3s);
    ASSERT_EQ(count_suspended_streams(), 1);

    StreamCall call{.kind = kPause, .stream_id = 1};
    if (kind == kLocate) call.client_position = ClientPosition{};
    EXPECT_EQ(shard.ExecuteCall(call).state, pb::STREAM_PARKED);
    EXPECT_EQ(count_suspended_streams(), 0);

    // A resume or seek that does not fit regains the priority of a suspended stream.
    call.kind = kind;
    EXPECT_EQ(GetReason(shard.ExecuteCall(call)), ProblemReason::kSuspended);
    EXPECT_EQ(count_suspended_streams(), 1);

    relay.link_rate = 1_Gbps;
    shard.RunFor(3s);
    call.kind = kLocate;
    call.client_position = ClientPosition{};
    EXPECT_EQ(shard.ExecuteCall(call).state, pb::STREAM_ADMITTED);
  }
}

}  // namespace
}  // namespace wavelength
