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
    // On the title's decode timeline.
    TsTicks first_frame_time{};
    TsTicks last_frame_time{};
  };

  // A TsExcerptFilter's excerpts of a title, each with at least kExcerptDuration of all its audio.
  struct Excerpts {
    std::string_view head;  // Of the top rendition, with kHeadVideoPacketCount video packets.
    std::string_view tail;
    Duration tail_start_time{};
  };

  // An audio track of a ladder starts and ends within 2 s of the video.
  static constexpr Duration kExcerptDuration = 3s;
  static constexpr int kHeadVideoPacketCount = 64;

  // Fails with the reason if CMAF cannot carry the title.
  static Result<CmafTracks> Parse(const Excerpts& excerpts, size_t audio_track_count);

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
