#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <utility>

#include "base/unit_text.h"
#include "client/core/client_core.h"
#include "protocol/timing.h"

namespace wavelength {

inline constexpr Duration kFrameInterval = 100ms;
inline constexpr Bytes kFrameSize = 1000_B;
inline constexpr uint32_t kFrameCount = 100;
inline constexpr Duration kStartupDelay = 500ms;

class ClientCoreTest : public testing::Test, public ClientEffects {
 public:
  struct SentCall {
    CallAttempt attempt;
    StreamCall call;
    Instant time;
  };

  void SendCall(const CallAttempt& attempt, const StreamCall& call) override {
    calls.push_back({attempt, call, now});
  }
  void CancelMediaAttempts() override { cancelled_call_count = calls.size(); }
  AttemptProgress GetAttemptProgress() const override {
    return {connected_attempt_count, has_reached_relay};
  }
  void RefreshRelayList(const CallServer& server) override { relay_list_servers.push_back(server); }
  void PreconnectToRelay(const std::string& url) override { preconnected_urls.push_back(url); }
  void OpenMedia(const StreamReply&, Bytes offset) override { media_offset = offset; }
  void SendRelayHeartbeat() override { ++relay_heartbeat_count; }
  void CloseMedia() override { media_offset.reset(); }
  Bytes DiscardPartialHeader() override { return std::exchange(partial_header_size, 0_B); }
  void BeginPlayback(const StreamReply& stream) override { next_index = stream.first_frame_index; }
  void ReportEvent(const ClientEvent& event) override {
    event_times[event.kind].push_back(event.time.time_since_epoch());
    if (event.problem != nullptr) last_reason = event.problem->reason;
  }

  static StreamReply MakeAdmission(uint32_t first_frame_index = 0) {
    return {.stream_id = 7,
            .relay = "relay-0",
            .first_frame_index = first_frame_index,
            .first_frame_time = kFrameInterval * first_frame_index,
            .is_synthetic = true,
            .frame_count = kFrameCount,
            .title_duration = kFrameInterval * kFrameCount};
  }

  static StreamReply MakeLocatedAdmission(uint32_t first_frame_index = 0) {
    StreamReply reply = MakeAdmission(first_frame_index);
    reply.relay_url = "https://relay-0";
    reply.backup_relay_url = "https://relay-1";
    reply.is_located = true;
    return reply;
  }

  const StreamCall& GetLastCall() const { return calls.back().call; }
  void SendReply(const StreamReply& reply) { core.HandleReply(calls.back().attempt, reply, now); }
  void SendProblem(ProblemReason reason) { SendReply({.problem = Problem{reason}}); }

  void AdvanceClock(Duration duration) {
    const Instant end_time = now + duration;
    while (core.GetNextDeadline() <= end_time) core.HandleTimer(now = core.GetNextDeadline());
    core.HandleTimer(now = end_time);
  }

  void AcceptConnection(Duration relay_clock) {
    ASSERT_EQ(GetLastCall().kind, StreamCallKind::kLocate);
    SendReply({.relay = "relay-0"});
    core.HandleMediaResponse(relay_clock, now, now);
  }

  void DeliverFrames(int count, int rendition = 0) {
    std::vector<ParsedFrame> frames(count);
    for (ParsedFrame& frame : frames) {
      frame = {next_index, rendition, kFrameSize, kFrameInterval * next_index};
      ++next_index;
    }
    core.HandleMediaData(kFrameSize * count, frames, rendition, now);
  }

  // Returns when playback starts.
  void StartPlayback(int buffered_frame_count, const StreamReply& admission = MakeAdmission()) {
    core.Start(now);
    SendReply(admission);
    AcceptConnection(-kStartupDelay);
    DeliverFrames(buffered_frame_count);
    AdvanceClock(kStartupDelay);
  }

  Instant now{};
  std::deque<SentCall> calls;  // A new call keeps references to the others valid.
  std::map<ClientEventKind, std::vector<Duration>> event_times;
  std::vector<std::string> preconnected_urls;
  bool has_reached_relay = true;
  size_t connected_attempt_count = 0;
  size_t cancelled_call_count = 0;  // The size of `calls` at the last CancelMediaAttempts.
  std::vector<CallServer> relay_list_servers;
  std::optional<ProblemReason> last_reason;
  std::optional<Bytes> media_offset;
  int relay_heartbeat_count = 0;
  Bytes partial_header_size;
  uint32_t next_index = 0;
  ServerDirectory servers{.controller_count = 2};
  ClientCore core{{.title = "film", .buffer_size = kFrameSize * 50}, servers, *this, /*seed=*/1};
};

// Every reply takes `round_trip`. Returns when playback starts.
inline void ConnectDistantClient(ClientCoreTest& test, Duration round_trip) {
  test.core.Start(test.now);
  test.AdvanceClock(3 * round_trip);
  test.SendReply(ClientCoreTest::MakeAdmission());
  test.AdvanceClock(round_trip);
  test.SendReply({.relay = "relay-0"});
  test.AdvanceClock(round_trip);
  test.core.HandleMediaResponse(-kStartupDelay, test.now - round_trip, test.now);
}

}  // namespace wavelength
