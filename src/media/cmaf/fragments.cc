#include "media/cmaf/fragments.h"

#include <algorithm>
#include <cstdlib>

#include "media/cmaf/audio_frames.h"
#include "media/cmaf/box_writer.h"

namespace wavelength {
namespace {

constexpr uint32_t kVersion1 = 1 << 24;
// Of tfhd: the base of offsets is the moof; and defaults for the duration and the flags follow.
constexpr uint32_t kBaseIsMoofFlag = 0x20000, kSampleDefaultsFlags = 0x28;
// Of trun: it has a data offset; and each sample has a size, or all four fields.
constexpr uint32_t kDataOffsetFlag = 0x1, kSampleSizeFlag = 0x200, kAllSampleFieldsFlags = 0xF00;
constexpr uint32_t kSyncSampleFlags = 0x2000000, kDependentSampleFlags = 0x1010000;
constexpr size_t kBoxHeaderSize = 8;
constexpr int kNalLengthSize = 4;
// Sequence numbers rise across segments that have up to this many chunks.
constexpr uint32_t kSequenceNumbersPerSegment = 4096;

struct ChunkHeader {
  uint32_t sequence_number = 0;
  int64_t decode_time = 0;  // In the track's timescale.
  size_t sample_count = 0;
  bool is_audio = false;
};

// `write_entries` writes the entries of the trun, and `write_samples` the contents of the mdat.
void WriteChunkBoxes(BoxWriter& writer, const ChunkHeader& header, const auto& write_entries,
                     const auto& write_samples) {
  const size_t start_offset = writer.size();
  size_t data_offset_field = 0;
  writer.WriteBox("moof", [&] {
    writer.WriteWordBox("mfhd", {0, header.sequence_number});
    writer.WriteBox("traf", [&] {
      if (header.is_audio) {
        writer.WriteWordBox("tfhd", {kBaseIsMoofFlag | kSampleDefaultsFlags, kCmafTrackId,
                                     kAacFrameSampleCount, kSyncSampleFlags});
      } else {
        writer.WriteWordBox("tfhd", {kBaseIsMoofFlag, kCmafTrackId});
      }
      const auto decode_time = static_cast<uint64_t>(std::max<int64_t>(header.decode_time, 0));
      writer.WriteWordBox("tfdt", {kVersion1, decode_time >> 32, decode_time});
      writer.WriteBox("trun", [&] {
        const uint32_t fields = header.is_audio ? kSampleSizeFlag : kAllSampleFieldsFlags;
        writer.WriteWords({kVersion1 | kDataOffsetFlag | fields, header.sample_count, 0});
        data_offset_field = writer.size() - 4;
        write_entries();
      });
    });
  });
  writer.ReplaceWord(data_offset_field, writer.size() + kBoxHeaderSize - start_offset);
  writer.WriteBox("mdat", write_samples);
}

void WriteAudioChunk(BoxWriter& writer, const ChunkHeader& header,
                     std::span<const std::string_view> frames) {
  WriteChunkBoxes(
      writer, header,
      [&] {
        for (const std::string_view frame : frames) writer.WriteWords({frame.size()});
      },
      [&] {
        for (const std::string_view frame : frames) writer.WriteBytes(frame);
      });
}

}  // namespace

VideoRepackager::VideoRepackager(const SegmentInterval& interval, TsTicks time_offset)
    : end_time_(std::chrono::round<TsTicks>(interval.end_time)),
      time_offset_(time_offset),
      demuxer_(interval.start_time),
      sequence_number_(interval.index * kSequenceNumbersPerSegment) {}

void VideoRepackager::ReserveInput(size_t input_size) {
  std::string& payloads = demuxer_.video().payloads;
  payloads.reserve(payloads.size() + input_size);
}

void VideoRepackager::WriteChunk(bool is_input_complete, std::string& output) {
  ElementaryStream& video = demuxer_.video();
  const auto& frames = video.packets;
  const size_t frame_count = frames.size() - (is_input_complete || frames.empty() ? 0 : 1);
  if (frame_count == 0) return;
  constexpr size_t kMaxFrameOverhead = 32, kMaxChunkOverhead = 128;
  output.reserve(output.size() + video.payloads.size() + frame_count * kMaxFrameOverhead +
                 kMaxChunkOverhead);
  BoxWriter writer(output);
  std::vector<std::string_view> units;
  units.reserve(2 * frame_count);
  const auto is_delimiter = [](std::string_view unit) {
    return GetNalType(unit) == NalType::kAccessUnitDelimiter;
  };
  const auto write_entries = [&] {
    for (size_t index = 0; index < frame_count; ++index) {
      const size_t first_unit_index = units.size();
      SplitNalUnits(video.GetPayload(index), units);
      size_t size = 0;
      bool is_idr = false;
      for (const std::string_view unit : std::span(units).subspan(first_unit_index)) {
        if (!is_delimiter(unit)) size += kNalLengthSize + unit.size();
        is_idr |= GetNalType(unit) == NalType::kIdrSlice;
      }
      const TsTicks time = frames[index].decode_time;
      const TsTicks end_time =
          index + 1 < frames.size() ? frames[index + 1].decode_time : end_time_;
      writer.WriteWords({static_cast<uint64_t>(std::max(end_time - time, TsTicks(1)).count()), size,
                         is_idr ? kSyncSampleFlags : kDependentSampleFlags,
                         static_cast<uint64_t>((frames[index].presentation_time - time).count())});
    }
  };
  const auto write_samples = [&] {
    for (const std::string_view unit : units) {
      if (is_delimiter(unit)) continue;
      writer.WriteInteger(unit.size(), kNalLengthSize);
      writer.WriteBytes(unit);
    }
  };
  WriteChunkBoxes(writer,
                  {++sequence_number_, (frames[0].decode_time + time_offset_).count(), frame_count},
                  write_entries, write_samples);
  video.ErasePrefix(frame_count);
}

std::string FormatAudioSegment(std::span<const ElementaryStream* const> sources,
                               const SegmentInterval& interval, TsTicks time_offset) {
  using std::chrono::round;
  const auto start_time =
      interval.index == 0 ? TsTicks::min() : round<TsTicks>(interval.start_time);
  const auto end_time = interval.is_last ? TsTicks::max() : round<TsTicks>(interval.end_time);
  std::string output;
  BoxWriter writer(output);
  ChunkHeader header{.sequence_number = interval.index * kSequenceNumbersPerSegment,
                     .is_audio = true};
  std::vector<std::string_view> frames;
  const auto write_chunk = [&] {
    ++header.sequence_number;
    header.sample_count = frames.size();
    if (!frames.empty()) WriteAudioChunk(writer, header, frames);
    frames.clear();
  };
  for (const ElementaryStream* source : sources) {
    for (const TimedAudioFrame& frame : ListAudioFrames(*source)) {
      if (frame.time < start_time || frame.time >= end_time) continue;
      const int64_t sample =
          ConvertToSamples(frame.time + time_offset, frame.format.GetSampleRate());
      // The frames of a chunk are contiguous, so a gap or an overlap starts another.
      const int64_t expected_sample =
          header.decode_time + std::ssize(frames) * kAacFrameSampleCount;
      if (std::abs(sample - expected_sample) > kAacFrameSampleCount / 2) write_chunk();
      if (frames.empty()) header.decode_time = sample;
      frames.push_back(frame.payload);
    }
  }
  write_chunk();
  return output;
}

int64_t ConvertToSamples(TsTicks time, int sample_rate) {
  return (time * sample_rate + 500ms) / 1s;
}

}  // namespace wavelength
