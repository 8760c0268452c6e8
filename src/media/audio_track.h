#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace wavelength {

// The purpose of an audio track. A title's audio_languages carry it as a private-use subtag.
struct AudioRole {
  std::string_view name;
  std::string_view tag_suffix;
  uint8_t mpeg_audio_type = 0;  // Of the ISO 639 language descriptor.
};

inline constexpr AudioRole kMainAudio{"main", "", 0};
inline constexpr AudioRole kAudioDescription{"description", "-x-ad", 3};
inline constexpr AudioRole kHearingImpairedAudio{"hearing_impaired", "-x-hi", 2};
inline constexpr AudioRole kCommentaryAudio{"commentary", "-x-comment", 0};

struct AudioTrackTag {
  static AudioTrackTag Parse(std::string_view tag) {
    for (const AudioRole& role : {kAudioDescription, kHearingImpairedAudio, kCommentaryAudio}) {
      if (!tag.ends_with(role.tag_suffix)) continue;
      return {std::string(tag.substr(0, tag.size() - role.tag_suffix.size())), role};
    }
    return {std::string(tag)};
  }

  std::string Format() const { return language + std::string(role.tag_suffix); }

  std::string language;
  AudioRole role = kMainAudio;
};

}  // namespace wavelength
