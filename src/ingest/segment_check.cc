#include "ingest/segment_check.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <fstream>
#include <map>

#include "ingest/last_frame_check.h"
#include "ingest/truncation_check.h"
#include "media/ts_packet.h"

namespace wavelength {
namespace {

// The PES packets of one PID in one segment.
struct StreamEnds {
  bool is_video = false;
  int first_counter = 0;
  int last_counter = 0;
  bool starts_with_header = false;
  int64_t missing_size = 0;  // Of the last PES packet, if it states its length.
  bool follows_complete_packet = false;
  bool ends_with_stuffing = false;
  std::optional<TsTicks> first_time;  // These are decode times.
  TsTicks last_time{};
  TsTicks min_interval = TsTicks::max();
  TsTicks max_interval{};
};
using SegmentEnds = std::map<int, StreamEnds>;  // By PID.

void AddPesHeader(std::span<const uint8_t> payload, const PesHeader& header, StreamEnds& stream) {
  constexpr int64_t kPrefixSize = 6;  // The start code, the stream ID and the length.
  stream.is_video = (payload[3] & 0xF0) == 0xE0;
  stream.follows_complete_packet = stream.first_time && stream.missing_size <= 0;
  stream.missing_size = kPrefixSize + boost::endian::load_big_u16(&payload[4]);
  if (!stream.first_time) {
    stream.first_time = stream.last_time = header.dts;
    return;
  }
  const TsTicks interval = UnwrapTimestamp(header.dts, stream.last_time) - stream.last_time;
  stream.last_time += interval;
  stream.min_interval = std::min(stream.min_interval, interval);
  stream.max_interval = std::max(stream.max_interval, interval);
}

SegmentEnds ScanSegment(const std::filesystem::path& path) {
  SegmentEnds streams;
  std::ifstream file(path, std::ios::binary);
  std::array<uint8_t, kTsPacketSize> bytes{};
  while (file.read(reinterpret_cast<char*>(bytes.data()), bytes.size())) {
    const std::optional<TsPacket> packet = ParseTsPacket(bytes);
    if (!packet || packet->payload.empty()) continue;
    const auto header = packet->is_unit_start ? ParsePesHeader(packet->payload) : std::nullopt;
    const auto [entry, is_new] = streams.try_emplace(packet->pid);
    StreamEnds& stream = entry->second;
    if (is_new) {
      stream.first_counter = packet->continuity_counter;
      stream.starts_with_header = header.has_value();
    }
    if (header) AddPesHeader(packet->payload, *header, stream);
    stream.last_counter = packet->continuity_counter;
    stream.missing_size -= std::ssize(packet->payload);
    stream.ends_with_stuffing = packet->payload.size() < kTsPacketSize - kTsHeaderSize;
  }
  std::erase_if(streams, [](const auto& entry) { return !entry.second.first_time; });
  return streams;
}

// What the end of one segment and the start of the next show.
struct Boundary {
  bool has_incomplete_packet = false;
  bool has_counter_jump = false;
  // Video of a constant frame rate lacks frames there.
  bool has_video_gap = false;
  // A complete picture fills its last packet exactly only once in 184 times.
  bool may_end_within_picture = false;
};

Boundary CompareSegments(const SegmentEnds& segment, const SegmentEnds& next_segment) {
  Boundary boundary;
  for (const auto& [pid, stream] : segment) {
    const auto entry = next_segment.find(pid);
    if (entry == next_segment.end()) continue;
    const StreamEnds& next = entry->second;
    // Some multiplexers state wrong lengths throughout.
    boundary.has_incomplete_packet |=
        stream.missing_size > 0 && stream.follows_complete_packet && next.starts_with_header;
    boundary.has_counter_jump |=
        next.first_counter != (stream.last_counter + 1) % kTsCounterModulus;
    if (!stream.is_video) continue;
    boundary.may_end_within_picture = !stream.ends_with_stuffing && next.starts_with_header;
    const TsTicks gap = UnwrapTimestamp(*next.first_time, stream.last_time) - stream.last_time;
    const TsTicks max_interval = std::max(stream.max_interval, next.max_interval);
    const TsTicks min_interval = std::min(stream.min_interval, next.min_interval);
    // Half of an interval separates the rounding of timestamps from a missing frame.
    const TsTicks rounded_interval = max_interval * 2 / 3;
    boundary.has_video_gap = min_interval <= max_interval && min_interval > rounded_interval &&
                             gap > max_interval * 3 / 2;
  }
  return boundary;
}

Error MakeTruncationError(const PlaylistSegment& segment, std::string_view evidence) {
  return MakeInvalidArgument("{} is truncated: {}", segment.path.string(), evidence);
}

}  // namespace

Status CheckTsSegments(const PlaylistTrack& track) {
  // The size of a file with byte ranges has been checked.
  if (std::ranges::any_of(track.segments,
                          [](const auto& segment) { return segment.size.has_value(); }))
    return {};
  std::vector<Boundary> boundaries;  // After each segment but the last.
  std::optional<SegmentEnds> previous;
  for (const PlaylistSegment& segment : track.segments) {
    if (const Status status = CheckFileEnd(segment.path, "mpegts"); !status)
      return status.error().WithContext(segment.path.string());
    SegmentEnds ends = ScanSegment(segment.path);
    if (previous) boundaries.push_back(CompareSegments(*previous, ends));
    previous = std::move(ends);
  }
  // Some packagers restart the continuity counters in each segment. Of those that do, one boundary
  // in 16 looks continuous, so a single one is no evidence.
  const int64_t jump_count = std::ranges::count_if(boundaries, &Boundary::has_counter_jump);
  const bool keeps_counters = std::ssize(boundaries) - jump_count > jump_count;
  for (size_t index = 0; index < boundaries.size(); ++index) {
    const Boundary& boundary = boundaries[index];
    const PlaylistSegment& segment = track.segments[index];
    if (track.segments[index + 1].follows_discontinuity) continue;
    if (boundary.has_incomplete_packet)
      return MakeTruncationError(segment, "it ends within a PES packet");
    if (boundary.has_video_gap && (boundary.has_counter_jump || boundary.may_end_within_picture))
      return MakeTruncationError(segment, "frames are missing before the next segment");
    if (keeps_counters && boundary.has_counter_jump && boundary.may_end_within_picture)
      return MakeTruncationError(segment, "packets are missing before the next segment");
  }
  WL_ASSIGN_OR_RETURN(const bool is_cut, EndsWithinFrame(track.segments.back().path));
  return is_cut ? MakeTruncationError(track.segments.back(), "it ends within a frame") : Status();
}

}  // namespace wavelength
