#include "media/cmaf/codec_headers.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <string>
#include <tuple>

namespace wavelength {
namespace {

constexpr std::array kAacSampleRates{96000, 88200, 64000, 48000, 44100, 32000, 24000,
                                     22050, 16000, 12000, 11025, 8000,  7350};
// The profiles whose SPS states its chroma format and bit depth.
constexpr std::array kHighProfiles{100, 110, 122, 244, 44, 83, 86, 118, 128, 138, 139, 134, 135};
// Table E-1 of H.264, by aspect_ratio_idc.
constexpr auto kSampleAspectRatios = std::to_array<std::pair<int, int>>({{1, 1},
                                                                         {1, 1},
                                                                         {12, 11},
                                                                         {10, 11},
                                                                         {16, 11},
                                                                         {40, 33},
                                                                         {24, 11},
                                                                         {20, 11},
                                                                         {32, 11},
                                                                         {80, 33},
                                                                         {18, 11},
                                                                         {15, 11},
                                                                         {64, 33},
                                                                         {160, 99},
                                                                         {4, 3},
                                                                         {3, 2},
                                                                         {2, 1}});
constexpr int kExtendedAspectRatio = 255;
constexpr int kMacroblockSize = 16;

// The offset that follows the first start code at or after `offset`.
size_t FindStartCodeEnd(std::string_view bytes, size_t offset) {
  for (offset += 2; (offset = bytes.find('\1', offset)) != std::string_view::npos; offset += 3) {
    if (bytes[offset - 1] == '\0' && bytes[offset - 2] == '\0') return offset + 1;
  }
  return offset;
}

// Reads a NAL unit without its emulation prevention bytes. Bits past the end are 1, which ends
// every loop.
class BitReader {
 public:
  explicit BitReader(std::string_view unit) {
    int zero_count = 0;
    for (const char byte : unit) {
      if (zero_count < 2 || byte != '\3') bytes_ += byte;
      zero_count = byte == '\0' ? zero_count + 1 : 0;
    }
  }

  int64_t ReadBits(int count) {
    int64_t value = 0;
    for (; count > 0; --count, ++position_) {
      const size_t index = position_ / 8;
      value = value << 1 | (index < bytes_.size() ? bytes_[index] >> (7 - position_ % 8) & 1 : 1);
    }
    return value;
  }

  bool ReadFlag() { return ReadBits(1) != 0; }

  int64_t ReadExpGolomb() {
    int zero_count = 0;
    while (zero_count < 32 && !ReadFlag()) ++zero_count;
    return (int64_t{1} << zero_count) - 1 + ReadBits(zero_count);
  }

  void SkipExpGolombs(int64_t count) {
    for (; count > 0 && !is_past_end(); --count) ReadExpGolomb();
  }

  bool is_past_end() const { return position_ > 8 * bytes_.size(); }

 private:
  std::string bytes_;
  size_t position_ = 0;
};

void SkipScalingLists(BitReader& reader) {
  for (int list_index = 0; list_index < 8; ++list_index) {
    if (!reader.ReadFlag()) continue;
    int64_t scale = 8;
    for (int index = 0; index < (list_index < 6 ? 16 : 64) && scale != 0; ++index) {
      const int64_t code = reader.ReadExpGolomb();
      scale = (scale + (code % 2 == 1 ? (code + 1) / 2 : -code / 2)) & 0xFF;
    }
  }
}

void SkipPictureOrderFields(BitReader& reader) {
  const int64_t type = reader.ReadExpGolomb();
  if (type == 0) reader.SkipExpGolombs(1);
  if (type != 1) return;
  reader.ReadFlag();
  reader.SkipExpGolombs(2);
  reader.SkipExpGolombs(reader.ReadExpGolomb());
}

std::pair<int, int> ReadSampleAspectRatio(BitReader& reader) {
  const bool has_vui = reader.ReadFlag();
  const int64_t index = has_vui && reader.ReadFlag() ? reader.ReadBits(8) : 0;
  if (index < std::ssize(kSampleAspectRatios)) return kSampleAspectRatios[index];
  if (index != kExtendedAspectRatio) return {1, 1};
  const std::pair<int, int> ratio{reader.ReadBits(16), reader.ReadBits(16)};
  return ratio.first > 0 && ratio.second > 0 ? ratio : std::pair(1, 1);
}

}  // namespace

void SplitNalUnits(std::string_view bytes, std::vector<std::string_view>& units) {
  size_t begin = FindStartCodeEnd(bytes, 0);
  while (begin != std::string_view::npos) {
    const size_t next_begin = FindStartCodeEnd(bytes, begin);
    size_t end = next_begin == std::string_view::npos ? bytes.size() : next_begin - 3;
    while (end > begin && bytes[end - 1] == '\0') --end;
    if (end > begin) units.push_back(bytes.substr(begin, end - begin));
    begin = next_begin;
  }
}

std::optional<PictureFormat> ParseSps(std::string_view sps) {
  BitReader reader(sps);
  reader.ReadBits(8);
  const int64_t profile = reader.ReadBits(8);
  reader.ReadBits(16);       // The constraints and the level.
  reader.SkipExpGolombs(1);  // Its ID.
  if (std::ranges::count(kHighProfiles, profile) > 0) {
    if (reader.ReadExpGolomb() != 1) return std::nullopt;  // chroma_format_idc.
    reader.SkipExpGolombs(2);                              // The bit depths.
    reader.ReadFlag();
    if (reader.ReadFlag()) SkipScalingLists(reader);
  }
  reader.SkipExpGolombs(1);  // log2_max_frame_num_minus4.
  SkipPictureOrderFields(reader);
  reader.SkipExpGolombs(1);  // max_num_ref_frames.
  reader.ReadFlag();
  int64_t width = (reader.ReadExpGolomb() + 1) * kMacroblockSize;
  int64_t height = (reader.ReadExpGolomb() + 1) * kMacroblockSize;
  const int field_count = reader.ReadFlag() ? 1 : 2;
  height *= field_count;
  reader.ReadBits(field_count);  // For fields mb_adaptive_frame_field_flag; then an inference flag.
  if (reader.ReadFlag()) {
    for (int side = 0; side < 2; ++side) width -= reader.ReadExpGolomb() * 2;
    for (int side = 0; side < 2; ++side) height -= reader.ReadExpGolomb() * 2 * field_count;
  }
  const auto [pixel_width, pixel_height] = ReadSampleAspectRatio(reader);
  if (reader.is_past_end() || std::min(width, height) <= 0 ||
      std::max(width, height) > UINT16_MAX) {
    return std::nullopt;
  }
  return PictureFormat{static_cast<int>(width), static_cast<int>(height), pixel_width,
                       pixel_height};
}

int AacFormat::GetSampleRate() const { return kAacSampleRates.at(sample_rate_index); }

std::optional<AdtsFrame> TakeAdtsFrame(std::string_view& bytes) {
  std::array<uint8_t, 7> header{};
  if (bytes.size() < header.size()) return std::nullopt;
  std::memcpy(header.data(), bytes.data(), header.size());
  const size_t header_size = header.size() + ((header[1] & 1) == 0 ? 2 : 0);  // With a CRC.
  const size_t size = (header[3] & 3) << 11 | header[4] << 3 | header[5] >> 5;
  const AacFormat format{static_cast<uint8_t>((header[2] >> 6) + 1),
                         static_cast<uint8_t>(header[2] >> 2 & 0xF),
                         static_cast<uint8_t>((header[2] & 1) << 2 | header[3] >> 6)};
  if (header[0] != 0xFF || (header[1] & 0xF6) != 0xF0 || (header[6] & 3) != 0 ||
      format.sample_rate_index >= kAacSampleRates.size() || size <= header_size ||
      size > bytes.size()) {
    return std::nullopt;
  }
  const AdtsFrame frame{format, bytes.substr(header_size, size - header_size)};
  bytes.remove_prefix(size);
  return frame;
}

}  // namespace wavelength
