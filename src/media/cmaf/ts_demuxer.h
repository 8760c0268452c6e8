#pragma once

#include <span>
#include <string>
#include <vector>

#include "media/record_assembler.h"
#include "media/ts_packet.h"

namespace wavelength {

// The payloads of consecutive PES packets of one PID. Times count from the title's first DTS.
struct ElementaryStream {
  struct Packet {
    TsTicks decode_time{};
    TsTicks presentation_time{};
    size_t offset = 0;  // In `payloads`.
  };

  std::string_view GetPayload(size_t index) const;
  void ErasePrefix(size_t packet_count);

  std::vector<Packet> packets;
  std::string payloads;
};

// Separates the tracks of a part of a published rendition that starts with a keyframe. The last
// packet of each track may be incomplete until the input ends. It skips invalid packets.
class TsDemuxer {
 public:
  // `start_time` is the decode time of that keyframe.
  explicit TsDemuxer(Duration start_time) : start_time_(std::chrono::round<TsTicks>(start_time)) {}

  // The input may be divided at any byte.
  void AppendInput(std::string_view input);

  ElementaryStream& video() { return video_; }
  // By track index, up to the last track that has occurred.
  std::vector<ElementaryStream>& audio() { return audio_; }

 private:
  void AddPacket(const TsPacket& packet);

  const TsTicks start_time_;
  RecordAssembler<kTsPacketSize> assembler_;
  std::optional<TsTicks> first_dts_;
  ElementaryStream video_;
  std::vector<ElementaryStream> audio_;
};

// Selects the packets of a part of a rendition from which a TsDemuxer yields some of its audio, and
// the start of its first frame.
struct TsExcerptFilter {
  // `input` has whole packets.
  void AppendExcerpt(std::string_view input, std::string& output);

  std::optional<int> audio_index;  // Absent: every track.
  int video_packet_count = 1;      // That remain to be selected.
};

}  // namespace wavelength
