#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>

#include "base/units.h"

namespace wavelength {

// A frame whose last byte has arrived. The sizes of a playback's frames sum to its stream offsets.
struct ParsedFrame {
  uint32_t index = 0;  // In the title. MPEG-TS frames are counted; a gap there sets is_corrupt.
  int rendition = 0;
  Bytes size;
  Duration decode_time{};  // On the title's timeline.
  bool is_keyframe = false;
  bool is_corrupt = false;

  bool operator==(const ParsedFrame&) const = default;
};

// Splits the bytes of one playback, from stream offset 0, into frames. Input may be divided at any
// byte, so one parser continues across reconnections; a seek needs a new one. It keeps no pointer
// into its input and never allocates. Not thread-safe.
//
//   while (const auto frame = parser->ParseNext(input)) core.OnFrame(*frame);
class FrameParser {
 public:
  virtual ~FrameParser() = default;

  // Removes bytes from the front of `input` until a frame is complete. Returns nullopt once
  // `input` is empty. An MPEG-TS frame is complete when the next one's first packet has arrived.
  virtual std::optional<ParsedFrame> ParseNext(std::span<const std::byte>& input) = 0;

  // Call at the end of the stream. Returns the pending frame, if any; it is corrupt if truncated.
  virtual std::optional<ParsedFrame> Finish() = 0;

  // The rendition of the latest frame that has stated one, complete or not.
  virtual std::optional<int> GetCurrentRendition() const = 0;

  // The decode time of the incomplete frame, if the frame rate can vary and that has arrived.
  virtual std::optional<Duration> GetPendingDecodeTime() const { return std::nullopt; }

  // Discards the last bytes of the input if they begin a header that may state another rendition,
  // and returns their size. GetCurrentRendition() is then that of the last remaining byte.
  virtual Bytes DiscardPartialHeader() = 0;
};

// The fields of the same names in the reply that started the playback.
struct FrameParserOptions {
  bool is_synthetic = false;
  uint64_t title_version = 0;
  uint32_t frame_count = 0;
  Duration title_duration{};
  uint32_t first_frame_index = 0;
  Duration first_frame_time{};
};

// The synthetic parser verifies every byte; the MPEG-TS parser, sync bytes and continuity counters.
std::unique_ptr<FrameParser> MakeFrameParser(const FrameParserOptions& options);

}  // namespace wavelength
