#include "relay/core/viewer_tracker.h"

#include <algorithm>
#include <utility>

#include "protocol/timing.h"

namespace wavelength {
namespace {

// How long a write can wait in this host's transmit queue, which a reset may bypass.
constexpr Duration kMinWriteToResetTime = 50ms;

}  // namespace

void ViewerTracker::Attach(ViewerConnectionId id, const MediaRequest& request, Instant now) {
  connection_ = {id, request.generation, request.end_offset.value_or(kUnboundedOffset), now,
                 now - request.age};
  acknowledged_offset_ = request.offset;
  last_token_generation_ = request.generation;
  was_reset_ = has_timed_out_ = has_lease_expired_ = false;
}

void ViewerTracker::MarkTimedOut(Duration silence_time, Instant now) {
  has_timed_out_ = true;
  connection_->alive_time = std::min(connection_->alive_time, now - silence_time);
}

void ViewerTracker::MarkIdle(Instant idle_time) {
  has_timed_out_ = has_lease_expired_ = true;
  connection_->idle_time = idle_time;
}

void ViewerTracker::Detach(Instant now) {
  // A relay that was paused detects a silent viewer or a closed connection later than this.
  disconnection_time_ =
      std::min({now, connection_->idle_time,
                connection_->alive_time + kAmpleBufferWriteInterval + kViewerSilenceTimeout});
  connection_.reset();
}

Duration ViewerTracker::GetSilenceTime(Instant now) const {
  if (!connection_ || connection_->is_window_closed || !HasUnacknowledgedBytes()) return 0s;
  return now - std::max(connection_->progress_time, connection_->window_time);
}

bool ViewerTracker::CanReset(Instant now) const {
  return connection_ && now - connection_->write_time >= kMinWriteToResetTime;
}

void ViewerTracker::RecordWrite(Instant now) {
  if (!HasUnacknowledgedBytes()) connection_->progress_time = now;
  connection_->write_time = now;
}

bool ViewerTracker::Update(const ViewerBacklog& backlog, Instant now) {
  const Bytes offset = window_.sent_offset() - backlog.unacknowledged_size;
  const bool has_progressed = offset > acknowledged_offset_ || backlog.unacknowledged_size == 0_B;
  if (has_progressed) {
    UpdateAliveTime(offset, now);
    acknowledged_offset_ = offset;
    connection_->progress_time = now;
  }
  if (backlog.round_trip > 0us) connection_->round_trip = backlog.round_trip;
  if (std::exchange(connection_->is_window_closed, backlog.is_window_closed)) {
    connection_->window_time = now - backlog.acknowledgement_age;
  }
  if (backlog.is_window_closed) connection_->alive_time = now;
  return has_progressed;
}

void ViewerTracker::UpdateAliveTime(Bytes acknowledged_offset, Instant now) {
  Instant& alive_time = connection_->alive_time;
  const Duration elapsed = now - connection_->progress_time;
  if (acknowledged_offset > acknowledged_offset_) {
    const bool is_partial = acknowledged_offset < window_.sent_offset();
    alive_time = is_partial ? now : std::max(alive_time, connection_->write_time);
  } else if (elapsed <= 2 * kAmpleBufferWriteInterval) {
    // TCP keepalives cover an idle connection. After a pause of the relay their failure may still
    // be unread, so alive_time catches up only gradually.
    alive_time = std::min(now, alive_time + 2 * elapsed);
  }
}

}  // namespace wavelength
