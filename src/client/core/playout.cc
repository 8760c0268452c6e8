#include "client/core/playout.h"

#include <algorithm>
#include <utility>

namespace wavelength {

void Playout::BeginPlayback(const StreamReply& stream) {
  StopClock();
  buffer_ = PlayoutBuffer(stream.first_frame_index, stream.first_frame_time);
  frame_count_ = stream.frame_count;
  mean_frame_interval_ = stream.title_duration / std::max(stream.frame_count, 1U);
  has_constant_frame_rate_ = stream.is_synthetic;
  pending_time_.reset();
  is_complete_ = false;
}

void Playout::StartClock(Duration clock, Instant time) { clock_zero_ = time - clock; }

void Playout::StopClock() {
  clock_zero_.reset();
  is_playing_ = false;
}

Duration Playout::ExtrapolatePosition(Instant now) const {
  return is_playing_ ? now - *clock_zero_ : buffer_.position();
}

void Playout::StallIfAheadOfRelay(Duration relay_clock, Instant time) {
  if (!is_playing_) return;
  const Duration lead = time - *clock_zero_ - relay_clock;
  if (buffer_.position() + lead > GetUnderrunClock().value_or(Duration::max())) {
    BeginStall(buffer_.position());
  }
}

bool Playout::HasVideoFor(Duration duration) const {
  const Duration end_time = buffer_.last_frame_time().value_or(buffer_.position());
  return buffer_.next_frame_index() >= frame_count_ ||
         pending_time_.value_or(end_time + mean_frame_interval_) >= buffer_.position() + duration;
}

bool Playout::HasStartLead() const {
  const bool has_due_frame = buffer_.last_frame_time() && HasVideoFor(1us);
  return is_complete_ || buffer_.level() >= buffer_size_ ||
         (has_due_frame && buffer_.level() * 2 > buffer_size_) ||
         (HasVideoFor(start_lead_) && buffer_.received_offset() >= burst_end_offset_);
}

std::optional<Duration> Playout::GetUnderrunClock() const {
  if (!buffer_.last_frame_time()) return buffer_.position();
  if (pending_time_) return std::max(buffer_.position(), *pending_time_);
  // With a variable frame rate, only the next frame itself tells whether it is late.
  if (is_connected_ && !has_constant_frame_rate_) return std::nullopt;
  return std::max(buffer_.position(), *buffer_.last_frame_time() + mean_frame_interval_);
}

void Playout::AdvanceClock(Instant now) {
  if (!clock_zero_) return;
  const Duration clock = now - *clock_zero_;
  if (clock < buffer_.position()) return;
  const Duration underrun_clock = GetUnderrunClock().value_or(Duration::max());
  const bool has_all_frames = is_complete_ || buffer_.next_frame_index() >= frame_count_;
  if (!is_playing_) {
    if (!HasStartLead()) return StopClock();
    is_playing_ = true;
    listener_.HandlePlayoutEvent(ClientEventKind::kPlaybackStarted,
                                 *clock_zero_ + buffer_.position());
  }
  PlayUntil(std::min(clock, underrun_clock));
  if (clock <= underrun_clock) return;

  if (has_all_frames) {
    buffer_.PlayRemainder();
    has_ended_ = true;
    StopClock();
  } else {
    BeginStall(underrun_clock);
  }
}

void Playout::PlayUntil(Duration clock) {
  while (!buffer_.PlayUntil(clock)) {
    listener_.HandlePlayoutEvent(ClientEventKind::kRenditionChanged,
                                 *clock_zero_ + buffer_.position());
  }
}

void Playout::BeginStall(Duration clock) {
  listener_.HandlePlayoutEvent(ClientEventKind::kStalled, *clock_zero_ + clock);
  StopClock();
}

Instant Playout::GetNextDeadline() const {
  if (!clock_zero_) return Instant::max();
  const std::optional<Duration> clock = is_playing_ ? GetUnderrunClock() : buffer_.position();
  return clock ? *clock_zero_ + *clock + 1us : Instant::max();
}

void Playout::AddData(Bytes size, std::span<const ParsedFrame> frames,
                      std::optional<Duration> pending_time, Instant now) {
  pending_time_ = pending_time;
  buffer_.AddBytes(size);
  for (const ParsedFrame& frame : frames) {
    CheckFrame(frame, now);
    buffer_.AddFrame(frame);
  }
  const bool was_overflowing = std::exchange(is_overflowing_, buffer_.level() > buffer_size_);
  if (is_overflowing_ && !was_overflowing) {
    listener_.HandlePlayoutEvent(ClientEventKind::kOverflow, now);
  }
}

void Playout::CheckFrame(const ParsedFrame& frame, Instant now) {
  if (frame.is_corrupt) listener_.HandlePlayoutEvent(ClientEventKind::kCorrupt, now);
  if (frame.index != buffer_.next_frame_index()) {
    const bool is_gap = frame.index > buffer_.next_frame_index();
    listener_.HandlePlayoutEvent(is_gap ? ClientEventKind::kGap : ClientEventKind::kDuplicate, now);
  }
  if (is_playing_ && *clock_zero_ + frame.decode_time < now) {
    buffer_.RewindPosition(frame.decode_time);
    BeginStall(frame.decode_time);
  }
}

void Playout::CompleteData(Instant now) {
  is_complete_ = true;
  if (buffer_.next_frame_index() + (buffer_.has_partial_frame() ? 1 : 0) < frame_count_) {
    listener_.HandlePlayoutEvent(ClientEventKind::kGap, now);
  }
}

}  // namespace wavelength
