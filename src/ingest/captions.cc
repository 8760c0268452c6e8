#include "ingest/captions.h"

#include <boost/algorithm/string.hpp>

#include "base/number_text.h"
#include "base/quoted_text.h"
#include "ingest/cea608_decoder.h"
#include "ingest/ffmpeg_process.h"
#include "ingest/packet_reader.h"

namespace wavelength {
namespace {

using namespace std::string_view_literals;

constexpr size_t kTripletSize = 3;
constexpr Duration kPairInterval = 33'367us;  // Each field has one pair in each NTSC frame.

// CEA-708's cc_data: a byte with the validity and the type, and a pair. Types 0 and 1 are the
// fields of CEA-608. `interval` is the time between the pairs.
void AddTriplets(Cea608Decoder& decoder, Duration time, Duration interval, std::string_view data) {
  for (; data.size() >= kTripletSize; data.remove_prefix(kTripletSize), time += interval) {
    if ((data[0] & 6) == 4) decoder.AddPair(time, data[0] & 1, data[1], data[2]);
  }
}

// The triplets after the byte at `count_offset`, whose low bits count them, and `skipped_size`
// more.
std::string_view GetTriplets(std::string_view data, size_t count_offset, size_t skipped_size) {
  if (count_offset + skipped_size >= data.size()) return {};
  return data.substr(count_offset + 1 + skipped_size, kTripletSize * (data[count_offset] & 0x1F));
}

// Of the caption distribution packet (SMPTE ST 334-2) in one frame's ancillary data.
std::string_view FindAncillaryTriplets(std::string_view data) {
  constexpr size_t kHeaderSize = 7, kTimecodeSectionSize = 5;
  constexpr char kTimecodeSection = 0x71, kCaptionSection = 0x72;
  for (size_t offset = data.find("\x96\x69"); offset != data.npos;
       offset = data.find("\x96\x69", offset + 1)) {
    // Its identifier follows the DID, the SDID and the size of an ancillary packet.
    if (offset < 3 || data.substr(offset - 3, 2) != "\x61\x01") continue;
    std::string_view sections = data.substr(std::min(offset + kHeaderSize, data.size()));
    if (sections.starts_with(kTimecodeSection))
      sections.remove_prefix(std::min(kTimecodeSectionSize, sections.size()));
    if (sections.starts_with(kCaptionSection)) return GetTriplets(sections, 1, 0);
  }
  return {};
}

}  // namespace

Result<std::vector<SubtitleTrack>> ParseScc(std::string_view contents) {
  WL_ASSIGN_OR_RETURN(const std::vector<std::string> lines, SplitSubtitleLines(contents));
  Cea608Decoder decoder;
  TimecodeRate rate{.speed = kNtscSpeed};
  for (size_t index = 0; index < lines.size(); ++index) {
    if (lines[index].empty() || boost::istarts_with(lines[index], "Scenarist_SCC")) continue;
    const auto make_error = [&](std::string_view word, std::string_view expectation) {
      return MakeInvalidArgument("line {}: {} is not {}", index + 1, QuoteText(word), expectation);
    };
    std::vector<std::string> words;
    boost::split(words, lines[index], boost::is_space(), boost::token_compress_on);
    const std::optional<Timecode> timecode = Timecode::Parse(words[0]);
    if (!timecode) return make_error(words[0], "a timecode such as \"01:00:02;15\"");
    rate.drops_frames = timecode->is_marked_drop_frame;
    Duration time = timecode->ToDuration(rate);
    for (const std::string& word : std::span(words).subspan(1)) {
      const std::optional<uint16_t> pair = ParseNumber<uint16_t>(word, 16);
      if (!pair || word.size() != 4) return make_error(word, "four hexadecimal digits");
      decoder.AddPair(time, 0, *pair >> 8, *pair & 0xFF);
      time += kPairInterval;
    }
  }
  std::vector<SubtitleTrack> tracks = decoder.FinishTracks();
  for (SubtitleTrack& track : tracks) track.timecode_rate = rate;
  return tracks;
}

Result<std::vector<SubtitleTrack>> ExtractVideoCaptions(
    const SourceMedia& source, const std::filesystem::path& scratch_directory) {
  // A tiny encode gives every codec's captions one syntax, in the order of presentation.
  const std::filesystem::path caption_file = scratch_directory / "captions.nut";
  WL_RETURN_IF_ERROR(
      FfmpegCommand("ffmpeg")
          .AddInput(source.path, source.probe_size)
          .SetTimeOrigin(source.file_start)
          .AddArguments({"-nostdin", "-map", fmt::format("0:{}", source.video.stream_index)})
          .AddArguments({"-s", "16x16", "-sws_flags", "neighbor", "-pix_fmt", "yuv420p"})
          .AddArguments({"-fps_mode", "passthrough", "-enc_time_base", "1:90000"})
          .AddArguments({"-c:v", "libx264", "-preset", "ultrafast", "-a53cc", "1"})
          .AddOutput(caption_file)
          .Run());
  Cea608Decoder decoder;
  const auto add_packet = [&](const SourcePacket& packet) {
    constexpr auto kUserDataPrefix = "\xB5\x00\x31GA94\x03"sv;
    const size_t offset = packet.data.find(kUserDataPrefix);
    if (offset == std::string_view::npos) return;
    AddTriplets(decoder, packet.time, 0s,
                GetTriplets(packet.data, offset + kUserDataPrefix.size(), 1));
  };
  WL_RETURN_IF_ERROR(ReadPackets(caption_file, std::nullopt, 0, scratch_directory, add_packet));
  return decoder.FinishTracks();
}

Result<std::vector<SubtitleTrack>> ExtractTrackCaptions(
    const SourceMedia& source, const SourceTrack& track,
    const std::filesystem::path& scratch_directory) {
  Cea608Decoder decoder;
  bool has_teletext = false;
  const auto add_packet = [&](const SourcePacket& packet) {
    const Duration time = packet.time - source.file_start;
    if (track.codec != kAncillaryDataCodec)
      return AddTriplets(decoder, time, kPairInterval, packet.data);
    AddTriplets(decoder, time, 0s, FindAncillaryTriplets(packet.data));
    // The DID and the SDID of OP-47 precede a size and its identifier.
    const size_t offset = packet.data.find("\x51\x15");
    has_teletext |= offset != std::string_view::npos && offset >= 3 &&
                    packet.data.substr(offset - 3, 2) == "\x43\x02";
  };
  WL_RETURN_IF_ERROR(ReadPackets(source.path, source.probe_size, track.stream_index,
                                 scratch_directory, add_packet));
  std::vector<SubtitleTrack> tracks = decoder.FinishTracks();
  if (tracks.empty() && has_teletext) return MakeInvalidArgument("it is OP-47 teletext");
  return tracks;
}

}  // namespace wavelength
