#pragma once

#include <optional>
#include <vector>

#include "catalog/title.h"
#include "media/frame_parser.h"
#include "media/synthetic_cursor.h"
#include "simulation/model/message.h"

namespace wavelength {

// The counterpart of FrameParser for media that is described by byte ranges. A frame is corrupt if
// the ranges jump anywhere but from the end of a frame to the start of a keyframe.
class FrameWalker {
 public:
  // `title` must outlive the walker.
  explicit FrameWalker(const Title& title) : title_(title) {}

  // Returns the frames that `data` completes.
  std::vector<ParsedFrame> ConsumeData(const MediaDataMessage& data);

 private:
  const Title& title_;
  std::optional<SyntheticCursor> cursor_;
  SourcePosition next_position_;
  bool is_frame_corrupt_ = false;
};

}  // namespace wavelength
