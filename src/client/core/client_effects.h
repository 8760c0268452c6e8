#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "base/units.h"
#include "client/core/server_directory.h"
#include "protocol/stream_api.h"
#include "protocol/timing.h"

namespace wavelength {

enum class ClientEventKind : uint8_t {
  kQueued,
  kAdmitted,
  kMediaStarted,      // A media connection delivered its first frame.
  kMediaClosed,       // The end of a connection that had kMediaStarted.
  kStartupReplanned,  // The client is about to close a working connection, to shorten a startup.
  kSuspended,
  kUnsuspended,
  kPlaybackStarted,  // After a play, a resume, a seek or a stall.
  kRenditionChanged,
  kStalled,
  kPaused,
  kResumed,
  kSeekStarted,
  kGap,
  kDuplicate,
  kCorrupt,
  kOverflow,  // Once for each period in which the buffer level exceeds the buffer size.
  // Exactly one of these is the last event.
  kRefused,
  kEnded,  // The last frame was played.
  kStopped,
  kFailed,  // An admitted stream cannot continue.
};

constexpr bool IsLastEvent(ClientEventKind kind) { return kind >= ClientEventKind::kRefused; }

// The pointers are valid during ClientEffects::ReportEvent only.
struct ClientEvent {
  ClientEventKind kind;
  Instant time;                         // When it happened, which can be before it is reported.
  int rendition = 0;                    // The rendition being played.
  uint32_t frame_index = 0;             // The next frame to be received.
  const StreamReply* stream = nullptr;  // The newest successful reply, if there is one.
  const Problem* problem = nullptr;     // kRefused and kFailed.
  Instant media_request_time;           // Of the latest media response.
};

// One transmission of a StreamCall.
struct CallAttempt {
  uint32_t sequence = 0;
  CallServer server;
  Duration timeout{};
  // If true, a relay that the reply names sends the media on the attempt's connection.
  bool requests_media = false;
  // If true, no playing viewer stalls while its handshake waits.
  bool is_deferrable = false;
};

// How far the pending attempts with requests_media have come.
struct AttemptProgress {
  // Those with a TCP connection. Each costs its relay a handshake, but proves nothing, because the
  // kernel of a paused relay accepts connections.
  size_t connected_count = 0;
  // Whether one has completed the TLS handshake of a new connection.
  bool has_reached_relay = false;
};

// A connection from PreconnectToRelay is replaced if it is unused at this age. Its relay may have
// been unreachable for a part of that time, and a late handshake would count as a new failure.
inline constexpr Duration kMaxPreconnectionAge = kRelaySilenceTimeout;

// The longest wait for the response to a media request, with its handshakes.
inline constexpr Duration kMaxMediaResponseTimeout = 4s;
static_assert(2 * kMaxMediaResponseTimeout < kVanishTimeout);

// Replaces that and the silence timeout while relays lack CPU time: a failover would add a
// handshake to their load, and reach one that is as late.
inline constexpr Duration kBusyRelaySilenceTimeout = 8s;
static_assert(kBusyRelaySilenceTimeout < kVanishTimeout);

// The actions of a ClientCore. No method may call back into the core.
class ClientEffects {
 public:
  virtual ~ClientEffects() = default;

  // The driver answers once, within attempt.timeout, with HandleReply or HandleCallFailure.
  virtual void SendCall(const CallAttempt& attempt, const StreamCall& call) = 0;
  // Resets the connections of the unanswered attempts with requests_media, so that none of them
  // takes the stream from a later connection. The driver need not answer them.
  virtual void CancelMediaAttempts() = 0;
  virtual AttemptProgress GetAttemptProgress() const = 0;
  // Asks `server` for the relays of the viewer's region, and stores them in the ServerDirectory.
  virtual void RefreshRelayList(const CallServer& server) = 0;
  // Starts a connection for the next OpenMedia or call that is for the relay at `relay_url`.
  virtual void PreconnectToRelay(const std::string& relay_url) = 0;
  // Requests the stream from `offset` at the relay that `location` redirects to. If the reply that
  // the core is handling came with the media response, the driver continues with that response.
  virtual void OpenMedia(const StreamReply& location, Bytes offset) = 0;
  // Sends a heartbeat to the location of the last OpenMedia, and ignores the outcome.
  virtual void SendRelayHeartbeat() = 0;
  // The driver reports nothing more about the connection.
  virtual void CloseMedia() = 0;
  // Follows CloseMedia; see FrameParser::DiscardPartialHeader. These bytes are requested again.
  virtual Bytes DiscardPartialHeader() = 0;
  // Stream offsets start again at 0, with the frame `stream.first_frame_index`.
  virtual void BeginPlayback(const StreamReply& stream) = 0;
  virtual void ReportEvent(const ClientEvent& event) = 0;
};

}  // namespace wavelength
