#include "client/core/playout_buffer.h"

#include <algorithm>

namespace wavelength {

PlayoutBuffer::PlayoutBuffer(uint32_t first_frame_index, Duration first_frame_time)
    : position_(first_frame_time),
      played_frame_time_(first_frame_time),
      next_frame_index_(first_frame_index) {}

void PlayoutBuffer::AddFrame(const ParsedFrame& frame) {
  if (!last_frame_time_) rendition_ = frame.rendition;
  const Duration previous_time = last_frame_time_.value_or(played_frame_time_);
  last_frame_time_ = std::max(frame.decode_time, previous_time);
  frames_.push_back({static_cast<uint32_t>((*last_frame_time_ - previous_time).count()),
                     static_cast<uint32_t>(frame.size.count()),
                     static_cast<uint32_t>(frame.rendition)});
  framed_offset_ += frame.size;
  next_frame_index_ = frame.index + 1;
}

bool PlayoutBuffer::PlayUntil(Duration clock) {
  while (!frames_.empty()) {
    const Entry frame = frames_.front();
    const Duration decode_time = played_frame_time_ + Duration(frame.interval_us);
    if (decode_time > clock) break;
    frames_.pop_front();
    played_frame_time_ = decode_time;
    played_offset_ += Bytes(frame.size);
    if (frame.rendition != rendition_) {
      rendition_ = frame.rendition;
      position_ = std::max(position_, decode_time);
      return false;
    }
  }
  position_ = std::max(position_, clock);
  return true;
}

}  // namespace wavelength
