#pragma once

#include <boost/container/static_vector.hpp>

#include "media/synthetic_recipe.h"

namespace wavelength {

Bytes GetSyntheticRenditionSize(const SyntheticParameters& parameters, int rendition);

// Iterates over the frames of a synthetic rendition from any byte offset, with no index and no
// allocation. Construction takes logarithmic time. See journal/synthetic-titles.md.
class SyntheticCursor {
 public:
  struct Frame {
    uint32_t index = 0;
    bool is_keyframe = false;
    Bytes offset;
    Bytes size;
  };

  // Whole GOPs of a generated title.
  struct Interval {
    uint32_t begin = 0;
    uint32_t end = 0;
    int64_t weight_before = 0;
    int64_t weight = 0;
  };

  // Starts at the frame that contains `offset`. `recipe` must outlive the cursor.
  SyntheticCursor(const SyntheticRecipe& recipe, int rendition, Bytes offset);

  bool is_at_end() const { return frame_.index == recipe_.parameters.frame_count; }
  const Frame& frame() const { return frame_; }
  void Advance();

 private:
  // Consecutive frames that divide a number of payload bytes in proportion to their weights: a
  // group of pictures (GOP) of a generated title, or the whole of a trace copy.
  struct Segment {
    uint32_t begin = 0;
    uint32_t end = 0;
    int64_t payload_offset = 0;
    double bytes_per_weight = 0;
  };

  // A split leaves at most 3/4 of an interval in either part, and (4/3)^58 > kMaxFrameCount.
  static constexpr size_t kMaxSplitDepth = 64;

  Interval TakeGop(double bytes_per_weight, Bytes offset);
  void EnterSegment(Bytes offset);
  void LoadFrame(uint32_t frame_index, Bytes offset);
  int64_t SumWeightsBefore(uint32_t frame_index) const;
  Bytes GetFrameOffset(uint32_t frame_index) const;

  const SyntheticRecipe& recipe_;
  int64_t payload_size_;
  uint32_t trace_frame_count_ = 0;  // 0 for a generated title.
  uint32_t trace_rotation_ = 0;
  // The frames after segment_; the earliest interval is last.
  boost::container::static_vector<Interval, kMaxSplitDepth> remaining_intervals_;
  Segment segment_;
  Frame frame_;
};

}  // namespace wavelength
