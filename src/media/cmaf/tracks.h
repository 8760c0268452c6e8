#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "media/cmaf/codec_headers.h"
#include "media/ts_packet.h"

namespace wavelength {

// What manifests and initialization segments state about the tracks of a title.
struct CmafTracks {
  struct Audio {
    AacFormat format;
    Rate mean_rate;
  };

  // The excerpt that Parse needs has the audio of at least this time from the title's start, and
  // this many video packets. A track of a ladder starts at most 2 s after the video.
  static constexpr Duration kExcerptDuration = 3s;
  static constexpr int kExcerptVideoPacketCount = 64;

  // From a TsExcerptFilter's excerpt of the top rendition. Fails with the reason if CMAF cannot
  // carry the title.
  static Result<CmafTracks> Parse(std::string_view excerpt, size_t audio_track_count);

  // As in RFC 6381.
  std::string FormatVideoCodec() const;
  std::string FormatAudioCodec(size_t audio_index) const;

  std::string FormatVideoInitSegment() const;
  std::string FormatAudioInitSegment(size_t audio_index) const;

  std::vector<std::string> sps_units;
  std::vector<std::string> pps_units;
  PictureFormat picture;
  std::vector<Audio> audio;
  // A sample's time in CMAF less its time on the title's decode timeline. It is the least that
  // gives no audio a negative time.
  TsTicks time_offset{};
  TsTicks first_picture_time{};  // In CMAF. Positions and subtitle times count from it.
};

}  // namespace wavelength
