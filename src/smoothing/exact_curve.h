#pragma once

#include <optional>

#include "smoothing/frame_index.h"

// The trade-off between rate and buffer size, frame by frame and with no guard time. It takes
// a few passes over an index that passes ValidateFrameIndex.
namespace wavelength {

// max over frames i < j of (bytes in i..j - buffer_size) / (t_j - t_i), rounded up, and at least 0.
// Empty if a frame is larger than `buffer_size`.
std::optional<Rate> ComputeMinRate(const FrameIndex& index, Bytes buffer_size);

}  // namespace wavelength
