#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <span>

#include "client/core/call_retrier.h"
#include "client/core/client_effects.h"
#include "client/core/playback_reporter.h"
#include "client/core/playout.h"

namespace wavelength {

enum class MediaFailure {
  kConnectionLost,  // Refused, reset, truncated or silent.
  kRejected,        // The relay answered with an error status.
};

// One viewer's stream, from the play request to the release. Deterministic; it has no socket, clock
// or payload. Not thread-safe. docs/set-top-protocol.md describes what it does.
class ClientCore final : private PlayoutListener {
 public:
  // `request` is the kPlay call. `servers` and `effects` must outlive the core. `seed` selects its
  // relays and retry delays, so clients must differ in it.
  ClientCore(StreamCall request, ServerDirectory& servers, ClientEffects& effects, uint64_t seed);

  // The viewer's commands. Start is called once; the others are valid in every state.
  void Start(Instant now);
  void Pause(Instant now);
  void Resume(Instant now);
  void Seek(Duration position, Instant now);    // Clamped to the title. Also resumes.
  void SeekBy(Duration distance, Instant now);  // From the target of a pending play or seek.
  void Stop(Instant now);
  // After the title's end, the stream is kept for a heartbeat interval or until Stop, so that the
  // viewer's next play can replace it.
  void DeferReleaseAtEnd() { defers_release_ = true; }

  void HandleReply(const CallAttempt& attempt, const StreamReply& reply, Instant now);
  void HandleCallFailure(const CallAttempt& attempt, std::string_view detail, Instant now);
  // A relay has completed or shed a TLS handshake only after a long wait, so it lacks CPU time.
  void HandleSlowHandshake(Instant now) { retrier_.handshake_backoff().Renew(now); }

  // The relay's stream clock read `relay_clock` when the request sent at `request_time` arrived.
  void HandleMediaResponse(Duration relay_clock, Instant request_time, Instant now,
                           Bytes burst_end_offset = {});
  // `frames` are those that the `size` new bytes complete; `rendition` is that of the last byte.
  // `pending_time` is the decode time of the incomplete frame that follows, if it is known.
  void HandleMediaData(Bytes size, std::span<const ParsedFrame> frames,
                       std::optional<int> rendition, Instant now,
                       std::optional<Duration> pending_time = {});
  void HandleMediaEnd(Instant now);
  void HandleMediaFailure(MediaFailure failure, Instant now);

  // Must be called at GetNextDeadline(), which any other call can change. Harmless at other times.
  void HandleTimer(Instant now);
  Instant GetNextDeadline() const;

  // Brings buffer() up to date, as every other call does.
  void AdvancePlayout(Instant now);
  Bytes GetFreeSpace() const;
  // What a locate states. The driver renews it after a handshake, which a busy relay can delay by
  // seconds: the plan would be that much behind the playout clock.
  ClientPosition GetClientPosition(Instant now) const;
  const PlayoutBuffer& buffer() const { return playout_.buffer(); }
  const ClientTimeouts& timeouts() const { return timeouts_; }
  bool AwaitsReply(const CallAttempt& attempt) const { return retrier_.IsCurrent(attempt); }
  bool is_playing() const { return playout_.is_playing(); }
  // Whether the relay's clock can lead the playout clock by over kClockTolerance. Its schedule can
  // then exceed the buffer, so the driver must read at most GetFreeSpace().
  bool is_behind_relay() const {
    return phase_ == Phase::kReceiving && (is_behind_relay_ || !is_clock_running());
  }
  // The response can make is_behind_relay() true for the bytes that follow it.
  bool awaits_media_response() const { return phase_ == Phase::kConnecting; }
  bool is_clock_running() const { return playout_.is_clock_running(); }
  bool is_paused() const { return is_pause_requested_; }
  bool is_queued() const { return phase_ == Phase::kQueued; }
  // The last event has been reported and no call remains.
  bool is_finished() const { return phase_ == Phase::kFinished; }

 private:
  enum class Phase {
    kRequesting,
    kQueued,
    kSeeking,
    kLocating,
    kConnecting,
    kReceiving,
    kIdle,  // Paused, or every byte has arrived: heartbeats keep the stream.
    kReleasing,
    kFinished,
  };

  // A reply that names a relay whose own response to the call may be about to bring the media.
  struct DeferredReply {
    CallAttempt attempt;
    StreamReply reply;
    Instant deadline;
  };

  void HandlePlayoutEvent(ClientEventKind kind, Instant time) override;
  void ReportEvent(ClientEventKind kind, Instant time, const Problem* problem = nullptr);

  void BeginCall(StreamCallKind kind, Instant now, Duration delay = {});
  void CompleteCall(const CallAttempt& attempt, Instant now);
  void CancelAttempts();
  void CancelCall();
  CallRoute ChooseRoute(StreamCallKind kind) const;
  void SendDueAttempt(Instant now);
  bool RequestsMedia(StreamCallKind kind) const;
  StreamCall BuildCall(const CallAttempt& attempt, Instant now) const;

  bool NamesPendingRelay(const CallAttempt& attempt, const StreamReply& reply) const;
  void ApplyDeferredReply(Instant now);
  void ApplyReply(const CallAttempt& attempt, const StreamReply& reply, Instant now);
  void HandleDecision(Instant now);
  void HandleProblem(const CallAttempt& attempt, const Problem& problem, Instant now);
  bool HasCallExpired(StreamCallKind kind, Instant now) const;
  void AbandonCall(const Problem& problem, Instant now);
  void BeginPlayback(Instant now);
  void BeginSeek(Instant now);
  void BeginPause(Instant now);
  void LocateStream(Instant now, Duration delay = {});
  void PreconnectToRelay(const std::string& relay_url);
  void ConnectToRelay(const StreamReply& location, Instant now);
  Duration ChooseResponseTimeout(bool returns_to_failed_relay, Instant now) const;
  Instant GetStallReportTime() const;
  void RestartSilenceTimer(bool has_ample_buffer, Instant now);
  void HandleSilenceReply(const StreamReply& reply, Instant now);
  void RestartClockIfBuffered(Instant now);
  void ReconnectMedia(Instant now);
  void FinishPlayback(ClientEventKind kind, Instant now, const Problem* problem = nullptr);
  void EnterPhase(Phase phase, Instant now);

  bool is_undecided() const { return phase_ <= Phase::kQueued; }
  bool has_playback() const { return phase_ >= Phase::kLocating && phase_ <= Phase::kIdle; }
  bool has_connection() const {
    return phase_ == Phase::kConnecting || phase_ == Phase::kReceiving;
  }

  ClientEffects& effects_;
  Phase phase_ = Phase::kRequesting;
  Playout playout_;
  Instant locate_time_;
  Instant media_time_;  // Of the last byte, or of the last command that needs a new connection.
  Instant silence_deadline_;                     // Of the media connection.
  Instant overdue_time_;                         // Of its next write.
  Instant silence_query_time_ = Instant::max();  // When to ask the leader about the silence.
  // Set while the stream has had a relay and has no connection. Each answered call postpones it.
  std::optional<Instant> relay_heartbeat_time_;
  std::optional<int> received_rendition_;
  // Since the last frame that arrived on a connection's clock.
  size_t reconnect_count_ = 0;
  Instant media_request_time_;
  Instant relay_clock_zero_;  // The earliest time at which the relay's clock can have read 0.
  bool is_behind_relay_ = false;
  bool has_relay_failed_ = false;
  bool has_silence_reply_ = false;  // A server has answered since the media became overdue.
  // For the next call: how long the backup relay has not answered the question about a silence.
  Duration backup_silence_{};
  bool is_relay_alive_ = false;       // For the next call: data has just arrived.
  bool has_replanned_stall_ = false;  // Recently, a stall has led to a locate.
  bool is_suspended_ = false;

  bool is_pause_requested_ = false;
  bool is_stop_requested_ = false;
  bool defers_release_ = false;
  std::optional<Duration> seek_position_;

  ServerDirectory& servers_;
  Instant relay_refresh_time_ = Instant::min();  // No list of relays is requested before it.
  ClientTimeouts timeouts_;
  CallRetrier retrier_;
  std::unique_ptr<DeferredReply> deferred_reply_;  // Of the current call.
  StreamCall request_;
  std::optional<StreamReply> stream_;
  Instant queue_deadline_;

  PlaybackReporter reporter_;
  std::optional<PlaybackReport> call_report_;  // Of the current call.
};

}  // namespace wavelength
