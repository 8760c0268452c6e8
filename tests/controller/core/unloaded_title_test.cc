#include <gmock/gmock.h>

#include "tests/catalog/test_titles.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum StreamCallKind;
using enum ProblemReason;
using testing::HasSubstr;

// Stream 1 plays title-0. The title "other" stays loaded.
class UnloadedTitleTest : public testing::Test {
 protected:
  void SetUp() override {
    const std::vector other{MakeShortTitle({.id = "other"})};
    shard_.titles().Put({LoadTitlesInMemory(other).front(), title_->origins});
    stream_ = shard_.ExecuteCall(MakePlayCall(1));
    ASSERT_FALSE(stream_.problem);
    shard_.RunFor(100ms);
  }

  void EraseVersion() { shard_.titles().Erase(title_->title->version()); }
  ControllerCore& GetStandby() { return *shard_.controllers[1].core; }

  void RunWithHeartbeats(Duration duration) {
    for (const Instant end = shard_.now + duration; shard_.now < end; shard_.RunFor(1s)) {
      ASSERT_FALSE(shard_.ExecuteCall({.kind = kHeartbeat, .stream_id = 1}).problem);
    }
  }

  void ReplaceLeader() {
    shard_.controllers[0].core.reset();
    shard_.RunFor(1s);
    ASSERT_TRUE(GetStandby().is_leader());
  }

  StreamReply PlayOtherTitle(StreamId id) {
    StreamCall play = MakePlayCall(id);
    play.title = "other";
    return shard_.ExecuteCall(play, 1);
  }

  ScriptedShard shard_;
  const std::shared_ptr<const PlacedTitle> title_ = shard_.titles().FindById("title-0");
  StreamReply stream_;
};

TEST_F(UnloadedTitleTest, EndedStreamOfAnErasedVersionDelaysNoTakeover) {
  ASSERT_FALSE(shard_.ExecuteCall({.kind = kStop, .stream_id = 1}).problem);
  EraseVersion();
  shard_.RestartController(1);
  ReplaceLeader();
  EXPECT_EQ(GetReason(PlayOtherTitle(2)), std::nullopt);
}

TEST_F(UnloadedTitleTest, StandbyKeepsAStreamWhoseVersionIsErasedLater) {
  EraseVersion();
  ASSERT_FALSE(shard_.ExecuteCall({.kind = kPause, .stream_id = 1}).problem);
  ReplaceLeader();
  const StreamReply reply = shard_.ExecuteCall({.kind = kHeartbeat, .stream_id = 1}, 1);
  EXPECT_EQ(GetReason(reply), std::nullopt);
  EXPECT_EQ(reply.state, pb::STREAM_PAUSED);
}

TEST_F(UnloadedTitleTest, TakeoverWaitsForAVersionThatIsBeingLoaded) {
  EraseVersion();
  shard_.RestartController(1);
  shard_.controllers[0].core.reset();
  shard_.RunFor(3s);
  EXPECT_THAT(GetStandby().CheckReplay(shard_.now).error().message,
              HasSubstr("streams wait for title version"));
  shard_.titles().Put(*title_);
  shard_.RunFor(1s);
  const StreamReply reply = shard_.ExecuteCall({.kind = kHeartbeat, .stream_id = 1}, 1);
  EXPECT_EQ(GetReason(reply), std::nullopt);
  EXPECT_EQ(reply.generation, stream_.generation);
}

TEST_F(UnloadedTitleTest, NewLeaderEndsAndReleasesAStreamWhoseVersionNeverLoads) {
  EraseVersion();
  shard_.RestartController(1);
  RunWithHeartbeats(8s);
  EXPECT_TRUE(GetStandby().CheckReplay(shard_.now));
  ReplaceLeader();
  EXPECT_EQ(shard_.controllers[1].CountChanges(pb::CAUSE_TITLE_UNAVAILABLE), 1);
  EXPECT_TRUE(std::ranges::any_of(shard_.GetNode(stream_.relay).commands, [&](const auto& command) {
    return !command.releases().empty() && command.releases(0).generation() >= stream_.generation;
  }));
  const StreamReply reply = shard_.ExecuteCall({.kind = kHeartbeat, .stream_id = 1}, 1);
  ASSERT_EQ(GetReason(reply), kUnknownStream);
  EXPECT_THAT(reply.problem->detail, HasSubstr("no longer available"));
  shard_.RunFor(2s);
  EXPECT_EQ(GetReason(PlayOtherTitle(2)), std::nullopt);
}

TEST_F(UnloadedTitleTest, OriginsAdmitNobodyWhileTheRelayMayServeTheEndedStream) {
  EraseVersion();
  shard_.RestartController(1);
  RunWithHeartbeats(8s);
  ScriptedNode& relay = shard_.GetNode(stream_.relay);
  relay.is_responsive = false;
  ReplaceLeader();
  shard_.RunFor(5s);
  const StreamReply refusal = PlayOtherTitle(2);
  ASSERT_TRUE(refusal.problem);
  EXPECT_THAT(refusal.problem->detail, HasSubstr("unloaded_title"));
  relay.is_seen_by_peers = false;
  shard_.RunFor(5s);
  EXPECT_EQ(GetReason(PlayOtherTitle(3)), std::nullopt);
}

TEST_F(UnloadedTitleTest, UnloadedCurrentVersionIsNeitherUnknownNorUnpinned) {
  ASSERT_FALSE(shard_.ExecuteCommand(pb::OperatorRecord::PIN_TITLE, "title-0").problem);
  shard_.titles().PutUnloaded(*title_);
  shard_.titles().PutRetired(*title_);
  shard_.RunFor(1s);
  EXPECT_EQ(GetReason(shard_.ExecuteCall(MakePlayCall(2))), kNodeUnavailable);
  EXPECT_EQ(GetStandby().GetStatus(shard_.now).operator_settings.size(), 1);
  EraseVersion();
  EXPECT_FALSE(shard_.ExecuteCommand(pb::OperatorRecord::TAKE_DOWN_TITLE, "title-0").problem);
}

TEST_F(UnloadedTitleTest, StoppedReplayStatesItsReason) {
  ASSERT_TRUE(GetStandby().CheckReplay(shard_.now));
  GetStandby().HandleReadResult(Error{ErrorCode::kDataLoss, "key 7 is malformed"}, shard_.now);
  EXPECT_THAT(GetStandby().CheckReplay(shard_.now).error().message,
              HasSubstr("the store cannot be read: key 7 is malformed"));
  const auto batch = std::make_shared<pb::LogBatch>();
  batch->set_format_version(99);
  GetStandby().HandleReadResult(LogPage{.batches = {batch}}, shard_.now);
  EXPECT_THAT(GetStandby().CheckReplay(shard_.now).error().message,
              HasSubstr("has format version 99"));
}

}  // namespace
}  // namespace wavelength
