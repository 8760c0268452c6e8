#include <gmock/gmock.h>

#include "protocol/timing.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum StreamCallKind;

int CountCommits(const ScriptedShard& shard) {
  int count = 0;
  for (const ScriptedNode& node : shard.nodes) {
    for (const pb::NodeCommand& command : node.commands) count += command.commits_size();
  }
  return count;
}

size_t CountStreams(ScriptedShard& shard, size_t controller = 0) {
  return shard.controllers[controller].core->GetStatus(shard.now).stream_count;
}

size_t CountUnparkedStreams(ScriptedShard& shard, size_t controller = 0) {
  const ShardStatus status = shard.controllers[controller].core->GetStatus(shard.now);
  return status.stream_count - status.parked_count;
}

StreamReply PlayAndConnect(ScriptedShard& shard, StreamId id) {
  StreamReply reply = shard.ExecuteCall(MakePlayCall(id));
  pb::StreamReport& report = shard.GetNode(reply.relay).next_reports.emplace_back();
  report.set_kind(pb::REPORT_CONNECTED);
  report.set_stream_id(id);
  report.set_generation(reply.generation);
  report.set_is_connected(true);
  shard.RunFor(10ms);
  return reply;
}

TEST(ControllerCoreTest, ViewerReturnsToARelayThatLostCapacityOnlyIfItSawTheDisconnection) {
  for (const bool sees_disconnection : {false, true}) {
    ScriptedShard shard;
    const StreamReply admission = PlayAndConnect(shard, 1);
    ScriptedNode& relay = shard.GetNode(admission.relay);
    relay.link_rate = 500_Mbps;
    shard.RunFor(400ms);
    const CallId call = shard.StartCall({.kind = StreamCallKind::kLocate,
                                         .stream_id = 1,
                                         .client_position = ClientPosition{1_MiB, 1s, 0},
                                         .failed_relay = admission.relay});
    shard.RunFor(20ms);
    pb::NodeMessage message;
    message.set_epoch(relay.epoch);
    pb::StreamReport& report = *message.add_reports();
    report.set_kind(pb::REPORT_DISCONNECTED);
    report.set_stream_id(1);
    report.set_generation(admission.generation);
    const ConnectionId connection = &relay - shard.nodes.data() + 1;
    if (sees_disconnection) {
      shard.controllers[0].core->HandleNodeMessage(connection, message, shard.now);
    }
    EXPECT_EQ(shard.WaitForReply(call).relay == admission.relay, sees_disconnection);
  }
}

TEST(ControllerCoreTest, StockPlayerLeavesARelayThatAcceptsItButSendsNothing) {
  for (const Bytes received_size : {0_B, 1_KiB}) {
    ScriptedShard shard;
    PlayAndConnect(shard, 1);
    StreamCall locate{.kind = kLocate, .stream_id = 1, .client_position = ClientPosition{1_MiB}};
    const StreamReply location = shard.ExecuteCall(locate);
    for (const bool is_connected : {true, false}) {
      pb::StreamReport& report = shard.GetNode(location.relay).next_reports.emplace_back();
      report.set_stream_id(1);
      report.set_generation(location.generation);
      report.set_is_connected(is_connected);
    }
    shard.RunFor(200ms);
    locate.client_position->offset += received_size;
    EXPECT_EQ(shard.ExecuteCall(locate).relay == location.relay, received_size > 0_B);
  }
}

TEST(ControllerCoreTest, SeekReturnsToItsRelayInsteadOfOverbookingAnother) {
  ScriptedShard shard(2);
  const StreamReply admission = PlayAndConnect(shard, 1);
  ScriptedNode& relay = shard.GetNode(admission.relay);
  relay.is_responsive = false;
  shard.RunFor(700ms);
  shard.GetNode(admission.relay == "relay-0" ? "relay-1" : "relay-0").link_rate = 10_kbps;
  const CallId seek = shard.StartCall({.kind = kSeek, .stream_id = 1, .position = 60s});
  shard.RunFor(50ms);
  shard.ResumeNode(relay);
  EXPECT_EQ(shard.WaitForReply(seek).relay, admission.relay);
}

TEST(ControllerCoreTest, NodeGetsItsSessionBackAfterALateHelloOfItsPredecessor) {
  ScriptedShard shard(1);
  pb::NodeMessage message;
  *message.mutable_hello() = shard.GetNode("relay-0").hello;
  constexpr ConnectionId kStaleConnection = 99;
  shard.controllers[0].core->HandleNodeMessage(kStaleConnection, message, shard.now);
  shard.controllers[0].core->HandleDisconnect(kStaleConnection, shard.now);
  EXPECT_FALSE(shard.ExecuteCall(MakePlayCall(1)).problem);
}

TEST(ControllerCoreTest, NothingTakesEffectBeforeItIsDurable) {
  ScriptedShard shard;
  shard.has_quorum = false;
  const CallId call = shard.StartCall(MakePlayCall(1));
  shard.RunFor(300ms);
  EXPECT_THAT(shard.controllers[0].replies, testing::IsEmpty());
  EXPECT_EQ(CountCommits(shard), 0);

  shard.has_quorum = true;
  EXPECT_TRUE(shard.WaitForReply(call).is_protected);
  shard.RunFor(2ms);
  EXPECT_EQ(CountCommits(shard), 1);
}

TEST(ControllerCoreTest, BurstForOneRelayAdmitsExactlyWhatFits) {
  ScriptedShard sequential(1, 400_Mbps);
  StreamId fitting_count = 0;
  while (!sequential.ExecuteCall(MakePlayCall(fitting_count + 1)).problem) ++fitting_count;
  ASSERT_GT(fitting_count, 10);

  ScriptedShard shard(1, 400_Mbps);
  for (StreamId id = 1; id <= fitting_count - 5; ++id) shard.ExecuteCall(MakePlayCall(id));
  std::vector<CallId> calls;
  for (StreamId id = 1000; id < 1500; ++id) {
    calls.push_back(shard.StartCall(MakePlayCall(id)));
    if (id % 100 == 99) shard.RunFor(1ms);
  }
  const auto is_admitted = [&](CallId call) { return !shard.WaitForReply(call).problem; };
  EXPECT_EQ(std::ranges::count_if(calls, is_admitted), 5);
  for (const NodeStatus& node : shard.controllers[0].core->GetStatus(shard.now).nodes) {
    for (const ResourceStatus& resource : node.resources) {
      EXPECT_LE(resource.usage.reserved, resource.measured) << resource.name;
    }
  }
}

TEST(ControllerCoreTest, RepeatedPlayReservesOnce) {
  ScriptedShard shard;
  const CallId first = shard.StartCall(MakePlayCall(1));
  const StreamReply second = shard.ExecuteCall(MakePlayCall(1));
  EXPECT_EQ(second.generation, shard.WaitForReply(first).generation);
  EXPECT_EQ(CountStreams(shard), 1);

  StreamCall other = MakePlayCall(1);
  other.buffer_size = 8_MiB;
  EXPECT_EQ(GetReason(shard.ExecuteCall(other)), ProblemReason::kIdempotencyMismatch);
}

TEST(ControllerCoreTest, DelayedSeekHasNoEffect) {
  ScriptedShard shard;
  const StreamReply admission = shard.ExecuteCall(MakePlayCall(1));
  const StreamReply latest =
      shard.ExecuteCall({.kind = kSeek, .stream_id = 1, .sequence = 2, .position = 200s});
  const StreamReply delayed =
      shard.ExecuteCall({.kind = kSeek, .stream_id = 1, .sequence = 1, .position = 50s});
  EXPECT_EQ(delayed.playback_index, admission.playback_index + 1);
  EXPECT_EQ(delayed.first_frame_time, latest.first_frame_time);
}

TEST(ControllerCoreTest, SilentRelayDelaysOnlyItsOwnRequests) {
  ScriptedShard shard;
  shard.GetNode("relay-0").is_responsive = false;
  std::vector<CallId> calls;
  for (StreamId id = 1; id <= 30; ++id) calls.push_back(shard.StartCall(MakePlayCall(id)));
  shard.RunFor(10ms);
  EXPECT_THAT(shard.controllers[0].replies.size(), testing::AllOf(testing::Gt(0), testing::Lt(30)));
  for (const CallId call : calls) {
    EXPECT_THAT(shard.WaitForReply(call).relay, testing::AnyOf("relay-1", "relay-2"));
  }
}

TEST(ControllerCoreTest, CapacityDropDuringConfirmationRefusesTheRequest) {
  ScriptedShard shard;
  const CallId call = shard.StartCall(MakePlayCall(1));
  for (ScriptedNode& node : shard.nodes) node.link_rate = 100_kbps;
  EXPECT_EQ(GetReason(shard.WaitForReply(call)), ProblemReason::kNoCapacity);
  EXPECT_EQ(CountCommits(shard), 0);
}

TEST(ControllerCoreTest, WithoutQuorumRequestsAreRefusedAndStreamsKept) {
  ScriptedShard shard;
  shard.ExecuteCall(MakePlayCall(1));
  shard.has_quorum = false;
  shard.RunFor(30s);
  const CallId call = shard.StartCall(MakePlayCall(2));
  EXPECT_EQ(GetReason(shard.controllers[0].replies.at(call)), ProblemReason::kStoreUnavailable);

  shard.has_quorum = true;
  shard.RunFor(kViewerHeartbeatInterval);
  EXPECT_FALSE(shard.ExecuteCall({.kind = kHeartbeat, .stream_id = 1}).problem);
}

TEST(ControllerCoreTest, PausedLeaderConfirmsAndDeniesNothing) {
  ScriptedShard shard;
  const StreamReply admitted = shard.ExecuteCall(MakePlayCall(1));
  const CallId interrupted = shard.StartCall(MakePlayCall(2));
  shard.controllers[0].is_paused = true;
  shard.RunFor(800ms);
  EXPECT_EQ(shard.ExecuteCall({.kind = kGet, .stream_id = 1}, 1).generation, admitted.generation);
  EXPECT_FALSE(shard.ExecuteCall(MakePlayCall(3), 1).problem);

  shard.controllers[0].is_paused = false;
  EXPECT_EQ(GetReason(shard.ExecuteCall({.kind = kGet, .stream_id = 3})),
            ProblemReason::kNotLeader);
  EXPECT_EQ(GetReason(shard.WaitForReply(interrupted)), ProblemReason::kNotLeader);
  EXPECT_EQ(CountStreams(shard, 1), 2);
}

TEST(ControllerCoreTest, IsolatedReadErrorsDoNotPostponeATakeover) {
  ScriptedShard shard;
  shard.controllers[0].core.reset();
  ScriptedController& standby = shard.controllers[1];
  for (int i = 0; i < 5; ++i) {
    shard.RunFor(140ms);
    while (!standby.read_sequence && !standby.core->is_leader()) shard.RunFor(1ms);
    if (!std::exchange(standby.read_sequence, std::nullopt)) break;
    standby.core->HandleReadResult(Error{ErrorCode::kTimeout}, shard.now);
  }
  EXPECT_TRUE(standby.core->is_leader());
}

TEST(ControllerCoreTest, RecoversFromATrimmedLog) {
  ScriptedShard shard;
  std::map<StreamId, std::string> expected;
  for (StreamId id = 1; id <= 60; ++id) {
    shard.ExecuteCall(MakePlayCall(id));
    const StreamReply reply = shard.ExecuteCall({.kind = id % 3 ? kGet : kStop, .stream_id = id});
    if (reply.reservation) expected[id] = reply.reservation->SerializeAsString();
  }
  ASSERT_GT(shard.log.begin()->first, 20);

  shard.controllers[0].core.reset();
  shard.RestartController(1);
  shard.RunFor(1s);
  EXPECT_EQ(CountStreams(shard, 1), expected.size());
  for (const auto& [id, reservation] : expected) {
    const StreamReply reply = shard.ExecuteCall({.kind = kGet, .stream_id = id}, 1);
    EXPECT_EQ(reply.reservation.value().SerializeAsString(), reservation);
  }
}

TEST(ControllerCoreTest, ReclaimsOnlyViewersThatAreNeitherConnectedNorCalling) {
  ScriptedShard shard;
  PlayAndConnect(shard, 1);
  shard.ExecuteCall(MakePlayCall(2));
  shard.ExecuteCall(MakePlayCall(3));
  for (int step = 0; step < 4; ++step) {
    shard.RunFor(kViewerHeartbeatInterval);
    EXPECT_FALSE(shard.ExecuteCall({.kind = kHeartbeat, .stream_id = 2}).problem);
  }
  EXPECT_EQ(CountUnparkedStreams(shard), 2);
  EXPECT_EQ(shard.ExecuteCall({.kind = kGet, .stream_id = 3}).state, pb::STREAM_PARKED);
}

TEST(ControllerCoreTest, TakeoverContinuesTheVanishTimeoutUnlessTheViewerHasCalledAgain) {
  ScriptedShard shard;
  const StreamReply admission = shard.ExecuteCall(MakePlayCall(1));
  shard.GetNode(admission.relay).amend_acknowledgement = [&](const auto& command, auto& message) {
    if (!command.query_all_streams()) return;
    pb::StreamReport& report = *message.add_reports();
    report.set_stream_id(1);
    report.set_generation(admission.generation);
  };
  shard.ExecuteCall(MakePlayCall(2));
  shard.RunFor(6s);
  ASSERT_FALSE(shard.ExecuteCall({.kind = kHeartbeat, .stream_id = 2}).problem);
  shard.controllers[0].core.reset();

  shard.RunFor(2500ms);
  ASSERT_TRUE(shard.controllers[1].core->is_leader());
  EXPECT_EQ(CountUnparkedStreams(shard, 1), 2);
  shard.RunFor(1s);
  EXPECT_EQ(CountUnparkedStreams(shard, 1), 1);
  shard.RunFor(kVanishTimeout - 3500ms);
  EXPECT_EQ(CountUnparkedStreams(shard, 1), 1);
  EXPECT_FALSE(shard.ExecuteCall({.kind = kHeartbeat, .stream_id = 2}, 1).problem);
}

TEST(ControllerCoreTest, RelayKeepsItsStreamsWhileItsPeersReachIt) {
  ScriptedShard shard;
  ScriptedNode& relay = shard.GetNode(PlayAndConnect(shard, 1).relay);
  relay.is_responsive = false;
  shard.RunFor(30s);
  EXPECT_EQ(CountStreams(shard), 1);
  EXPECT_TRUE(shard.HasReservations());

  relay.is_seen_by_peers = false;
  shard.RunFor(15s);
  EXPECT_FALSE(shard.HasReservations());
  shard.RunFor(2min);
  EXPECT_EQ(CountStreams(shard), 0);
}

TEST(ControllerCoreTest, RelayThatWasDownMustReportItsViewersAgain) {
  ScriptedShard shard;
  ScriptedNode& relay = shard.GetNode(PlayAndConnect(shard, 1).relay);
  relay.is_responsive = relay.is_seen_by_peers = false;
  shard.RunFor(3s);
  EXPECT_THAT(relay.unanswered_commands,
              testing::Contains(testing::Property(&pb::NodeCommand::query_all_streams, true)));
}

TEST(ControllerCoreTest, LongPauseKeepsOnlyThePosition) {
  ScriptedShard shard;
  PlayAndConnect(shard, 1);
  EXPECT_EQ(shard.ExecuteCall({.kind = kPause, .stream_id = 1}).state, pb::STREAM_PAUSED);
  shard.RunFor(21s);
  EXPECT_EQ(shard.ExecuteCall({.kind = kGet, .stream_id = 1}).state, pb::STREAM_PARKED);
  const StreamReply resumed = shard.ExecuteCall({.kind = kResume, .stream_id = 1});
  EXPECT_FALSE(resumed.problem);
  EXPECT_EQ(resumed.state, pb::STREAM_ADMITTED);
}

TEST(ControllerCoreTest, ParkedStreamReturnsAfterADropHasTakenTheSpare) {
  ScriptedShard shard(2);
  for (StreamId id = 1; id <= 20; ++id) PlayAndConnect(shard, id);
  shard.ExecuteCall({.kind = kPause, .stream_id = 1});
  shard.RunFor(21s);
  shard.GetNode("relay-0").link_rate = shard.GetNode("relay-1").link_rate = 35_Mbps;
  shard.RunFor(500ms);
  ASSERT_EQ(shard.ExecuteCall({.kind = kGet, .stream_id = 1}).state, pb::STREAM_PARKED);
  EXPECT_FALSE(shard.ExecuteCall({.kind = kResume, .stream_id = 1}).problem);
}

TEST(ControllerCoreTest, QuotaLimitsConcurrentStreams) {
  ScriptedShard shard;
  const auto play = [&](StreamId id) {
    StreamCall call = MakePlayCall(id);
    call.quota_key = 7;
    return GetReason(shard.ExecuteCall(call));
  };
  const StreamId limit = AdmissionConfig().max_streams_per_viewer;
  for (StreamId id = 1; id <= limit; ++id) ASSERT_EQ(play(id), std::nullopt);
  EXPECT_EQ(play(limit + 1), ProblemReason::kQuotaExceeded);
  shard.ExecuteCall({.kind = kStop, .stream_id = 1});
  EXPECT_EQ(play(limit + 1), std::nullopt);
}

}  // namespace
}  // namespace wavelength
