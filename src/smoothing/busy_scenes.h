#pragma once

#include <vector>

#include "smoothing/keyframe_table.h"

namespace wavelength {

// Bytes that a send schedule may send as little as `guard_time` before their decode time.
struct BusyScene {
  Bytes begin_offset;
  Bytes end_offset;
  Duration guard_time{};

  bool operator==(const BusyScene&) const = default;
};

// A relay estimates the guard time as the time in which the schedule sends the next half buffer.
// That is too long where a busy scene precedes a quiet one or the title's end. Returns those scenes
// among the bytes after the first point of `schedule` and before `end_offset`, in ascending order.
// Every offset is that of the rendition plus `offset_shift`. Takes time linear in the keyframes.
std::vector<BusyScene> FindBusyScenes(const KeyframeTable& keyframes, Bytes offset_shift,
                                      PolylineView schedule, Bytes buffer_size, Bytes end_offset);

}  // namespace wavelength
