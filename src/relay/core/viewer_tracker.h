#pragma once

#include <optional>

#include "relay/core/relay_effects.h"
#include "relay/core/stream_window.h"

namespace wavelength {

// The viewer of one stream: its connection, what it has acknowledged, and whether its host
// responds. Unless stated, a method requires is_connected().
class ViewerTracker {
 public:
  // `window` must outlive this object.
  explicit ViewerTracker(const StreamWindow& window) : window_(window) {}

  void Attach(ViewerConnectionId id, const MediaRequest& request, Instant now);
  void Detach(Instant now);

  // These are valid without a connection.
  bool is_connected() const { return connection_.has_value(); }
  Bytes acknowledged_offset() const { return acknowledged_offset_; }
  void set_acknowledged_offset(Bytes offset) { acknowledged_offset_ = offset; }
  bool HasUnacknowledgedBytes() const { return acknowledged_offset_ < window_.sent_offset(); }
  uint64_t last_token_generation() const { return last_token_generation_; }  // 0 before the first.
  // When the previous connection ended, if there was one.
  std::optional<Instant> disconnection_time() const { return disconnection_time_; }
  // Whether the relay ended that connection so that its viewer fails over, and has none since.
  bool was_reset() const { return was_reset_; }
  void MarkReset() { was_reset_ = true; }
  // Whether that connection ended because the viewer's host did not answer, likewise.
  bool has_timed_out() const { return has_timed_out_; }
  bool has_lease_expired() const { return has_lease_expired_; }  // Likewise, after MarkIdle.
  // As of the last Update; 0 before the first.
  Duration round_trip() const { return connection_ ? connection_->round_trip : 0us; }
  // For how long the viewer's host has owed an acknowledgement, as of the last Update.
  Duration GetSilenceTime(Instant now) const;
  // Whether a connection exists and has had no very recent write. A client ignores a reset that
  // overtakes data, and a relay that receives nothing cannot repeat the reset.
  bool CanReset(Instant now) const;

  ViewerConnectionId id() const { return connection_->id; }
  uint64_t token_generation() const { return connection_->token_generation; }
  Bytes end_offset() const { return connection_->end_offset; }
  Instant write_time() const { return connection_->write_time; }
  // When it last acknowledged a byte or had none to acknowledge.
  Instant progress_time() const { return connection_->progress_time; }
  void RestartProgressTime(Instant now) { connection_->progress_time = now; }

  // Must precede Detach if the viewer's host has not answered for `silence_time`.
  void MarkTimedOut(Duration silence_time, Instant now);
  // Likewise if the viewer has had no request open since `idle_time`, when it then disconnected.
  void MarkIdle(Instant idle_time);
  // Must precede each write.
  void RecordWrite(Instant now);
  // Returns true if the viewer has acknowledged more, or everything.
  bool Update(const ViewerBacklog& backlog, Instant now);

 private:
  struct Connection {
    ViewerConnectionId id = 0;
    uint64_t token_generation = 0;
    Bytes end_offset;
    Instant progress_time{};
    Instant alive_time{};  // The latest time at which its host certainly responded.
    Instant write_time{};
    // When its host last answered a probe of a closed window, or opened that window.
    Instant window_time = Instant::min();
    Instant idle_time = Instant::max();  // See MarkIdle.
    Duration round_trip{};
    bool is_window_closed = false;
  };

  void UpdateAliveTime(Bytes acknowledged_offset, Instant now);

  const StreamWindow& window_;
  std::optional<Connection> connection_;
  std::optional<Instant> disconnection_time_;
  Bytes acknowledged_offset_;
  uint64_t last_token_generation_ = 0;
  bool was_reset_ = false;
  bool has_timed_out_ = false;
  bool has_lease_expired_ = false;
};

}  // namespace wavelength
