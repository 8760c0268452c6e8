#include <gtest/gtest.h>

#include <ranges>

#include "controller/core/nodes/node_table.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

// The newest notice that `shard` has sent to the origin.
pb::ShareNotice GetLastNotice(const ScriptedShard& shard, size_t origin = 0) {
  for (const pb::NodeCommand& command : std::views::reverse(shard.nodes[origin].commands)) {
    if (command.has_share_notice()) return command.share_notice();
  }
  return {};
}

uint32_t GetShare(ScriptedShard& shard, size_t controller = 0) {
  return shard.controllers[controller].core->GetStatus(shard.now).nodes.at(0).record.share_ppm();
}

class ShareExchangeTest : public ::testing::Test {
 protected:
  // Each shard gets the other's last notice again and again, as it does from a real origin.
  void ForwardNotices() {
    for (size_t origin = 0; origin < 2; ++origin) {
      first_.nodes[origin].share_notices = {GetLastNotice(second_, origin)};
      second_.nodes[origin].share_notices = {GetLastNotice(first_, origin)};
    }
  }

  void ExchangeNotices(Duration duration) {
    for (; duration > 0s; duration -= 10ms) {
      ForwardNotices();
      first_.RunFor(10ms);
      second_.RunFor(10ms);
      ASSERT_LE(GetShare(first_) + GetShare(second_), kWholeSharePpm);
    }
  }

  // Stream 1 is parked and reserves nothing. Stream 2 is paused and reserves its floor.
  void ParkAndPauseStreams() {
    ExchangeNotices(1s);
    const auto play_and_pause = [&](StreamId id) {
      ASSERT_EQ(GetReason(first_.ExecuteCall(MakePlayCall(id))), std::nullopt);
      ASSERT_EQ(GetReason(first_.ExecuteCall({.kind = StreamCallKind::kPause, .stream_id = id})),
                std::nullopt);
    };
    play_and_pause(1);
    for (int second = 0; second < 22; ++second) {
      first_.ExecuteCall({.kind = StreamCallKind::kHeartbeat, .stream_id = 1});
      ExchangeNotices(1s);
    }
    ASSERT_FALSE(first_.HasReservations());
    play_and_pause(2);
  }

  void ExpectResumesToAddNoLoad(size_t controller) {
    const auto get_origin_forecasts = [&] {
      const ShardStatus status = first_.controllers[controller].core->GetStatus(first_.now);
      return std::pair(status.nodes.at(0).resources.at(0).usage.forecast,
                       status.nodes.at(1).resources.at(0).usage.forecast);
    };
    const auto former_forecasts = get_origin_forecasts();
    // Only the lowest rendition fits its floor, and that switch waits for the viewer's locate.
    const StreamReply resume_reply =
        first_.ExecuteCall({.kind = StreamCallKind::kResume, .stream_id = 2}, controller);
    EXPECT_EQ(GetReason(resume_reply), std::nullopt);
    EXPECT_EQ(resume_reply.state, pb::STREAM_PAUSED);
    const StreamReply locate_reply =
        first_.ExecuteCall({.kind = StreamCallKind::kLocate,
                            .stream_id = 2,
                            .client_position = ClientPosition{.is_playing = false}},
                           controller);
    EXPECT_EQ(GetReason(locate_reply), std::nullopt);
    EXPECT_EQ(locate_reply.state, pb::STREAM_ADMITTED);
    EXPECT_EQ(locate_reply.rendition, std::ssize(GeneratedCatalogSpec().ladder) - 1);
    EXPECT_EQ(GetReason(first_.ExecuteCall(kParkedResume, controller)), ProblemReason::kSuspended);
    const auto forecasts = get_origin_forecasts();
    for (size_t index = 0; index < forecasts.first.size(); ++index) {
      EXPECT_LE(forecasts.first[index], former_forecasts.first[index]);
      EXPECT_LE(forecasts.second[index], former_forecasts.second[index]);
    }
  }

  const StreamCall kParkedResume{.kind = StreamCallKind::kResume, .stream_id = 1};
  ScriptedShard first_{
      3, 10_Gbps, {.shard = 0, .shard_count = 2, .admission = {.max_cache_fraction = 0}}};
  ScriptedShard second_{
      3, 10_Gbps, {.shard = 1, .shard_count = 2, .admission = {.max_cache_fraction = 0}}};
};

TEST_F(ShareExchangeTest, IdleShardsDivideTheLinkEvenlyAndCreditRepeatedNoticesOnce) {
  EXPECT_EQ(GetShare(first_), kWholeSharePpm);
  EXPECT_EQ(GetShare(second_), 0);
  ExchangeNotices(3s);
  EXPECT_NEAR(GetShare(first_), 0.5 * kWholeSharePpm, 1);
  EXPECT_NEAR(GetShare(second_), 0.5 * kWholeSharePpm, 1);
}

TEST_F(ShareExchangeTest, ABusyShardGetsNearlyTheWholeLinkAndReturnsItWhenIdle) {
  for (size_t origin = 0; origin < 2; ++origin) {
    first_.nodes[origin].link_rate = second_.nodes[origin].link_rate = 300_Mbps;
  }
  ExchangeNotices(1s);
  constexpr StreamId kPlayCount = 150;
  for (StreamId id = 1; id <= kPlayCount; ++id) {
    second_.ExecuteCall(MakePlayCall(id));
    ExchangeNotices(50ms);
  }
  EXPECT_GT(GetShare(second_), 0.9 * kWholeSharePpm);

  for (StreamId id = 1; id <= kPlayCount; ++id) {
    second_.ExecuteCall({.kind = StreamCallKind::kStop, .stream_id = id});
  }
  ExchangeNotices(2s);
  EXPECT_NEAR(GetShare(first_), 0.5 * kWholeSharePpm, 0.15 * kWholeSharePpm);
}

TEST_F(ShareExchangeTest, ADonationIsNotPublishedBeforeItIsDurable) {
  ForwardNotices();
  first_.has_quorum = false;
  ExchangeNotices(500ms);
  EXPECT_LT(GetShare(first_), kWholeSharePpm);
  EXPECT_EQ(GetShare(second_), 0);

  first_.has_quorum = true;
  ExchangeNotices(500ms);
  EXPECT_NEAR(GetShare(second_), 0.5 * kWholeSharePpm, 1);
}

TEST_F(ShareExchangeTest, AShardWithoutALeaderGetsNothing) {
  ForwardNotices();
  first_.nodes[0].share_notices[0].set_age_us(Duration(2s).count());
  first_.RunFor(1s);
  EXPECT_EQ(GetShare(first_), kWholeSharePpm);
}

TEST_F(ShareExchangeTest, ANewLeaderDoesNotCreditATransferAgain) {
  ExchangeNotices(1s);
  second_.controllers[0].core.reset();
  second_.RunFor(2s);
  ASSERT_TRUE(second_.controllers[1].core->is_leader());
  EXPECT_NEAR(GetShare(second_, 1), 0.5 * kWholeSharePpm, 1);
}

TEST_F(ShareExchangeTest, NobodyIsAdmittedWhileAnotherShardExceedsItsShare) {
  ExchangeNotices(1s);
  for (size_t origin = 0; origin < 2; ++origin) {
    first_.nodes[origin].share_notices[0].set_peak_load_bps((6_Gbps).count());
  }
  first_.RunFor(500ms);
  EXPECT_EQ(GetReason(first_.ExecuteCall(MakePlayCall(1))), ProblemReason::kNoCapacity);

  ExchangeNotices(2s);
  EXPECT_EQ(GetReason(first_.ExecuteCall(MakePlayCall(2))), std::nullopt);
}

TEST_F(ShareExchangeTest, AResumeWaitsWhileAnotherShardMayUseTheWholeLink) {
  ParkAndPauseStreams();
  for (size_t origin = 0; origin < 2; ++origin) {
    first_.nodes[origin].share_notices[0].set_max_load_bps((10_Gbps).count());
  }
  first_.RunFor(500ms);
  ExpectResumesToAddNoLoad(/*controller=*/0);

  ExchangeNotices(500ms);
  EXPECT_EQ(GetReason(first_.ExecuteCall(kParkedResume)), std::nullopt);
}

TEST_F(ShareExchangeTest, ANewLeaderWithoutNoticesAssumesTheOtherSharesFromBeforeADrop) {
  ParkAndPauseStreams();
  first_.controllers[0].core.reset();
  for (size_t origin = 0; origin < 2; ++origin) {
    first_.nodes[origin].share_notices.clear();
    first_.nodes[origin].link_rate = second_.nodes[origin].link_rate = 4_Gbps;
  }
  first_.RunFor(2s);
  ExpectResumesToAddNoLoad(/*controller=*/1);

  second_.RunFor(500ms);
  ForwardNotices();
  first_.RunFor(500ms);
  EXPECT_EQ(GetReason(first_.ExecuteCall(kParkedResume, 1)), std::nullopt);
}

TEST_F(ShareExchangeTest, AnIdleShardAnnouncesThatItMayUseItsWholeShare) {
  ExchangeNotices(1s);
  EXPECT_NEAR(GetLastNotice(second_).max_load_bps(), 5e9, 1e5);
}

}  // namespace
}  // namespace wavelength
