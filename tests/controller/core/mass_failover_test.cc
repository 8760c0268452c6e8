#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

class MassFailoverTest : public testing::Test {
 protected:
  StreamCall MakeFailoverCall() const {
    return {.kind = StreamCallKind::kLocate,
            .stream_id = 1,
            .sequence = 2,
            .client_position = ClientPosition{0_B, 0s},
            .failed_relay = stream_.relay};
  }

  ScriptedShard shard_;
  ScriptedController& leader_ = shard_.controllers[0];
  const StreamReply stream_ = shard_.ExecuteCall(MakePlayCall(1));
};

TEST_F(MassFailoverTest, FailoverThatEndsALoggedSilenceNeedsNoAppendBeforeItsPlan) {
  const auto count_silence_records = [&] {
    return std::ranges::count_if(leader_.records, &pb::LogRecord::has_silence);
  };
  while (count_silence_records() == 0) shard_.RunFor(100ms);
  const CallId call = shard_.StartCall(MakeFailoverCall());
  leader_.core->Flush(shard_.now, shard_.GetUnixTime());
  EXPECT_EQ(std::ranges::count_if(leader_.commands,
                                  [](auto& entry) { return entry.second.prepares_size() > 0; }),
            1);

  const StreamReply reply = shard_.WaitForReply(call);
  EXPECT_EQ(GetReason(reply), std::nullopt);
  EXPECT_NE(reply.relay, stream_.relay);
  EXPECT_EQ(count_silence_records(), 2);
}

TEST_F(MassFailoverTest, FurtherAttemptsAreAnsweredWithTheFirstBeyondABatchOfPlans) {
  const CallId first_call = shard_.StartCall(MakeFailoverCall());
  std::vector<CallId> calls(kMaxReplanBatchSize);
  for (CallId& call : calls) call = shard_.StartCall(MakeFailoverCall());

  const StreamReply reply = shard_.WaitForReply(first_call);
  ASSERT_EQ(GetReason(reply), std::nullopt);
  for (const CallId call : calls) {
    ASSERT_TRUE(leader_.replies.contains(call));
    EXPECT_EQ(leader_.replies.at(call).generation, reply.generation);
  }
  EXPECT_EQ(leader_.CountChanges(pb::CAUSE_RELAY_FAILOVER), 1);
}

}  // namespace
}  // namespace wavelength
