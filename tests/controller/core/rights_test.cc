#include <gtest/gtest.h>

#include "base/random.h"
#include "controller/core/calls/rights_policy.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum StreamCallKind;
using enum ProblemReason;

constexpr Duration kTitleDuration = 300s;

std::vector<std::string> ListRefusalReasons(const ScriptedController& controller) {
  std::vector<std::string> reasons;
  for (const pb::LogRecord& record : controller.records) {
    if (record.has_refusal()) reasons.push_back(record.refusal().reason());
  }
  return reasons;
}

// Keeps stream 1 from vanishing, and returns the reason of the first heartbeat that fails.
std::optional<ProblemReason> SendHeartbeatsUntil(ScriptedShard& shard, Duration unix_time,
                                                 size_t controller = 0) {
  while (shard.GetUnixTime() < unix_time) {
    shard.RunFor(std::min<Duration>(5s, unix_time - shard.GetUnixTime()));
    const StreamReply reply = shard.ExecuteCall({.kind = kHeartbeat, .stream_id = 1}, controller);
    if (reply.problem) return reply.problem->reason;
  }
  return std::nullopt;
}

// Returns the ID of the first play that is queued. Those with lower IDs are admitted.
StreamId QueuePlay(ScriptedShard& shard) {
  for (StreamId id = 1;; ++id) {
    StreamCall play = MakePlayCall(id);
    play.max_wait = 60s;
    play.position = 280s;  // The queue accepts a request only if streams end within its wait.
    const StreamReply reply = shard.ExecuteCall(play);
    if (reply.problem) throw std::runtime_error(reply.problem->detail);
    if (reply.state == pb::STREAM_QUEUED) return id;
  }
}

TEST(RightsTest, PlaysAreAdmittedOnlyWithinTheWindow) {
  ScriptedShard shard;
  const Duration start = shard.GetUnixTime() + 2s;
  shard.titles().SetRights("title-0", {start, start + 2s});
  shard.RunFor(1990ms);
  EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(1))), kTitleNotYetAvailable);
  shard.RunFor(start - shard.GetUnixTime());
  EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(2))), std::nullopt);
  shard.RunFor(start + 1990ms - shard.GetUnixTime());
  EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(3))), std::nullopt);
  shard.RunFor(start + 2s - shard.GetUnixTime());
  EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(4))), kTitleExpired);
  EXPECT_EQ(ListRefusalReasons(shard.controllers[0]),
            (std::vector<std::string>{"title_not_yet_available", "title_expired"}));
}

TEST(RightsTest, StreamOutlastsTheWindowByTwiceItsDurationAlsoAfterATakeover) {
  ScriptedShard shard;
  const Duration end = shard.GetUnixTime() + 1s;
  shard.titles().SetRights("title-0", {.available_until = end});
  ASSERT_FALSE(shard.ExecuteCall(MakePlayCall(1)).problem);
  ASSERT_EQ(SendHeartbeatsUntil(shard, end + 10s), std::nullopt);
  shard.controllers[0].core.reset();
  shard.RunFor(2s);
  for (Duration time = 100s; time < 2 * kTitleDuration; time += 100s) {
    ASSERT_EQ(SendHeartbeatsUntil(shard, end + time, 1), std::nullopt);
    ASSERT_FALSE(shard.ExecuteCall({.kind = kSeek, .stream_id = 1}, 1).problem);
  }
  EXPECT_EQ(SendHeartbeatsUntil(shard, end + 2 * kTitleDuration - 100ms, 1), std::nullopt);
  EXPECT_EQ(SendHeartbeatsUntil(shard, end + 2 * kTitleDuration + 1100ms, 1), kTitleExpired);
  EXPECT_EQ(shard.controllers[1].CountChanges(pb::CAUSE_TITLE_EXPIRED), 1);
}

TEST(RightsTest, WindowThatIsMovedAwayEndsTheStreams) {
  for (const bool is_embargo : {false, true}) {
    ScriptedShard shard;
    ASSERT_FALSE(shard.ExecuteCall(MakePlayCall(1)).problem);
    const Duration time = shard.GetUnixTime();
    shard.titles().SetRights("title-0",
                             is_embargo ? TitleRights{time + 1h} : TitleRights{{}, time - 601s});
    EXPECT_EQ(SendHeartbeatsUntil(shard, time + 1100ms),
              is_embargo ? kTitleNotYetAvailable : kTitleExpired);
  }
}

TEST(RightsTest, NewLeaderWhoseClockIsBehindKeepsTheStreamsOfAPremiere) {
  ScriptedShard shard;
  shard.controllers[1].clock_error = -kMaxClockDifference;
  shard.titles().SetRights("title-0", {shard.GetUnixTime()});
  ASSERT_FALSE(shard.ExecuteCall(MakePlayCall(1)).problem);
  shard.controllers[0].core.reset();
  shard.RunFor(2s);
  EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(2), 1)), kTitleNotYetAvailable);
  EXPECT_EQ(SendHeartbeatsUntil(shard, shard.GetUnixTime() + 5s, 1), std::nullopt);
}

// The capacity becomes free before the next sweep, or not at all.
TEST(RightsTest, QueuedPlayIsNotAdmittedAfterTheWindow) {
  for (const bool frees_capacity : {false, true}) {
    ScriptedShard shard(/*relay_count=*/2, /*relay_rate=*/30_Mbps);
    const StreamId queued_id = QueuePlay(shard);
    const CallId long_poll = shard.StartCall({.kind = kGet, .stream_id = queued_id});
    shard.titles().SetRights("title-0", {.available_until = shard.GetUnixTime()});
    for (StreamId id = 1; id < queued_id && frees_capacity; ++id)
      shard.StartCall({.kind = kStop, .stream_id = id});
    EXPECT_EQ(GetReason(shard.WaitForReply(long_poll)), kTitleExpired);
    EXPECT_EQ(shard.controllers[0].CountChanges(pb::CAUSE_DEQUEUE), 0);
    EXPECT_EQ(shard.controllers[0].CountChanges(pb::CAUSE_TITLE_EXPIRED), 1);
    shard.RunFor(2s);
    EXPECT_EQ(shard.HasReservations(), !frees_capacity);
  }
}

// The expected answers come from the test's own copy of the window.
TEST(RightsTest, RandomWindowsAndTakeoversAdmitAndEndOnlyTheRightStreams) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    ScriptedShard shard;
    size_t leader = 0;
    std::vector<StreamId> ids;
    for (StreamId id = 1; id <= 30; ++id) {
      // Each bound is at least 100 s from the times at which its effect changes.
      constexpr std::array<Duration, 5> kOffsets{-2000s, -1000s, -300s, 1000s, 2000s};
      const size_t first_index = random.DrawIndex(4);
      const size_t last_index = first_index + 1 + random.DrawIndex(4 - first_index);
      const Duration start = kOffsets.at(first_index);
      const Duration end = kOffsets.at(last_index);
      shard.titles().SetRights("title-0", {shard.GetUnixTime() + start, shard.GetUnixTime() + end});
      if (random.DrawBernoulli(0.2)) {
        shard.RestartController(std::exchange(leader, 1 - leader));
        shard.controllers[1 - leader].is_paused = true;
        shard.RunFor(1s);
        shard.controllers[1 - leader].is_paused = false;
      }
      shard.RunFor(1100ms);

      std::optional<ProblemReason> expected;
      if (start > 0s) expected = kTitleNotYetAvailable;
      if (end < 0s) expected = kTitleExpired;
      const bool may_finish = start < 0s && end > -2 * kTitleDuration;
      for (const StreamId earlier_id : ids) {
        ASSERT_EQ(
            GetReason(shard.ExecuteCall({.kind = kHeartbeat, .stream_id = earlier_id}, leader)),
            may_finish ? std::nullopt : expected);
      }
      if (!may_finish) ids.clear();
      ASSERT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(id), leader)), expected);
      if (!expected) ids.push_back(id);
    }
  }
}

TEST(RightsTest, EveryCallForMediaNeedsATerritoryOfTheTitle) {
  ScriptedShard shard;
  shard.titles().SetRights("title-0", {.territories = {"at", "de"}});
  StreamCall play = MakePlayCall(1);
  play.viewer_scope.territories = {"eu", "fr"};
  EXPECT_EQ(GetReason(shard.ExecuteCall(play)), kOutsideTerritory);
  play.viewer_scope.territories = {"eu", "de"};
  EXPECT_EQ(shard.ExecuteCall(play).territory, "de");

  for (const StreamCallKind kind : {kPlay, kGet, kSeek, kResume, kLocate, kHeartbeat}) {
    StreamCall call = MakePlayCall(1);
    call.kind = kind;
    call.is_probe = kind == kHeartbeat;
    EXPECT_EQ(GetReason(shard.ExecuteCall(call)), kOutsideTerritory);
    call.viewer_scope.territories = {"at"};
    EXPECT_EQ(shard.ExecuteCall(call).territory, "at");
  }
  EXPECT_EQ(ListRefusalReasons(shard.controllers[0]),
            std::vector<std::string>(7, "outside_territory"));
  for (const StreamCallKind kind : {kHeartbeat, kPause, kStop})
    EXPECT_EQ(GetReason(shard.ExecuteCall({.kind = kind, .stream_id = 1})), std::nullopt);
}

TEST(RightsTest, TokenPermitsOnlyTheTitlesThatItNames) {
  ScriptedShard shard;
  StreamCall play = MakePlayCall(1);
  play.viewer_scope.title_ids.emplace();
  EXPECT_EQ(GetReason(shard.ExecuteCall(play)), kNotEntitled);
  play.viewer_scope.title_ids = {"title", "title-01"};
  EXPECT_EQ(GetReason(shard.ExecuteCall(play)), kNotEntitled);
  play.viewer_scope.title_ids->push_back("title-0");
  EXPECT_EQ(GetReason(shard.ExecuteCall(play)), std::nullopt);
}

TEST(RightsTest, TitleStaysPinnedUnderEmbargo) {
  ScriptedShard shard;
  shard.titles().SetRights("title-0", {shard.GetUnixTime() + 1h});
  ASSERT_FALSE(shard.ExecuteCommand(pb::OperatorRecord::PIN_TITLE, "title-0").problem);
  shard.RunFor(2s);
  shard.titles().SetRights("title-0", {shard.GetUnixTime() + 2h});
  shard.RunFor(2s);
  EXPECT_GT(shard.controllers[0].CountChanges(pb::CAUSE_CACHE_FILL), 0);
  EXPECT_EQ(shard.controllers[0].CountChanges(pb::CAUSE_CACHE_EVICTION), 0);
  EXPECT_EQ(shard.controllers[0].CountChanges(pb::CAUSE_TITLE_NOT_YET_AVAILABLE), 0);
}

}  // namespace
}  // namespace wavelength
