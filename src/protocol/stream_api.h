#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "protocol/reservation.pb.h"
#include "protocol/stream_id.h"

// The calls that a client makes about its stream, independent of their HTTP encoding.
namespace wavelength {

// Where a client is in its current playback. The controller estimates what is absent.
struct ClientPosition {
  Bytes offset;                     // The next stream byte that the client needs.
  std::optional<Duration> playout;  // Its playout position on the title's timeline.
  std::optional<int> rendition;     // The rendition of the byte before `offset`.
  bool is_playing = true;           // Its playout clock is running.
};

// What a client observed since its previous report.
struct PlaybackReport {
  Duration startup{};
  int stall_count = 0;
  Duration stall_time{};
};

// What a request shows about its sender's rights; see docs/rights.md.
struct ViewerScope {
  std::vector<std::string> territories;  // Those that contain its address.
  // The titles that its viewer token names. Absent: the request is not limited to any.
  std::optional<std::vector<std::string>> title_ids;
};

enum class StreamCallKind {
  kPlay,       // POST /v1/streams
  kGet,        // GET /v1/streams/ID; waits for the decision while the stream is queued
  kPause,      // PATCH /v1/streams/ID
  kResume,     // PATCH /v1/streams/ID
  kSeek,       // PATCH /v1/streams/ID
  kStop,       // DELETE /v1/streams/ID
  kLocate,     // GET media_url: find or make a plan that serves the client's position
  kHeartbeat,  // POST /v1/streams/ID/heartbeat
  kTakeDown,   // POST /v1/streams/ID/takedown, by an operator
  kClaim,      // GET stream.ts: find a stream that a stock player has only probed
};

// Every call may be repeated after a lost reply.
struct StreamCall {
  StreamCallKind kind = StreamCallKind::kGet;
  // For kPlay, the controller's driver chooses it, as a function of the idempotency key if any.
  StreamId stream_id = 0;
  // Optional: increases with each call of a client, and is equal in
  // the attempts of one call. A call below the highest sequence seen changes nothing, nor does the
  // repetition of a call that was applied: both get the stream's current state.
  uint32_t sequence = 0;
  Duration forwarding_delay{};  // From its arrival at a controller until the leader got it.
  Duration round_trip{};        // Of the client's connection, as the controller's TCP measured it.
  std::string asked_relay;      // The relay that passed the call on, if any.
  std::string caller_ip;        // For the controller's driver, which tells the stream's relays.
  ViewerScope viewer_scope;

  // kPlay.
  std::string title;
  std::string region;  // For other calls, that of asked_relay.
  Bytes buffer_size;
  std::optional<Rate> max_rate;
  std::optional<Duration> max_wait;  // Also limits the wait of a kGet.
  std::string viewer;
  uint64_t quota_key = 0;  // Equal for streams that count against one limit; 0 for no limit.
  bool is_stock_player = false;
  bool cannot_reconnect = false;  // As in pb::StreamRequest.
  bool awaits_burst = false;      // Likewise.
  Duration segment_window{};      // Likewise.
  bool is_dash = false;           // Likewise.
  // The IDs that an attempt of this play gets under the other secrets of a rotation.
  std::vector<StreamId> alternate_stream_ids;
  std::string replaces_stream;      // The public ID of the stream that ends if this is admitted.
  StreamId replaced_stream_id = 0;  // The same, once the controller has verified its signature.

  // kPlay of a probe, and kClaim, which seeks a stream with this key if stream_id is 0.
  uint64_t prober_key = 0;
  // kClaim: a later call can claim the stream again. kHeartbeat: its caller gets a media token.
  bool is_probe = false;

  Duration position{};                            // kPlay, kSeek.
  std::optional<ClientPosition> client_position;  // kLocate; optional for kPause and kResume.
  std::optional<uint32_t> playback_index;         // kLocate: the playback that media_url names.
  std::string failed_relay;                       // kLocate: it reset or went silent.
  bool seeks_by_offset = false;  // kLocate: its offset may be unrelated to the playback so far.
  // kLocate: the segment that the player requests, instead of a client_position.
  std::optional<uint32_t> segment_index;
  bool has_skipped = false;  // With segment_index: the player has sought forward in its buffer.
  std::optional<PlaybackReport> report;  // kHeartbeat, kStop.
};

enum class ProblemReason {
  kUnknownTitle,          // 404
  kTitleTakenDown,        // 410
  kStreamTakenDown,       // 410
  kTitleNotYetAvailable,  // 403
  kTitleExpired,          // 410
  kOutsideTerritory,      // 403
  kNotEntitled,           // 403
  kUnknownStream,         // 404
  kUnknownResource,       // 404
  kUnknownRegion,         // 422
  kPositionPastEnd,       // 422, or 416 for a byte offset
  kBufferTooSmall,        // 422
  kAccessRateTooLow,      // 422
  kIdempotencyMismatch,   // 422
  kUnauthorized,          // 401
  kInvalidRequest,        // 400
  kStalePlayback,         // 410: a seek has replaced this media_url
  kSwitchUnresolved,      // 409
  kQuotaExceeded,         // 429
  kTitleDamaged,          // 500: no origin has an intact copy
  kNoCapacity,            // 503, as are the rest
  kNoBackup,
  kNoCpuTime,
  kQueueFull,
  kQueueTimeout,
  kQueued,
  kSuspended,
  kRegionClosed,
  kNodeUnavailable,
  kStoreUnavailable,
  kOverloaded,
  kNotLeader,  // The driver forwards the call instead, if it knows a leader.
};

struct Problem {
  ProblemReason reason = ProblemReason::kNoCapacity;
  std::string detail;
  std::string resource;  // The resource that did not fit, such as "relay-3/egress".
  Duration retry_after{};
  Bytes stream_size;  // kPositionPastEnd for a byte offset: the current end offset.
};

struct StreamReply {
  std::optional<Problem> problem;  // If present, the other fields are unset.

  StreamId stream_id = 0;
  pb::StreamState state = pb::STREAM_ADMITTED;
  uint64_t title_version = 0;
  Duration wait{};  // While queued: the time within which the final answer comes.

  uint32_t playback_index = 0;
  uint64_t generation = 0;
  Duration ledger_time{};  // When the reply was made; media tokens expire relative to it.
  int rendition = 0;
  std::string relay;
  std::string relay_url;
  std::string backup_relay_url;  // Empty without a backup relay.
  std::string origin;
  std::string territory;  // For the MediaToken.
  bool is_protected = false;
  // False if the relay reports no connection of the viewer, or has probably failed.
  bool is_connected = false;
  Duration startup_delay{};
  // kPlay, kGet and kSeek: the client can request offset 0 from the relay without a kLocate.
  bool is_located = false;
  bool is_segmented = false;  // Its player requests segments.
  bool is_dash = false;       // As in pb::StreamRequest.

  // The keyframe at stream offset 0.
  uint32_t first_frame_index = 0;
  Duration first_frame_time{};
  // Frame i of a synthetic title has the decode time floor(i * title_duration / frame_count).
  bool is_synthetic = false;
  uint32_t frame_count = 0;
  Duration title_duration{};

  // kGet only.
  std::optional<pb::Reservation> reservation;
};

}  // namespace wavelength
