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
  ExchangeNotices(1s);
  ASSERT_EQ(GetReason(first_.ExecuteCall(MakePlayCall(1))), std::nullopt);
  ASSERT_EQ(GetReason(first_.ExecuteCall({.kind = StreamCallKind::kPause, .stream_id = 1})),
            std::nullopt);
  for (size_t origin = 0; origin < 2; ++origin) {
    first_.nodes[origin].share_notices[0].set_max_load_bps((10_Gbps).count());
  }
  first_.RunFor(500ms);
  const StreamCall resume{.kind = StreamCallKind::kResume, .stream_id = 1};
  EXPECT_NE(GetReason(first_.ExecuteCall(resume)), std::nullopt);

  ExchangeNotices(500ms);
  EXPECT_EQ(GetReason(first_.ExecuteCall(resume)), std::nullopt);
}

TEST_F(ShareExchangeTest, ANewLeaderWithoutNoticesAssumesTheOtherSharesFromBeforeADrop) {
  ExchangeNotices(1s);
  ASSERT_EQ(GetReason(first_.ExecuteCall(MakePlayCall(1))), std::nullopt);
  ASSERT_EQ(GetReason(first_.ExecuteCall({.kind = StreamCallKind::kPause, .stream_id = 1})),
            std::nullopt);
  first_.controllers[0].core.reset();
  for (size_t origin = 0; origin < 2; ++origin) {
    first_.nodes[origin].share_notices.clear();
    first_.nodes[origin].link_rate = second_.nodes[origin].link_rate = 4_Gbps;
  }
  first_.RunFor(2s);
  const StreamCall resume{.kind = StreamCallKind::kResume, .stream_id = 1};
  EXPECT_NE(GetReason(first_.ExecuteCall(resume, 1)), std::nullopt);

  second_.RunFor(500ms);
  ForwardNotices();
  first_.RunFor(500ms);
  EXPECT_EQ(GetReason(first_.ExecuteCall(resume, 1)), std::nullopt);
}

TEST_F(ShareExchangeTest, AnIdleShardAnnouncesThatItMayUseItsWholeShare) {
  ExchangeNotices(1s);
  EXPECT_NEAR(GetLastNotice(second_).max_load_bps(), 5e9, 1e5);
}

}  // namespace
}  // namespace wavelength
