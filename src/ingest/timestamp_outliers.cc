#include "ingest/timestamp_outliers.h"

#include <algorithm>
#include <map>
#include <utility>

namespace wavelength {
namespace {

// A longer one is a part of its own, such as an advertisement.
constexpr Duration kMaxOutlierDuration = 2s;

// The step between two packets of a track.
struct Jump {
  int stream_index = 0;
  size_t packet_index = 0;  // Of the later one.
  Duration former_time{};   // Of the earlier one.
  Duration size{};          // From the end of the earlier one.
  bool goes_back = false;   // To before its start. Otherwise only its duration may be wrong.
};

struct TrackJumps {
  std::vector<std::pair<Jump, Jump>> excursions;  // Each is a jump and its return.
  std::vector<Jump> lasting_jumps;
};

void FindJumps(std::span<PacketTiming* const> packets, TrackJumps& jumps) {
  const PacketTiming* previous = nullptr;
  std::optional<Jump> opening;
  for (size_t index = 0; index < packets.size(); ++index) {
    const PacketTiming& packet = *packets[index];
    if (!packet.time) continue;
    const PacketTiming* const earlier = std::exchange(previous, &packet);
    if (!earlier) continue;
    const Duration step = *packet.time - *earlier->time;
    const Jump jump{packet.stream_index, index, *earlier->time, step - earlier->duration,
                    step < 0s};
    if (abs(jump.size) <= kTimestampTolerance) continue;
    if (opening && (opening->goes_back || jump.goes_back) &&
        abs(opening->size + jump.size) <= kTimestampTolerance / 2 &&
        jump.former_time - *packets[opening->packet_index]->time <= kMaxOutlierDuration) {
      jumps.excursions.emplace_back(*opening, jump);
      jumps.lasting_jumps.pop_back();
      opening.reset();
    } else {
      opening = jumps.lasting_jumps.emplace_back(jump);
    }
  }
}

}  // namespace

std::vector<TimestampOutlier> CorrectOutliers(std::span<PacketTiming> packets) {
  std::map<int, std::vector<PacketTiming*>> packets_by_stream;
  for (PacketTiming& packet : packets) packets_by_stream[packet.stream_index].push_back(&packet);
  TrackJumps jumps;
  for (const auto& [index, track] : packets_by_stream) FindJumps(track, jumps);

  std::vector<TimestampOutlier> outliers;
  for (const auto& excursion : jumps.excursions) {
    const Jump& opening = excursion.first;
    const Jump& closing = excursion.second;
    // If it is a part of its own in another track, it must be one in all.
    const auto is_same_jump = [&](const Jump& other) {
      return other.stream_index != opening.stream_index &&
             abs(other.former_time - opening.former_time) <= kMaxOutlierDuration &&
             abs(other.size - opening.size) <= kTimestampTolerance;
    };
    if (std::ranges::any_of(jumps.lasting_jumps, is_same_jump)) continue;
    // The mean of both steps, since the packets may state no durations.
    const Duration correction = (closing.size - opening.size) / 2;
    outliers.push_back({opening.stream_index, static_cast<int64_t>(opening.packet_index),
                        static_cast<int64_t>(closing.packet_index) - 1, correction});
    const std::span<PacketTiming* const> track = packets_by_stream[opening.stream_index];
    for (PacketTiming* moved : track.first(closing.packet_index).subspan(opening.packet_index)) {
      if (moved->time) *moved->time += correction;
    }
  }
  return outliers;
}

}  // namespace wavelength
