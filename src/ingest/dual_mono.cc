#include "ingest/dual_mono.h"

#include <set>

#include "ingest/packet_reader.h"

namespace wavelength {
namespace {

// A mode that lasts less is a damaged header, not a program.
constexpr Duration kMinModeDuration = 500ms;

// Bits past the end count as 0.
unsigned ReadBits(std::string_view data, size_t bit_offset, int bit_count) {
  unsigned value = 0;
  for (size_t bit = bit_offset; bit < bit_offset + bit_count; ++bit) {
    const auto byte = static_cast<uint8_t>(bit / 8 < data.size() ? data[bit / 8] : 0);
    value = value << 1 | (byte >> (7 - bit % 8) & 1);
  }
  return value;
}

// ISO/IEC 14496-3: two single channel elements instead of one channel pair element.
std::optional<bool> IsDualMonoAacFrame(std::string_view frame) {
  constexpr unsigned kSingleChannel = 0, kChannelPair = 1, kProgramConfig = 5;
  if (ReadBits(frame, 0, 12) == 0xFFF) {  // An ADTS header.
    const unsigned channel_configuration = ReadBits(frame, 23, 3);
    if (channel_configuration != 0 && channel_configuration != 2) return false;
    const size_t header_size = ReadBits(frame, 15, 1) == 1 ? 7 : 9;
    frame.remove_prefix(std::min(header_size, frame.size()));
  }
  const unsigned element = ReadBits(frame, 0, 3);
  if (element == kSingleChannel || element == kChannelPair) return element == kSingleChannel;
  if (element != kProgramConfig) return std::nullopt;
  // The counts of its front, side and back elements.
  return ReadBits(frame, 13, 4) + ReadBits(frame, 17, 4) + ReadBits(frame, 21, 4) == 2;
}

}  // namespace

std::optional<bool> IsDualMonoFrame(std::string_view codec, std::string_view frame) {
  if (codec == "aac") return IsDualMonoAacFrame(frame);
  if (codec == "ac3" || codec == "eac3") {  // ATSC A/52: acmod 0 is "1+1".
    if (ReadBits(frame, 0, 16) != 0x0B77) return std::nullopt;
    const bool is_enhanced = ReadBits(frame, 40, 5) > 10;
    return ReadBits(frame, is_enhanced ? 36 : 48, 3) == 0;
  }
  // ISO/IEC 11172-3: mode 2 is "dual_channel".
  if (ReadBits(frame, 0, 11) != 0x7FF) return std::nullopt;
  return ReadBits(frame, 24, 2) == 2;
}

Result<std::vector<TimeRange>> FindDualMonoRanges(const SourceMedia& source,
                                                  const SourceTrack& track,
                                                  const std::filesystem::path& scratch_directory) {
  static const std::set<std::string> kCodecs{"aac", "ac3", "eac3", "mp1", "mp2", "mp3"};
  std::vector<TimeRange> ranges;
  // HE-AAC derives stereo from one single channel element.
  if (track.channel_count != 2 || !kCodecs.contains(track.codec) || track.profile.starts_with("HE"))
    return ranges;
  bool is_dual_mono = false;
  const auto add_packet = [&](const SourcePacket& packet) {
    is_dual_mono = IsDualMonoFrame(track.codec, packet.data).value_or(is_dual_mono);
    if (!is_dual_mono) return;
    const Duration time = packet.time - source.file_start;
    if (ranges.empty() || time > ranges.back().end + kMinModeDuration) ranges.push_back({time});
    ranges.back().end = time + packet.duration;
  };
  WL_RETURN_IF_ERROR(ReadPackets(source.path, source.probe_size, track.stream_index,
                                 scratch_directory, add_packet));
  std::erase_if(ranges, [](TimeRange range) { return range.end - range.start < kMinModeDuration; });
  return ranges;
}

}  // namespace wavelength
