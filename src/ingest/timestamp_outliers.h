#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/units.h"

namespace wavelength {

// Reordering and jitter move a packet by less than this from the end of its predecessor.
inline constexpr Duration kTimestampTolerance = 500ms;

struct PacketTiming {
  int stream_index = 0;
  std::optional<Duration> time;  // Absent if the packet has no timestamp.
  Duration duration{};
};

// A few consecutive packets of a track, after which it continues where they should have ended.
struct TimestampOutlier {
  int stream_index = 0;
  int64_t first_packet_index = 0;  // Both count within the track, and are included.
  int64_t last_packet_index = 0;
  Duration correction{};
};

// Corrects the outliers of `packets`, which are in the order of the file, and returns them.
std::vector<TimestampOutlier> CorrectOutliers(std::span<PacketTiming> packets);

}  // namespace wavelength
