#include "ingest/timestamp_outliers.h"

#include <map>
#include <utility>

namespace wavelength {
namespace {

// A longer one is a part of its own, such as an advertisement.
constexpr Duration kMaxOutlierDuration = 2s;

// The step between two packets of a track.
struct Jump {
  size_t packet_index = 0;  // Of the later one.
  Duration size{};          // From the end of the earlier one.
  bool goes_back = false;   // To before its start. Otherwise only its duration may be wrong.
};

void CorrectTrack(std::span<PacketTiming* const> packets, std::vector<TimestampOutlier>& outliers) {
  const PacketTiming* previous = nullptr;
  std::optional<Jump> opening;
  for (size_t index = 0; index < packets.size(); ++index) {
    const PacketTiming& packet = *packets[index];
    if (!packet.time) continue;
    const PacketTiming* const earlier = std::exchange(previous, &packet);
    if (!earlier) continue;
    const Jump jump{index, *packet.time - *earlier->time - earlier->duration,
                    *packet.time < *earlier->time};
    if (abs(jump.size) <= kTimestampTolerance) continue;
    const bool is_return =
        opening && (opening->goes_back || jump.goes_back) &&
        abs(opening->size + jump.size) <= kTimestampTolerance / 2 &&
        *earlier->time - *packets[opening->packet_index]->time <= kMaxOutlierDuration;
    if (!is_return) {
      opening = jump;
      continue;
    }
    // The mean of both steps, since the packets may state no durations.
    const TimestampOutlier& outlier = outliers.emplace_back(
        TimestampOutlier{packet.stream_index, static_cast<int64_t>(opening->packet_index),
                         static_cast<int64_t>(index) - 1, (jump.size - opening->size) / 2});
    for (PacketTiming* moved : packets.first(index).subspan(opening->packet_index)) {
      if (moved->time) *moved->time += outlier.correction;
    }
    opening.reset();
  }
}

}  // namespace

std::vector<TimestampOutlier> CorrectOutliers(std::span<PacketTiming> packets) {
  std::map<int, std::vector<PacketTiming*>> packets_by_stream;
  for (PacketTiming& packet : packets) packets_by_stream[packet.stream_index].push_back(&packet);
  std::vector<TimestampOutlier> outliers;
  for (const auto& [index, track] : packets_by_stream) CorrectTrack(track, outliers);
  return outliers;
}

}  // namespace wavelength
