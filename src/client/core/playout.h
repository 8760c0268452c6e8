#pragma once

#include <span>

#include "client/core/client_effects.h"
#include "client/core/playout_buffer.h"

namespace wavelength {

class PlayoutListener {
 public:
  virtual ~PlayoutListener() = default;
  virtual void HandlePlayoutEvent(ClientEventKind kind, Instant time) = 0;
};

// The playout clock, and the checks of each frame's order and deadline and of the buffer level. It
// needs no timer for each frame: AdvanceClock derives what has happened since its previous call,
// with the exact times.
class Playout {
 public:
  // `listener` must outlive this object.
  Playout(Bytes buffer_size, PlayoutListener& listener)
      : buffer_size_(buffer_size), listener_(listener) {}

  // Empties the buffer and stops the clock.
  void BeginPlayback(const StreamReply& stream);

  // Sets the clock to `clock` as of `time`. Playback starts when it reaches buffer().position().
  void StartClock(Duration clock, Instant time);
  void StopClock();
  // The position at `now`, unless a stall precedes that.
  Duration ExtrapolatePosition(Instant now) const;
  void set_start_lead(Duration lead) { start_lead_ = lead; }
  void set_burst_end_offset(Bytes offset) { burst_end_offset_ = offset; }
  // Whether the buffer holds that much video and the bytes before that offset, or is half full
  // and has a whole frame. Otherwise playback that is due does not start, and the clock stops.
  bool HasStartLead() const;
  // Begins a stall if the buffer cannot last until a relay's clock, which read `relay_clock` at
  // `time`, reaches the position. The stall then ends sooner than one that follows an underrun.
  void StallIfAheadOfRelay(Duration relay_clock, Instant time);
  // Whether the buffered frames last for `duration`, or to the end of the title.
  bool HasVideoFor(Duration duration) const;

  // Must precede any other call at `now`. Stops the clock if the buffer has run empty.
  void AdvanceClock(Instant now);
  // The next time at which AdvanceClock changes is_playing() or is_clock_running().
  Instant GetNextDeadline() const;

  // `frames` are those that the `size` new bytes complete. A late one stops the clock.
  // `pending_time` is the decode time of the next frame, if it is known.
  void AddData(Bytes size, std::span<const ParsedFrame> frames,
               std::optional<Duration> pending_time, Instant now);
  void DiscardBytes(Bytes size) { buffer_.DiscardBytes(size); }
  // No more data follows.
  void CompleteData(Instant now);
  void set_connected(bool is_connected) { is_connected_ = is_connected; }

  const PlayoutBuffer& buffer() const { return buffer_; }
  bool is_clock_running() const { return clock_zero_.has_value(); }
  bool is_connected() const { return is_connected_; }
  bool is_playing() const { return is_playing_; }
  bool is_complete() const { return is_complete_; }
  bool has_ended() const { return has_ended_; }

 private:
  // The clock reading at which the buffer runs empty, if it is known.
  std::optional<Duration> GetUnderrunClock() const;
  void PlayUntil(Duration clock);
  void BeginStall(Duration clock);
  void CheckFrame(const ParsedFrame& frame, Instant now);

  Bytes buffer_size_;
  PlayoutListener& listener_;
  PlayoutBuffer buffer_;
  std::optional<Instant> clock_zero_;  // When the running clock read 0.
  Duration start_lead_{};
  Bytes burst_end_offset_;
  Duration mean_frame_interval_{};
  std::optional<Duration> pending_time_;
  uint32_t frame_count_ = 0;
  bool has_constant_frame_rate_ = false;
  bool is_connected_ = false;
  bool is_playing_ = false;
  bool is_overflowing_ = false;
  bool is_complete_ = false;
  bool has_ended_ = false;
};

}  // namespace wavelength
