#include "origin/core/origin_core.h"

#include <gmock/gmock.h>

namespace wavelength {
namespace {

using testing::ElementsAre;

class OriginCoreTest : public testing::Test, public OriginEffects {
 protected:
  void SendReply(RelayConnectionId connection, const RangeRead& read) override {
    reply_times_[connection].push_back(now_);
    if (read.id != kKeepaliveReadId) reply_ids_.push_back(read.id);
  }

  bool RequestRead(RelayConnectionId connection, ReadId id, Bytes size, Duration time_to_deadline) {
    return core_.HandleRead(connection,
                            {.id = id, .size = size, .time_to_deadline = time_to_deadline}, now_);
  }

  Instant now_{1000s};
  LinkPacer pacer_{1_Gbps};
  OriginCore core_{pacer_, *this};
  std::vector<ReadId> reply_ids_;
  std::map<RelayConnectionId, std::vector<Instant>> reply_times_;
};

TEST_F(OriginCoreTest, RepliesEarliestDeadlineFirstAcrossConnections) {
  RequestRead(1, 1, 1_KiB, 3s);
  RequestRead(2, 2, 1_KiB, 2s);
  RequestRead(1, 3, 1_KiB, -1s);
  EXPECT_EQ(core_.Flush(now_), Instant::max());
  EXPECT_THAT(reply_ids_, ElementsAre(3, 2, 1));
}

TEST_F(OriginCoreTest, AnswersACancellationWithAKeepaliveAndSkipsItsRead) {
  RequestRead(1, 1, 1_KiB, 1s);
  RequestRead(1, 2, 1_KiB, 2s);
  RequestRead(2, 1, 1_KiB, 3s);
  core_.HandleRead(1, MakeReadCancellation(1), now_);
  core_.Flush(now_);
  EXPECT_THAT(reply_ids_, ElementsAre(2, 1));
  EXPECT_EQ(reply_times_[1].size(), 2);
}

TEST_F(OriginCoreTest, FullConnectionDelaysNoOther) {
  RequestRead(1, 1, kMaxReadSize, 1s);
  RequestRead(1, 2, 1_KiB, 2s);
  RequestRead(2, 3, 1_KiB, 3s);
  core_.Flush(now_);
  EXPECT_THAT(reply_ids_, ElementsAre(1, 3));
  core_.HandleDrained(1);
  core_.Flush(now_);
  EXPECT_THAT(reply_ids_, ElementsAre(1, 3, 2));
}

TEST_F(OriginCoreTest, LimitsTheUnorderedOutputOfASlowLink) {
  pacer_.SetRate(60_Mbps);
  for (ReadId id = 1; id <= 5; ++id) RequestRead(1, id, 8_KiB, 1s * id);
  core_.Flush(now_);
  EXPECT_THAT(reply_ids_, ElementsAre(1, 2));
}

TEST_F(OriginCoreTest, BlockedConnectionKeepsItsReadsInDeadlineOrder) {
  core_.HandleBlocked(1);
  RequestRead(1, 1, 1_KiB, 2s);
  core_.Flush(now_);
  RequestRead(1, 2, 1_KiB, 1s);
  core_.HandleDrained(1);
  core_.Flush(now_);
  EXPECT_THAT(reply_ids_, ElementsAre(2, 1));
}

TEST_F(OriginCoreTest, PacesRepliesAndSendsKeepalivesToAWaitingRelay) {
  pacer_.SetRate(8_Mbps);
  const Instant start_time = now_;
  for (ReadId id = 1; id <= 200; ++id) RequestRead(1, id, 10'000_B, 1s);
  RequestRead(2, 201, 1_KiB, 10s);
  for (Instant time = now_; time != Instant::max(); time = core_.Flush(now_)) {
    now_ = time;
    core_.HandleDrained(1);
  }
  EXPECT_NEAR(ToSeconds(now_ - start_time), 2, 0.05);
  Instant previous_time = start_time;
  for (const Instant time : reply_times_[2]) {
    EXPECT_LE(time - std::exchange(previous_time, time), kOriginKeepaliveInterval);
  }
  EXPECT_EQ(reply_ids_.back(), 201);
}

TEST_F(OriginCoreTest, BoundsTheQueueAndDropsItOnDisconnect) {
  for (ReadId id = 1; id <= OriginCore::kMaxQueuedReadCount; ++id) {
    ASSERT_TRUE(RequestRead(1, id, 1_KiB, 1s));
  }
  EXPECT_FALSE(RequestRead(1, 0, 0_B, 1s));
  core_.HandleDisconnect(1);
  core_.Flush(now_);
  EXPECT_TRUE(reply_ids_.empty());
}

}  // namespace
}  // namespace wavelength
