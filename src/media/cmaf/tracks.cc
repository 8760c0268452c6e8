#include "media/cmaf/tracks.h"

#include <algorithm>

#include "media/cmaf/audio_frames.h"
#include "media/cmaf/box_writer.h"

namespace wavelength {
namespace {

constexpr uint32_t kFixedPointOne = 0x10000;
constexpr uint32_t kUndeterminedLanguage = 0x55C4;
constexpr size_t kMaxParameterSetCount = 31;

struct TrackHeader {
  uint32_t timescale = 0;
  const PictureFormat* picture = nullptr;  // Null for audio.
};

void WriteIdentityMatrix(BoxWriter& writer) {
  writer.WriteWords({kFixedPointOne, 0, 0, 0, kFixedPointOne, 0, 0, 0, 0x40000000});
}

void WriteMediaBox(BoxWriter& writer, const TrackHeader& track, const auto& write_sample_entry) {
  writer.WriteBox("mdia", [&] {
    writer.WriteWordBox("mdhd", {0, 0, 0, track.timescale, 0, kUndeterminedLanguage << 16});
    writer.WriteBox("hdlr", [&] {
      writer.WriteZeros(8);
      writer.WriteBytes(track.picture ? "vide" : "soun");
      writer.WriteZeros(13);  // Ends with an empty name.
    });
    writer.WriteBox("minf", [&] {
      track.picture ? writer.WriteWordBox("vmhd", {1, 0, 0}) : writer.WriteWordBox("smhd", {0, 0});
      writer.WriteBox("dinf", [&] {
        writer.WriteBox("dref", [&] {
          writer.WriteWords({0, 1});
          writer.WriteWordBox("url ", {1});  // The data is in this file.
        });
      });
      writer.WriteBox("stbl", [&] {
        writer.WriteBox("stsd", [&] {
          writer.WriteWords({0, 1});
          write_sample_entry(writer);
        });
        for (const char* type : {"stts", "stsc", "stco"}) writer.WriteWordBox(type, {0, 0});
        writer.WriteWordBox("stsz", {0, 0, 0});
      });
    });
  });
}

std::string FormatInitSegment(const TrackHeader& track, const auto& write_sample_entry) {
  std::string output;
  BoxWriter writer(output);
  writer.WriteBox("ftyp", [&] {
    writer.WriteBytes("iso6");
    writer.WriteZeros(4);
    writer.WriteBytes("iso6cmfcdash");
  });
  writer.WriteBox("moov", [&] {
    writer.WriteBox("mvhd", [&] {
      writer.WriteWords({0, 0, 0, track.timescale, 0, kFixedPointOne, 0x1000000, 0, 0});
      WriteIdentityMatrix(writer);
      writer.WriteWords({0, 0, 0, 0, 0, 0, kCmafTrackId + 1});
    });
    writer.WriteBox("trak", [&] {
      writer.WriteBox("tkhd", [&] {
        const uint32_t volume = track.picture ? 0 : 0x100;
        writer.WriteWords({/*flags=*/7, 0, 0, kCmafTrackId, 0, 0, 0, 0, 0, volume << 16});
        WriteIdentityMatrix(writer);
        const PictureFormat picture = track.picture ? *track.picture : PictureFormat();
        const uint64_t width = uint64_t{kFixedPointOne} * picture.width;
        writer.WriteWords({width * picture.pixel_width / picture.pixel_height,
                           uint64_t{kFixedPointOne} * picture.height});
      });
      WriteMediaBox(writer, track, write_sample_entry);
    });
    writer.WriteBox("mvex", [&] { writer.WriteWordBox("trex", {0, kCmafTrackId, 1, 0, 0, 0}); });
  });
  return output;
}

// `count_prefix` has the reserved bits before the count.
void WriteParameterSets(BoxWriter& writer, uint8_t count_prefix,
                        const std::vector<std::string>& units) {
  writer.WriteInteger(count_prefix | units.size(), 1);
  for (const std::string& unit : units) {
    writer.WriteInteger(unit.size(), 2);
    writer.WriteBytes(unit);
  }
}

// The profile, its constraints and the level.
std::string_view GetProfileBytes(std::string_view sps) { return sps.substr(1, 3); }

Status ParseFirstFrame(const ElementaryStream& video, CmafTracks& tracks) {
  std::vector<std::string_view> units;
  if (!video.packets.empty()) SplitNalUnits(video.GetPayload(0), units);
  for (const std::string_view unit : units) {
    if (GetNalType(unit) != NalType::kSps && GetNalType(unit) != NalType::kPps) continue;
    auto& saved = GetNalType(unit) == NalType::kSps ? tracks.sps_units : tracks.pps_units;
    if (saved.size() < kMaxParameterSetCount && std::ranges::count(saved, unit) == 0) {
      saved.emplace_back(unit);
    }
  }
  const auto picture = tracks.sps_units.empty() ? std::nullopt : ParseSps(tracks.sps_units[0]);
  if (!picture || tracks.pps_units.empty()) {
    return MakeInvalidArgument("its first frame does not start with a valid SPS and a PPS");
  }
  tracks.picture = *picture;
  return {};
}

Result<CmafTracks::Audio> ParseAudio(const ElementaryStream& head, const ElementaryStream& tail) {
  const std::vector<TimedAudioFrame> first_frames = ListAudioFrames(head);
  const std::vector<TimedAudioFrame> last_frames = ListAudioFrames(tail);
  if (first_frames.empty() || last_frames.empty()) {
    return MakeInvalidArgument("it has no AAC frame in the title's first or last {} s",
                               ToSeconds(CmafTracks::kExcerptDuration));
  }
  const AacFormat format = first_frames[0].format;
  if (format.GetChannelCount() == 0) {
    return MakeInvalidArgument("only a program config element states its channels");
  }
  int64_t byte_count = 0;
  for (const auto* frames : {&first_frames, &last_frames}) {
    for (const TimedAudioFrame& frame : *frames) {
      if (frame.format != format) return MakeInvalidArgument("it changes its channels or its rate");
      byte_count += std::ssize(frame.payload);
    }
  }
  const int64_t sample_count =
      (std::ssize(first_frames) + std::ssize(last_frames)) * kAacFrameSampleCount;
  return CmafTracks::Audio{format, Rate(8 * byte_count * format.GetSampleRate() / sample_count),
                           first_frames.front().time, last_frames.back().time};
}

}  // namespace

Result<CmafTracks> CmafTracks::Parse(const Excerpts& excerpts, size_t audio_track_count) {
  TsDemuxer head(0s);
  TsDemuxer tail(excerpts.tail_start_time);
  head.AppendInput(excerpts.head);
  tail.AppendInput(excerpts.tail);
  CmafTracks tracks;
  WL_RETURN_IF_ERROR(ParseFirstFrame(head.video(), tracks));
  head.audio().resize(audio_track_count);
  tail.audio().resize(audio_track_count);
  for (size_t index = 0; index < audio_track_count; ++index) {
    const Result<Audio> audio = ParseAudio(head.audio()[index], tail.audio()[index]);
    if (!audio) return audio.error().WithContext(fmt::format("audio track {}", index));
    tracks.audio.push_back(*audio);
    tracks.time_offset = std::max(tracks.time_offset, -audio->first_frame_time);
  }
  tracks.first_picture_time = head.video().packets[0].presentation_time + tracks.time_offset;
  return tracks;
}

std::string CmafTracks::FormatVideoCodec() const {
  std::string codec = "avc3.";
  for (const char byte : GetProfileBytes(sps_units[0])) {
    codec += fmt::format("{:02x}", static_cast<uint8_t>(byte));
  }
  return codec;
}

std::string CmafTracks::FormatAudioCodec(size_t audio_index) const {
  return fmt::format("mp4a.40.{}", audio[audio_index].format.object_type);
}

std::string CmafTracks::FormatVideoInitSegment() const {
  return FormatInitSegment({TsTicks::period::den, &picture}, [this](BoxWriter& writer) {
    writer.WriteBox("avc3", [&] {
      constexpr uint32_t kResolution = 72 * kFixedPointOne;
      writer.WriteWords({0, /*data_reference_index=*/1, 0, 0, 0, 0});
      writer.WriteInteger(picture.width, 2);
      writer.WriteInteger(picture.height, 2);
      writer.WriteWords({kResolution, kResolution, 0});
      writer.WriteInteger(1, 2);  // One frame in each sample.
      writer.WriteZeros(32);
      writer.WriteWords({0x18FFFF});  // 24 bits for each pixel.
      writer.WriteBox("avcC", [&] {
        writer.WriteInteger(1, 1);  // Its version.
        writer.WriteBytes(GetProfileBytes(sps_units[0]));
        writer.WriteInteger(0xFF, 1);  // A NAL unit's length has 4 bytes.
        WriteParameterSets(writer, 0xE0, sps_units);
        WriteParameterSets(writer, 0, pps_units);
        constexpr uint8_t kHighProfile = 100;
        // 4:2:0, 8 bits, and no SPS extension.
        if (static_cast<uint8_t>(sps_units[0][1]) >= kHighProfile) writer.WriteWords({0xFDF8F800});
      });
      writer.WriteBox("pasp", [&] {
        writer.WriteInteger(picture.pixel_width, 4);
        writer.WriteInteger(picture.pixel_height, 4);
      });
    });
  });
}

std::string CmafTracks::FormatAudioInitSegment(size_t audio_index) const {
  const AacFormat& format = audio[audio_index].format;
  const auto rate = static_cast<uint64_t>(audio[audio_index].mean_rate.count());
  const auto sample_rate = static_cast<uint32_t>(format.GetSampleRate());
  return FormatInitSegment({sample_rate}, [&](BoxWriter& writer) {
    writer.WriteBox("mp4a", [&] {
      writer.WriteWords({0, /*data_reference_index=*/1, 0, 0});
      writer.WriteInteger(format.GetChannelCount(), 2);
      writer.WriteInteger(16, 2);  // Bits in each sample.
      writer.WriteWords({0, sample_rate <= UINT16_MAX ? sample_rate << 16 : 0});
      // Each descriptor of ISO/IEC 14496-1 starts with its tag and its size.
      writer.WriteBox("esds", [&] {
        writer.WriteZeros(4);
        writer.WriteInteger(0x0319'000000, 5);       // ES_Descriptor.
        writer.WriteInteger(0x0411'4015'000000, 7);  // DecoderConfigDescriptor of MPEG-4 audio.
        writer.WriteWords({rate, rate});
        writer.WriteInteger(0x0502, 2);  // AudioSpecificConfig.
        writer.WriteInteger(format.object_type << 11 | format.sample_rate_index << 7 |
                                format.channel_configuration << 3,
                            2);
        writer.WriteInteger(0x0601'02, 3);  // SLConfigDescriptor.
      });
    });
  });
}

}  // namespace wavelength
