#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "base/units.h"
#include "media/frame_parser.h"

namespace wavelength {

// Accounts for the frames of one playback between their arrival and their decode time. It holds no
// payload.
class PlayoutBuffer {
 public:
  PlayoutBuffer() = default;
  PlayoutBuffer(uint32_t first_frame_index, Duration first_frame_time);

  void AddBytes(Bytes size) { received_offset_ += size; }
  // Removes the last `size` added bytes, which must not be part of a complete frame.
  void DiscardBytes(Bytes size) { received_offset_ -= size; }
  // Marks the next `frame.size` added bytes as a complete frame.
  void AddFrame(const ParsedFrame& frame);

  // Plays the frames whose decode time is at most `clock`, but stops after one that changes the
  // rendition and then returns false.
  bool PlayUntil(Duration clock);
  // Sets the position back to `time`, the decode time of a frame that had not arrived by then.
  void RewindPosition(Duration time) {
    position_ = std::min(position_, std::max(time, played_frame_time_));
  }
  // Also plays the bytes that are not part of a complete frame.
  void PlayRemainder() { played_offset_ = received_offset_; }

  Bytes level() const { return received_offset_ - played_offset_; }
  Bytes received_offset() const { return received_offset_; }
  Bytes played_offset() const { return played_offset_; }
  bool has_partial_frame() const { return framed_offset_ < received_offset_; }
  Duration position() const { return position_; }
  int rendition() const { return rendition_; }
  uint32_t next_frame_index() const { return next_frame_index_; }
  // The decode time of the newest frame; nullopt before the first.
  std::optional<Duration> last_frame_time() const { return last_frame_time_; }

 private:
  // 8 bytes, because a load generator holds 100 million of them.
  struct Entry {
    uint32_t interval_us;  // Since the previous frame's decode time.
    uint32_t size : 27;
    uint32_t rendition : 5;
  };

  std::deque<Entry> frames_;
  Bytes received_offset_;
  Bytes framed_offset_;
  Bytes played_offset_;
  Duration position_{};
  Duration played_frame_time_{};
  std::optional<Duration> last_frame_time_;
  uint32_t next_frame_index_ = 0;
  int rendition_ = 0;
};

}  // namespace wavelength
