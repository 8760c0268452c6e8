#include "simulation/model/frame_walker.h"

#include <utility>

#include "media/synthetic_frame.h"

namespace wavelength {

std::vector<ParsedFrame> FrameWalker::ConsumeData(const MediaDataMessage& data) {
  const int rendition = static_cast<int>(data.source.rendition);
  is_frame_corrupt_ |= data.title_version != title_.version();
  if (!cursor_ || data.source != next_position_) {
    is_frame_corrupt_ |= cursor_ && cursor_->frame().offset != next_position_.offset;
    const SyntheticCursor::Frame& frame =
        cursor_.emplace(title_.recipe(), rendition, data.source.offset).frame();
    is_frame_corrupt_ |= frame.offset != data.source.offset || !frame.is_keyframe;
  }
  next_position_ = {data.source.rendition, data.source.offset + data.size};

  std::vector<ParsedFrame> frames;
  for (; !cursor_->is_at_end(); cursor_->Advance()) {
    const SyntheticCursor::Frame& frame = cursor_->frame();
    if (frame.offset + frame.size > next_position_.offset) break;
    frames.push_back({frame.index, rendition, frame.size,
                      GetSyntheticDecodeTime(frame.index, title_.frame_count(), title_.duration()),
                      frame.is_keyframe, std::exchange(is_frame_corrupt_, false)});
  }
  return frames;
}

}  // namespace wavelength
