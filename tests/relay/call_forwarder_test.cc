#include "relay/core/call_forwarder.h"

#include <gmock/gmock.h>

namespace wavelength {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class CallForwarderTest : public testing::Test, public CallForwarderEffects {
 protected:
  CallForwarderTest() {
    forwarder_.HandleConnect(0);
    forwarder_.HandleConnect(1);
    forwarder_.HandleLeaderCommand(1, now_);
  }

  void SendCall(size_t controller_index, ForwardedCallId id) override {
    controllers_by_call_[id] = controller_index;
  }
  void CancelCall(size_t controller_index, ForwardedCallId id) override {
    cancellations_.emplace_back(id, controller_index);
    controllers_by_call_.erase(id);
  }
  void RefuseCall(ForwardedCallId id, const Problem& problem) override {
    refusals_[id] = problem.reason;
    last_retry_after_ = problem.retry_after;
  }

  ForwardedCallId AddCalls(CallClass call_class, int count = 1) {
    for (int index = 0; index < count; ++index) forwarder_.AddCall(++last_id_, call_class, now_);
    return last_id_;
  }

  void AdvanceTime(Duration duration) {
    now_ += duration;
    forwarder_.HandleLeaderCommand(1, now_);
    forwarder_.ExpireCalls(now_);
  }

  // Answers the calls in flight.
  void AnswerCalls(std::optional<ProblemReason> reason) {
    AdvanceTime(1ms);
    for (const auto& [id, index] : std::exchange(controllers_by_call_, {})) {
      EXPECT_TRUE(forwarder_.HandleReply(index, id, reason, now_));
    }
  }

  Instant now_{1h};
  ForwardedCallId last_id_ = 0;
  std::map<ForwardedCallId, size_t> controllers_by_call_;
  std::vector<std::pair<ForwardedCallId, size_t>> cancellations_;
  std::map<ForwardedCallId, ProblemReason> refusals_;
  Duration last_retry_after_{};
  CallForwarder forwarder_{2, *this};
};

TEST_F(CallForwarderTest, MovesCallsToTheStandbyWhileTheLeaderDoesNotHearTheRelay) {
  const ForwardedCallId earlier_id = AddCalls(CallClass::kLongPoll);
  now_ += 601ms;
  forwarder_.HandleLeaderCommand(1, now_, /*is_unreachable=*/true);
  forwarder_.ExpireCalls(now_);
  const ForwardedCallId later_id = AddCalls(CallClass::kPlay);
  EXPECT_THAT(controllers_by_call_, ElementsAre(Pair(earlier_id, 0), Pair(later_id, 0)));
  AnswerCalls(std::nullopt);
  const ForwardedCallId last_id = AddCalls(CallClass::kPlay);
  EXPECT_THAT(controllers_by_call_, ElementsAre(Pair(last_id, 1)));
}

class PlayThrottleTest : public CallForwarderTest {
 protected:
  // Offers 100 plays in one interval, and returns the number that reach the leader.
  size_t OfferPlays(std::optional<ProblemReason> reason) {
    AdvanceTime(PlayThrottle::kInterval);
    AddCalls(CallClass::kPlay, 100);
    const size_t forwarded_count = controllers_by_call_.size();
    AnswerCalls(reason);
    return forwarded_count;
  }
};

TEST_F(PlayThrottleTest, ForwardsOnePlayInEachIntervalWithoutCpuTimeAndThenDoublesThat) {
  for (const size_t expected_count : {100, 1, 1})
    EXPECT_EQ(OfferPlays(ProblemReason::kNoCpuTime), expected_count);
  EXPECT_EQ(refusals_.at(last_id_), ProblemReason::kNoCpuTime);
  const ForwardedCallId failover_id = AddCalls(CallClass::kStream);
  EXPECT_TRUE(controllers_by_call_.erase(failover_id));
  for (const size_t expected_count : {1, 3, 7, 15, 31, 63, 100})
    EXPECT_EQ(OfferPlays(std::nullopt), expected_count);
}

TEST_F(PlayThrottleTest, RetryAfterIsHalfOfTheShortagesAgeUpToTenSeconds) {
  const auto refuse_plays_for = [&](Duration duration) {
    for (const Instant end_time = now_ + duration; now_ < end_time;)
      OfferPlays(ProblemReason::kNoCpuTime);
  };
  refuse_plays_for(3s);
  EXPECT_EQ(last_retry_after_, 1s);
  AdvanceTime(5s);
  refuse_plays_for(1s);
  EXPECT_EQ(last_retry_after_, 4s);
  refuse_plays_for(30s);
  EXPECT_EQ(last_retry_after_, 10s);
  AdvanceTime(11s);
  refuse_plays_for(1s);
  EXPECT_EQ(last_retry_after_, 1s);
}

TEST_F(PlayThrottleTest, DoesNotLimitPlaysWhileHalfOfThemAreAdmitted) {
  AddCalls(CallClass::kPlay, 10);
  AnswerCalls(ProblemReason::kNoCpuTime);
  AddCalls(CallClass::kPlay, 10);
  AnswerCalls(std::nullopt);
  EXPECT_EQ(OfferPlays(std::nullopt), 100);
}

TEST_F(PlayThrottleTest, ForgetsRefusalsAfterAnIntervalWithoutPlays) {
  OfferPlays(ProblemReason::kNoCpuTime);
  AdvanceTime(PlayThrottle::kInterval);
  EXPECT_EQ(OfferPlays(std::nullopt), 100);
}

TEST_F(CallForwarderTest, StaysAtALeaderThatSendsNoCommandButAnswersCalls) {
  const ForwardedCallId answered_id = AddCalls(CallClass::kPlay);
  AddCalls(CallClass::kPlay);
  EXPECT_TRUE(forwarder_.HandleReply(1, answered_id, ProblemReason::kOverloaded, now_ + 500ms));
  forwarder_.ExpireCalls(now_ + 1s);
  EXPECT_THAT(cancellations_, IsEmpty());
}

TEST_F(CallForwarderTest, SendsACallToTheLeaderAndAcceptsOneReply) {
  const ForwardedCallId id = AddCalls(CallClass::kPlay);
  EXPECT_THAT(controllers_by_call_, ElementsAre(Pair(id, 1)));
  EXPECT_TRUE(forwarder_.HandleReply(1, id, std::nullopt, now_));
  EXPECT_FALSE(forwarder_.HandleReply(1, id, std::nullopt, now_));
}

TEST_F(CallForwarderTest, RepeatsCallsAtANewLeaderAndDiscardsTheFormerLeadersReply) {
  const ForwardedCallId id = AddCalls(CallClass::kStream);
  forwarder_.HandleLeaderCommand(0, now_);
  EXPECT_THAT(cancellations_, ElementsAre(Pair(id, 1)));
  EXPECT_THAT(controllers_by_call_, ElementsAre(Pair(id, 0)));
  EXPECT_FALSE(forwarder_.HandleReply(1, id, std::nullopt, now_));
  EXPECT_TRUE(forwarder_.HandleReply(0, id, std::nullopt, now_));
}

TEST_F(CallForwarderTest, UsesTheStandbyWhileTheLeaderIsSilentOrDisconnected) {
  const ForwardedCallId first_id = AddCalls(CallClass::kStream);
  now_ += 1s;
  const ForwardedCallId second_id = AddCalls(CallClass::kStream);
  EXPECT_THAT(controllers_by_call_, ElementsAre(Pair(first_id, 1), Pair(second_id, 0)));
  forwarder_.HandleDisconnect(1, now_);
  forwarder_.HandleLeaderCommand(0, now_);
  EXPECT_THAT(controllers_by_call_, ElementsAre(Pair(first_id, 0), Pair(second_id, 0)));
  EXPECT_THAT(cancellations_, IsEmpty());
}

TEST_F(CallForwarderTest, RefusesAllCallsWithoutAController) {
  AddCalls(CallClass::kPlay, 300);
  forwarder_.HandleDisconnect(0, now_);
  forwarder_.HandleDisconnect(1, now_);
  AddCalls(CallClass::kStream);
  EXPECT_EQ(refusals_.size(), 301);
  EXPECT_THAT(refusals_, testing::Each(Pair(testing::_, ProblemReason::kNotLeader)));
}

TEST_F(CallForwarderTest, PlaysDelayNoCallOfAnAdmittedStream) {
  const ForwardedCallId play_id = AddCalls(CallClass::kPlay, 10'000);
  EXPECT_EQ(refusals_.at(play_id), ProblemReason::kOverloaded);
  const ForwardedCallId poll_id = AddCalls(CallClass::kLongPoll, 10'000);
  EXPECT_EQ(refusals_.at(poll_id), ProblemReason::kOverloaded);
  EXPECT_TRUE(controllers_by_call_.contains(AddCalls(CallClass::kStream, 3300)));
}

TEST_F(CallForwarderTest, RefusesQueuedCallsAtTheirDeadlineAndNeverSendsRemovedOnes) {
  const ForwardedCallId last_id = AddCalls(CallClass::kPlay, 1000);
  const size_t sent_count = controllers_by_call_.size();
  forwarder_.RemoveCall(sent_count + 1, now_);
  forwarder_.RemoveCall(1, now_);
  EXPECT_THAT(cancellations_, ElementsAre(Pair(1, 1)));
  EXPECT_EQ(controllers_by_call_.rbegin()->first, sent_count + 2);
  EXPECT_FALSE(controllers_by_call_.contains(sent_count + 1));

  AdvanceTime(CallForwarder::kMaxQueueTime - 1ms);
  EXPECT_THAT(refusals_, IsEmpty());
  AdvanceTime(1ms);
  EXPECT_EQ(refusals_.size(), last_id - sent_count - 2);
}

TEST_F(CallForwarderTest, SendsFewerPlaysWhileTheLeaderShedsThemAndMoreAfterwards) {
  AddCalls(CallClass::kPlay, 2000);
  const size_t initial_count = controllers_by_call_.size();
  AnswerCalls(ProblemReason::kOverloaded);
  EXPECT_EQ(controllers_by_call_.size(), initial_count / 2);
  for (int index = 0; index < 8; ++index) AnswerCalls(ProblemReason::kOverloaded);
  EXPECT_EQ(controllers_by_call_.size(), 2);
  for (int index = 0; index < 30; ++index) AnswerCalls(std::nullopt);
  EXPECT_GT(controllers_by_call_.size(), 20);
}

TEST_F(CallForwarderTest, ShortensThePlayQueueTimeoutOnlyDuringALastingOverload) {
  AddCalls(CallClass::kPlay, 300);
  AdvanceTime(CallForwarder::kMaxQueueTime);
  for (int index = 0; index < 20; ++index) {
    const ForwardedCallId id = AddCalls(CallClass::kPlay);
    AdvanceTime(CallForwarder::kMaxOverloadedPlayQueueTime);
    ASSERT_EQ(refusals_.at(id), ProblemReason::kOverloaded);
  }

  AdvanceTime(CallForwarder::kMaxQueueTime);
  const ForwardedCallId id = AddCalls(CallClass::kPlay);
  AdvanceTime(CallForwarder::kMaxQueueTime - 1ms);
  EXPECT_FALSE(refusals_.contains(id));
}

}  // namespace
}  // namespace wavelength
