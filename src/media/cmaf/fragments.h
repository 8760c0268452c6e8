#pragma once

#include <span>
#include <string>

#include "media/cmaf/ts_demuxer.h"

// Repackages segments of MPEG-TS as CMAF (ISO/IEC 23000-19); see docs/media-formats.md.
namespace wavelength {

// One segment on the title's decode timeline.
struct SegmentInterval {
  uint32_t index = 0;
  Duration start_time{};
  Duration end_time{};
  bool is_last = false;
};

// Converts a segment as it arrives. It holds at most one incomplete frame between two calls of
// WriteChunk, and the segment's audio.
class VideoRepackager {
 public:
  // `time_offset` is CmafTracks::time_offset.
  VideoRepackager(const SegmentInterval& interval, TsTicks time_offset);

  // Avoids reallocations for the next `input_size` bytes.
  void ReserveInput(size_t input_size);
  void AppendInput(std::string_view input) { demuxer_.AppendInput(input); }
  // Appends a CMAF chunk with the complete frames, if there are any.
  void WriteChunk(bool is_input_complete, std::string& output);

  // The audio packets of the input, by track index.
  std::vector<ElementaryStream> TakeAudio() { return std::move(demuxer_.audio()); }

 private:
  const TsTicks end_time_;
  const TsTicks time_offset_;
  TsDemuxer demuxer_;
  uint32_t sequence_number_;
};

// The CMAF segment with the AAC frames that start within `interval`, or before the first segment or
// after the last. `sources` are one track's packets from that segment and the previous one, in
// order.
std::string FormatAudioSegment(std::span<const ElementaryStream* const> sources,
                               const SegmentInterval& interval, TsTicks time_offset);

// Rounds to the nearest sample.
int64_t ConvertToSamples(TsTicks time, int sample_rate);

}  // namespace wavelength
