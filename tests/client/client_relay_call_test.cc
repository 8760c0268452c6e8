#include <set>

#include "tests/client/client_core_fixture.h"

namespace wavelength {
namespace {

using enum ClientEventKind;
using testing::ElementsAre;
using testing::IsEmpty;

RelayList MakeRelayList(int relay_count) {
  std::vector<std::string> urls(relay_count);
  for (int index = 0; index < relay_count; ++index) {
    urls[index] = fmt::format("https://relay-{}", index);
  }
  return std::make_shared<const RelayUrls>(RelayUrls{.own = std::move(urls)});
}

class ClientRelayCallTest : public ClientCoreTest {
 protected:
  ClientRelayCallTest() { servers.relays = MakeRelayList(10); }

  const CallAttempt& GetLastAttempt() const { return calls.back().attempt; }
  const std::string& GetLastRelay() const { return GetLastAttempt().server.relay_url; }

  // On relay-0, with relay-1 as the backup.
  void StartRelayPlayback() {
    core.Start(now);
    SendReply(MakeLocatedAdmission());
    core.HandleMediaResponse(-kStartupDelay, now, now);
    DeliverFrames(40);
    AdvanceClock(kStartupDelay);
  }

  void AdvanceToNextCall() {
    const size_t call_count = calls.size();
    while (calls.size() == call_count) core.HandleTimer(now = core.GetNextDeadline());
  }

  void RefuseLastCall(ProblemReason reason, Duration retry_after = 1s) {
    SendReply({.problem = Problem{.reason = reason, .retry_after = retry_after}});
  }

  // Answers each attempt at once until `end_time`, or until the last event.
  void RefuseCallsUntil(ProblemReason reason, Instant end_time) {
    while (now < end_time) {
      const size_t call_count = calls.size();
      RefuseLastCall(reason);
      if (event_times.contains(kRefused) || event_times.contains(kFailed)) return;
      if (calls.size() == call_count) AdvanceToNextCall();
    }
  }
};

TEST(OrderServersTest, SpreadsFirstAndSecondAttemptsUniformlyOverTheRelays) {
  const ServerDirectory directory{.controller_count = 2, .relays = MakeRelayList(4)};
  std::map<std::pair<std::string, std::string>, int> counts;
  for (uint64_t seed = 0; seed < 12'000; ++seed) {
    Random random(seed);
    const std::vector<CallServer> servers = OrderServers(directory, {}, random);
    ASSERT_EQ(servers.size(), 4);
    ASSERT_FALSE(servers[2].is_relay());
    ++counts[{servers[0].relay_url, servers[1].relay_url}];
  }
  EXPECT_EQ(counts.size(), 4 * 3);
  for (const auto& [relays, count] : counts) EXPECT_NEAR(count, 1000, 150);
}

TEST(OrderServersTest, TriesTheOnlyRelayLastAfterItHasFailed) {
  const ServerDirectory directory{.controller_count = 1, .relays = MakeRelayList(1)};
  Random random(1);
  EXPECT_THAT(OrderServers(directory,
                           {.stream_relay_url = "https://relay-0", .is_stream_relay_suspect = true},
                           random),
              ElementsAre(CallServer(), CallServer{"https://relay-0"}));
}

TEST(OrderServersTest, UsesAFallbackRelayOnlyAfterAFailureOrWithoutOwnRelays) {
  RelayUrls urls = *MakeRelayList(4);
  urls.fallback = {"https://fallback"};
  ServerDirectory directory{.relays = std::make_shared<const RelayUrls>(urls)};
  Random random(1);
  CallRoute route{.stream_relay_url = "https://relay-0", .backup_relay_url = "https://relay-1"};
  const CallServer relay{route.stream_relay_url};
  const CallServer backup{route.backup_relay_url};
  const CallServer fallback{urls.fallback.front()};
  EXPECT_THAT(OrderServers(directory, {}, random), testing::Not(testing::Contains(fallback)));
  route.is_stream_relay_suspect = true;
  EXPECT_THAT(OrderServers(directory, route, random),
              ElementsAre(backup, fallback, CallServer(),
                          testing::AnyOf(CallServer{urls.own[2]}, CallServer{urls.own[3]}), relay));
  urls.own.clear();
  directory.relays = std::make_shared<const RelayUrls>(urls);
  EXPECT_THAT(OrderServers(directory, {}, random), ElementsAre(fallback, CallServer()));
}

TEST_F(ClientRelayCallTest, AFailoverCallsAControllerPromptlyIfItReachesNoRelay) {
  StartRelayPlayback();
  has_reached_relay = false;
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  const Instant failure_time = now;
  while (GetLastAttempt().server.is_relay()) AdvanceToNextCall();
  EXPECT_EQ(now - failure_time, 2 * 150ms);
}

TEST_F(ClientRelayCallTest, AFailoverReachesTheSecondControllerPromptlyIfAllOthersAreSilent) {
  StartRelayPlayback();
  has_reached_relay = false;
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  const Instant failure_time = now;
  while (GetLastAttempt().server != CallServer{.controller_index = 1}) AdvanceToNextCall();
  EXPECT_EQ(now - failure_time, 4 * 150ms);
}

TEST_F(ClientRelayCallTest, AFailoverHedgesAtOnceIfTheBackupHasIgnoredTheSilenceQuery) {
  StartRelayPlayback();
  while (GetLastCall().kind != StreamCallKind::kLocate) AdvanceToNextCall();
  const Instant failure_time = now;
  if (GetLastRelay() == "https://relay-1") AdvanceToNextCall();
  EXPECT_NE(GetLastRelay(), "https://relay-1");
  EXPECT_EQ(now, failure_time);
}

TEST_F(ClientRelayCallTest, AFailoverGoesToTheRelayThatHasAnsweredTheSilenceQuery) {
  StartRelayPlayback();
  AdvanceToNextCall();
  AdvanceToNextCall();
  ASSERT_EQ(GetLastCall().kind, StreamCallKind::kHeartbeat);
  const std::string relay = GetLastRelay();
  ASSERT_NE(relay, "https://relay-1");
  SendReply({.is_connected = false});
  EXPECT_EQ(GetLastCall().failed_relay, "relay-0");
  EXPECT_EQ(GetLastRelay(), relay);
}

TEST_F(ClientRelayCallTest, AFailoverWaitsForTheQueueOfARelayThatItHasReached) {
  StartRelayPlayback();
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  const Instant failure_time = now;
  while (GetLastAttempt().server.is_relay()) AdvanceToNextCall();
  EXPECT_EQ(now - failure_time, 2 * (150ms + 1s));
}

TEST_F(ClientRelayCallTest, AFailoverReachesAControllerPromptlyIfPausedRelaysAcceptConnections) {
  StartRelayPlayback();
  has_reached_relay = false;
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  const Instant failure_time = now;
  connected_attempt_count = 1;
  AdvanceToNextCall();
  EXPECT_EQ(now - failure_time, 150ms);
  connected_attempt_count = 2;
  AdvanceToNextCall();
  EXPECT_EQ(now - failure_time, 2 * 150ms);
}

TEST_F(ClientRelayCallTest, ACallPastTheFailoverBoundHasOneHandshakeAtATime) {
  StartRelayPlayback();
  has_reached_relay = false;
  connected_attempt_count = 2;
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  const CallAttempt first_attempt = GetLastAttempt();
  AdvanceClock(4s);
  const size_t call_count = calls.size();
  connected_attempt_count = 1;
  core.HandleCallFailure(first_attempt, "timeout", now);
  AdvanceClock(4s);
  EXPECT_EQ(calls.size(), call_count);
  connected_attempt_count = 0;
  AdvanceClock(1s);
  EXPECT_GT(calls.size(), call_count);
}

TEST_F(ClientRelayCallTest, KeepsItsStreamWhileRelaysAcceptConnectionsButAnswerNone) {
  StartRelayPlayback();
  has_reached_relay = false;
  size_t pending_index = calls.size();
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  const auto time_out_attempts = [&](Duration duration, bool accepts_connections) {
    for (const Instant end_time = now + duration; now < end_time; AdvanceClock(100ms)) {
      for (; pending_index < calls.size() &&
             now >= calls[pending_index].time + calls[pending_index].attempt.timeout;
           ++pending_index) {
        core.HandleCallFailure(calls[pending_index].attempt, "timeout", now);
      }
      const bool is_at_relay = pending_index < calls.size() && GetLastAttempt().server.is_relay();
      connected_attempt_count = accepts_connections && is_at_relay ? 1 : 0;
    }
  };
  time_out_attempts(10min, /*accepts_connections=*/true);
  EXPECT_THAT(event_times[kFailed], IsEmpty());
  time_out_attempts(130s, /*accepts_connections=*/false);
  EXPECT_EQ(event_times[kFailed].size(), 1);
}

TEST_F(ClientRelayCallTest, WaitsLongerForARelaysResponseOnceTheFailoverBoundCannotBeKept) {
  StartRelayPlayback();
  const StreamReply location{.relay = "relay-2", .relay_url = "https://relay-2"};
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  SendReply(location);
  AdvanceClock(kRelaySilenceTimeout);
  EXPECT_FALSE(media_offset);
  AdvanceClock(200ms);
  SendReply(location);
  AdvanceClock(kMaxMediaResponseTimeout - 1ms);
  EXPECT_TRUE(media_offset);
  AdvanceClock(1ms);
  EXPECT_FALSE(media_offset);
}

TEST_F(ClientRelayCallTest, DataEndsTheHedgesAndRetriesOfTheQuestionAboutASilence) {
  StartRelayPlayback();
  AdvanceToNextCall();
  ASSERT_EQ(GetLastCall().kind, StreamCallKind::kHeartbeat);
  EXPECT_FALSE(GetLastAttempt().is_deferrable);
  const size_t call_count = calls.size();
  for (int write_index = 0; write_index < 6; ++write_index) {
    DeliverFrames(5);
    if (write_index == 3) core.HandleCallFailure(GetLastAttempt(), "timeout", now);
    AdvanceClock(500ms);
  }
  EXPECT_EQ(calls.size(), call_count);
}

TEST_F(ClientRelayCallTest, SendsEveryCallOfAStreamToItsRelay) {
  StartRelayPlayback();
  EXPECT_TRUE(calls.front().attempt.requests_media);
  core.Pause(now);
  EXPECT_FALSE(GetLastAttempt().requests_media);
  SendReply({});
  AdvanceClock(kViewerHeartbeatInterval);
  SendReply({});
  core.Resume(now);
  EXPECT_TRUE(GetLastAttempt().requests_media);
  core.Seek(5s, now);
  EXPECT_TRUE(GetLastAttempt().requests_media);
  core.Stop(now);
  ASSERT_EQ(calls.size(), 6);
  for (size_t index = 1; index < calls.size(); ++index) {
    EXPECT_EQ(calls[index].attempt.server.relay_url, "https://relay-0");
  }
  EXPECT_THAT(preconnected_urls, IsEmpty());
  EXPECT_THAT(relay_list_servers, IsEmpty());
}

TEST_F(ClientRelayCallTest, AsksTheBackupRelayAboutASilenceAndFailsOverToIt) {
  StartRelayPlayback();
  AdvanceToNextCall();
  ASSERT_EQ(GetLastCall().kind, StreamCallKind::kHeartbeat);
  EXPECT_EQ(GetLastRelay(), "https://relay-1");
  SendReply({.is_connected = false});
  EXPECT_EQ(GetLastCall().failed_relay, "relay-0");
  EXPECT_EQ(GetLastRelay(), "https://relay-1");
  EXPECT_THAT(preconnected_urls, IsEmpty());
  EXPECT_TRUE(GetLastAttempt().requests_media);
}

TEST_F(ClientRelayCallTest, DistantClientHedgesAFailoverOnlyAfterItsHandshakes) {
  ConnectDistantClient(*this, /*round_trip=*/60ms);
  has_reached_relay = false;
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  const Instant failure_time = now;
  AdvanceToNextCall();
  EXPECT_EQ(now - failure_time, 150ms + 4 * 60ms);
}

TEST_F(ClientRelayCallTest, DistantClientConnectsForItsFailoverWhileItAsksAboutASilence) {
  core.Start(now);
  AdvanceClock(180ms);
  SendReply(MakeLocatedAdmission());
  core.HandleMediaResponse(-kStartupDelay, now - 60ms, now);
  DeliverFrames(40);
  AdvanceToNextCall();
  ASSERT_EQ(GetLastCall().kind, StreamCallKind::kHeartbeat);
  EXPECT_THAT(preconnected_urls, ElementsAre("https://relay-1"));
}

TEST_F(ClientRelayCallTest, HedgesAPlayAtAnotherRelayAndCancelsTheLoser) {
  core.Start(now);
  AdvanceToNextCall();
  EXPECT_EQ(now, Instant(420ms));
  EXPECT_TRUE(GetLastAttempt().server.is_relay());
  EXPECT_NE(GetLastAttempt().server, calls.front().attempt.server);
  EXPECT_EQ(cancelled_call_count, 0);
  StreamReply reply = MakeLocatedAdmission();
  reply.relay_url = GetLastRelay();
  SendReply(reply);
  EXPECT_EQ(cancelled_call_count, 2);
  EXPECT_EQ(media_offset, 0_B);
}

class HedgedFailoverTest : public ClientRelayCallTest {
 protected:
  // The hedge is answered first, and names the relay of the first attempt.
  void SetUp() override {
    StartRelayPlayback();
    core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
    first_attempt = GetLastAttempt();
    AdvanceToNextCall();
    SendReply(location);
    ASSERT_FALSE(media_offset);
    ASSERT_LT(cancelled_call_count, calls.size());
  }

  const StreamReply location{.relay = "relay-1", .relay_url = "https://relay-1"};
  CallAttempt first_attempt;
};

TEST_F(HedgedFailoverTest, UsesTheMediaOfTheFirstAttempt) {
  core.HandleReply(first_attempt, location, now);
  EXPECT_EQ(media_offset, kFrameSize * 40);
}

TEST_F(HedgedFailoverTest, FollowsTheRedirectIfTheFirstAttemptStaysSilent) {
  EXPECT_THAT(preconnected_urls, ElementsAre("https://relay-1"));
  AdvanceClock(kMaxQueueDelay);
  EXPECT_EQ(media_offset, kFrameSize * 40);
}

TEST_F(HedgedFailoverTest, FollowsTheRedirectIfTheFirstAttemptFails) {
  core.HandleCallFailure(first_attempt, "connection reset", now);
  EXPECT_EQ(media_offset, kFrameSize * 40);
}

TEST_F(HedgedFailoverTest, ForgetsTheRedirectAtASeek) {
  core.Seek(5s, now);
  AdvanceClock(kMaxQueueDelay);
  EXPECT_FALSE(media_offset);
}

TEST_F(ClientRelayCallTest, CallsAControllerAndRefreshesItsListIfNoRelayAnswers) {
  core.Start(now);
  while (GetLastAttempt().server.is_relay()) {
    const size_t call_count = calls.size();
    core.HandleCallFailure(GetLastAttempt(), "connection refused", now);
    if (calls.size() == call_count) AdvanceToNextCall();
  }
  EXPECT_LE(now, Instant(25ms));
  EXPECT_FALSE(GetLastAttempt().requests_media);
  SendReply(MakeLocatedAdmission());
  EXPECT_THAT(relay_list_servers, ElementsAre(CallServer()));
}

TEST_F(ClientRelayCallTest, RepeatsAShedPlayOnOneConnectionAfterRetryAfter) {
  core.Start(now);
  AdvanceClock(1s);
  ASSERT_EQ(calls.size(), 2);
  const StreamReply shed{.problem =
                             Problem{.reason = ProblemReason::kOverloaded, .retry_after = 1s}};
  core.HandleReply(calls[0].attempt, shed, now);
  AdvanceClock(420ms);
  core.HandleReply(calls[1].attempt, shed, now);
  Instant refusal_time(1s);
  std::set<Duration> delays;
  while (now < Instant(50s)) {
    AdvanceToNextCall();
    delays.insert(now - refusal_time);
    EXPECT_EQ(GetLastAttempt().server, calls[0].attempt.server);
    EXPECT_EQ(GetLastCall().sequence, 1);
    const size_t call_count = calls.size();
    AdvanceClock(3s);
    ASSERT_EQ(calls.size(), call_count);
    SendReply(shed);
    refusal_time = now;
  }
  EXPECT_EQ(delays.size(), calls.size() - 2);
  EXPECT_GE(*delays.begin(), 1s);
  EXPECT_LE(*delays.rbegin(), 5s);
  AdvanceToNextCall();
  SendReply(MakeLocatedAdmission());
  EXPECT_EQ(event_times[kAdmitted].size(), 1);
}

TEST_F(ClientRelayCallTest, RefusesAPlayThatIsShedForAMinute) {
  core.Start(now);
  RefuseCallsUntil(ProblemReason::kOverloaded, Instant(10min));
  EXPECT_THAT(event_times[kRefused],
              ElementsAre(testing::AllOf(testing::Ge(60s), testing::Le(65s))));
  EXPECT_EQ(last_reason, ProblemReason::kOverloaded);
  EXPECT_TRUE(core.is_finished());
}

TEST_F(ClientRelayCallTest, RepeatsAPlayWithBackoffUntilTheNodesHaveCpuTime) {
  core.Start(now);
  RefuseCallsUntil(ProblemReason::kNoCpuTime, Instant(20s));
  EXPECT_FALSE(event_times.contains(kRefused));
  EXPECT_LT(calls.size(), 20);
  SendReply(MakeLocatedAdmission());
  EXPECT_EQ(event_times[kAdmitted].size(), 1);
}

TEST_F(ClientRelayCallTest, RefusesAPlayThatLacksCpuTimeForHalfAMinute) {
  core.Start(now);
  RefuseCallsUntil(ProblemReason::kNoCpuTime, Instant(10min));
  EXPECT_THAT(event_times[kRefused],
              ElementsAre(testing::AllOf(testing::Ge(30s), testing::Le(35s))));
  EXPECT_EQ(last_reason, ProblemReason::kNoCpuTime);
}

TEST_F(ClientRelayCallTest, RetriesAPlayWhoseLastPendingAttemptTimesOut) {
  core.Start(now);
  AdvanceClock(3500ms);
  ASSERT_EQ(calls.size(), 3);
  core.HandleCallFailure(calls[1].attempt, "connection reset", now);
  core.HandleReply(calls[2].attempt, {.problem = Problem{ProblemReason::kStoreUnavailable}}, now);
  AdvanceClock(500ms);
  core.HandleCallFailure(calls[0].attempt, "timeout", now);
  AdvanceClock(5s);
  EXPECT_GT(calls.size(), 3);
}

TEST_F(ClientRelayCallTest, HedgesAStopOnlyAfterTheLongestWaitInARelaysQueue) {
  StartRelayPlayback();
  core.Stop(now);
  const Instant stop_time = now;
  AdvanceToNextCall();
  EXPECT_EQ(GetLastRelay(), "https://relay-1");
  EXPECT_EQ(now - stop_time, 1s + core.timeouts().GetCallHedgeDelay(StreamCallKind::kStop, true));
}

TEST_F(ClientRelayCallTest, HedgesAQueuePollAtARelayLongBeforeTheStatedWaitEnds) {
  core.Start(now);
  SendReply({.state = pb::STREAM_QUEUED, .wait = 30s});
  AdvanceToNextCall();
  AdvanceToNextCall();
  EXPECT_EQ(GetLastCall().kind, StreamCallKind::kGet);
  EXPECT_TRUE(GetLastAttempt().server.is_relay());
}

TEST_F(ClientRelayCallTest, HedgesAFinalQueuePollAtAControllerAndThenTriesAnotherRelay) {
  core.Start(now);
  SendReply({.state = pb::STREAM_QUEUED, .wait = 1500ms});
  const Instant queue_deadline = now + 1500ms;
  AdvanceToNextCall();
  const std::string first_relay = GetLastRelay();
  ASSERT_FALSE(first_relay.empty());
  AdvanceToNextCall();
  EXPECT_LT(now, queue_deadline);
  for (size_t index = 0; index < servers.controller_count; ++index) {
    ASSERT_FALSE(GetLastAttempt().server.is_relay());
    const size_t call_count = calls.size();
    core.HandleCallFailure(GetLastAttempt(), "connection refused", now);
    if (calls.size() == call_count) AdvanceToNextCall();
  }
  EXPECT_TRUE(GetLastAttempt().server.is_relay());
  EXPECT_NE(GetLastRelay(), first_relay);
}

TEST_F(ClientRelayCallTest, StopEndsAShedPlayAtOnce) {
  core.Start(now);
  RefuseLastCall(ProblemReason::kOverloaded);
  core.Stop(now);
  EXPECT_TRUE(core.is_finished());
}

TEST_F(ClientRelayCallTest, KeepsItsStreamWhileItsFailoverIsShed) {
  StartRelayPlayback();
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  const size_t first_index = calls.size() - 1;
  RefuseCallsUntil(ProblemReason::kOverloaded, now + 10min);
  EXPECT_FALSE(event_times.contains(kFailed));
  EXPECT_LE(calls[first_index + 2].time - calls[first_index].time, 25ms);
  for (size_t index = first_index + 3; index < calls.size(); ++index) {
    EXPECT_GE(calls[index].time - calls[index - 1].time, 1s);
    EXPECT_LE(calls[index].time - calls[index - 1].time, kViewerHeartbeatInterval);
  }
}

TEST_F(ClientRelayCallTest, PollsASuspendedStreamAtTheServerThatAnsweredAndBacksOff) {
  StartRelayPlayback();
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  RefuseCallsUntil(ProblemReason::kSuspended, now + 1min);
  EXPECT_LT(calls.size(), 45);
  for (size_t index = 1; index < calls.size(); ++index) {
    EXPECT_EQ(calls[index].attempt.server.relay_url, "https://relay-1");
    EXPECT_GT(calls[index].call.sequence, calls[index - 1].call.sequence);
  }
}

TEST_F(ClientRelayCallTest, ReportsTheLeadersReasonAlthoughTheLastAttemptHadNoReply) {
  StartRelayPlayback();
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  RefuseCallsUntil(ProblemReason::kNodeUnavailable, now + 100s);
  RefuseCallsUntil(ProblemReason::kNotLeader, now + 100s);
  EXPECT_EQ(event_times[kFailed].size(), 1);
  EXPECT_EQ(last_reason, ProblemReason::kNodeUnavailable);
}

TEST_F(ClientCoreTest, WaitsLongerForAServerAfterATimeout) {
  servers.controller_count = 1;
  StartPlayback(40);
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  const CallAttempt attempt = calls.back().attempt;
  AdvanceClock(attempt.timeout);
  core.HandleCallFailure(attempt, "timeout", now);
  EXPECT_EQ(calls.back().attempt.timeout, 2 * attempt.timeout);
}

}  // namespace
}  // namespace wavelength
