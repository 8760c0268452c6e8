#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

// The headers of H.264 and AAC that MP4 needs.
namespace wavelength {

enum class NalType : uint8_t { kIdrSlice = 5, kSps = 7, kPps = 8, kAccessUnitDelimiter = 9 };

// `unit` must not be empty.
inline NalType GetNalType(std::string_view unit) { return static_cast<NalType>(unit[0] & 0x1F); }

// Appends the NAL units of an Annex B byte stream, without start codes and trailing zeros. None is
// empty.
void SplitNalUnits(std::string_view bytes, std::vector<std::string_view>& units);

struct PictureFormat {
  int width = 0;  // After cropping.
  int height = 0;
  int pixel_width = 1;  // The sample aspect ratio.
  int pixel_height = 1;
};

// Absent unless `sps` is a complete NAL unit with a 4:2:0 picture of up to 65,535 pixels a side.
std::optional<PictureFormat> ParseSps(std::string_view sps);

inline constexpr int kAacFrameSampleCount = 1024;

// The fields of an AudioSpecificConfig.
struct AacFormat {
  int GetSampleRate() const;
  // 0 if a program config element states the channels.
  int GetChannelCount() const { return channel_configuration == 7 ? 8 : channel_configuration; }
  bool operator==(const AacFormat&) const = default;

  uint8_t object_type = 0;
  uint8_t sample_rate_index = 0;
  uint8_t channel_configuration = 0;
};

struct AdtsFrame {
  AacFormat format;
  std::string_view payload;
};

// Removes the first frame from `bytes`. Absent unless that is complete and has one raw data block.
std::optional<AdtsFrame> TakeAdtsFrame(std::string_view& bytes);

}  // namespace wavelength
