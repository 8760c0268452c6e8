#pragma once

#include <array>
#include <string>
#include <vector>

#include "ingest/pes_reader.h"

namespace wavelength {

// Multiplexes one rendition into memory. Writers that get the same keyframe positions and audio
// have equal continuity counters at each keyframe, so their outputs can be spliced there.
class TsWriter {
 public:
  TsWriter(int rendition, std::span<const std::string> audio_languages);

  // `is_last_in_gop` must be set for the frame before each keyframe.
  void WriteVideo(const PesPacket& packet, bool is_keyframe, bool is_last_in_gop);
  void WriteAudio(int track_index, const PesPacket& packet);

  // Returns the bytes written since the previous call.
  std::string TakeOutput() { return std::exchange(output_, {}); }

 private:
  // `adaptation_field`, without its length byte, goes into the first of `packet_count` packets.
  void WritePackets(uint16_t pid, std::string_view data, std::string adaptation_field,
                    size_t packet_count);

  std::string pat_;
  std::vector<std::string> audio_languages_;
  std::string pmt_;  // Empty until the first frame.
  std::array<uint8_t, kFirstAudioPid + kMaxAudioTrackCount> counters_{};  // By PID.
  std::string output_;
};

}  // namespace wavelength
