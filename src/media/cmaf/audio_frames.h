#pragma once

#include <vector>

#include "media/cmaf/codec_headers.h"
#include "media/cmaf/ts_demuxer.h"

namespace wavelength {

struct TimedAudioFrame : AdtsFrame {
  TsTicks time{};
};

// The payloads point into `stream`. It omits the rest of a PES packet after an invalid frame.
inline std::vector<TimedAudioFrame> ListAudioFrames(const ElementaryStream& stream) {
  std::vector<TimedAudioFrame> frames;
  for (size_t index = 0; index < stream.packets.size(); ++index) {
    std::string_view payload = stream.GetPayload(index);
    int64_t sample_count = 0;
    while (const std::optional<AdtsFrame> frame = TakeAdtsFrame(payload)) {
      const TsTicks delay = TsTicks(1s) * sample_count / frame->format.GetSampleRate();
      frames.push_back({*frame, stream.packets[index].presentation_time + delay});
      sample_count += kAacFrameSampleCount;
    }
  }
  return frames;
}

}  // namespace wavelength
