#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "media/cmaf/fragments.h"

// Writes MPEG-TS and reads MP4 fragments, independently of the code under test.
namespace wavelength {

// From libx264: 1920 x 1080, interlaced, with a sample aspect ratio of 7:5.
inline const std::string kTestSps(
    "\x67\x64\x00\x28\xac\xd9\x40\x78\x04\x4f\xdf\xfe\x00\x0e\x00\x0a\x20\x00\x00\x03\x00\x20\x00"
    "\x00\x06\x43\xe2\xc5\xb2\xc0",
    30);
inline const std::string kTestPps = "\x68\xfb\xa3\xcb\x22\xc0";
inline constexpr TsTicks kTestAudioFrameDuration{1920};  // At 48 kHz.

inline std::string EncodeBigEndian(uint64_t value, int byte_count) {
  std::string bytes;
  while (byte_count-- > 0) bytes += static_cast<char>(value >> (8 * byte_count));
  return bytes;
}

inline std::string MakeTsPackets(uint16_t pid, TsTicks dts, TsTicks pts, std::string_view payload) {
  std::string data = EncodeBigEndian(0x1E0'0000'80C0, 8) + '\x0A';
  for (const TsTicks timestamp : {pts, dts}) {
    const uint64_t ticks = timestamp.count();
    data += EncodeBigEndian(ticks >> 29 & 0xE, 1) + EncodeBigEndian(ticks >> 14, 2) +
            EncodeBigEndian(ticks << 1, 2);
  }
  data += payload;
  std::string packets;
  constexpr size_t kPayloadSize = 182;
  for (size_t offset = 0; offset < data.size(); offset += kPayloadSize) {
    const std::string part = data.substr(offset, kPayloadSize);
    packets += "\x47" + EncodeBigEndian((offset == 0 ? 0x4000 : 0) | pid, 2) + '\x30';
    packets += EncodeBigEndian(kPayloadSize + 1 - part.size(), 1) +
               std::string(kPayloadSize + 1 - part.size(), '\0') + part;
  }
  return packets;
}

// A title of 25 frames a second with segments of 1 s, whose frames state their indexes.
struct TestTitle {
  static std::string MakeSlice(int frame_index) {
    return fmt::format("{}{}{}", frame_index % 25 == 0 ? '\x65' : '\x41', frame_index,
                       std::string(frame_index % 25 == 0 ? 9000 : 300, '\1'));
  }

  SegmentInterval GetInterval(uint32_t index) const {
    return {index, 1s * index, 1s * (index + 1), index + 1 == segment_count};
  }

  // An audio PES packet has five frames, and follows the video frame during which it starts.
  std::string MakeSegment(uint32_t index) const {
    std::string bytes;
    const std::string start_code("\0\0\1", 3);
    for (int frame = 25 * static_cast<int>(index); frame < 25 * (index + 1.0); ++frame) {
      const TsTicks time = frame * 40ms;
      std::string unit = '\0' + start_code + "\x09\xF0";
      if (frame % 25 == 0)
        unit += fmt::format("{0}{1}{2}{1}{3}", '\0', start_code, kTestSps, kTestPps);
      unit += start_code + MakeSlice(frame) + std::string(frame % 3, '\0');
      bytes += MakeTsPackets(kVideoPid, first_dts + time, first_dts + time + 80ms, unit);
      for (int first = 0; first < audio_frame_count; first += 5) {
        const TsTicks start = audio_start_time + first * kTestAudioFrameDuration;
        if ((start < time && frame > 0) ||
            (start >= time + 40ms && frame + 1 < 25.0 * segment_count)) {
          continue;
        }
        bytes += MakeTsPackets(kFirstAudioPid, first_dts + start, first_dts + start,
                               MakeAdtsFrames(first, std::min(first + 5, audio_frame_count)));
      }
    }
    return bytes;
  }

  std::string MakeAdtsFrames(int begin_index, int end_index) const {
    std::string bytes;
    for (int index = begin_index; index < end_index; ++index) {
      const std::string payload = std::to_string(index);
      bytes += "\xFF\xF1" + EncodeBigEndian(uint64_t{0x4C00'001F'FC} |
                                                uint64_t{channel_configuration} << 30 |
                                                (payload.size() + 7) << 13,
                                            5);
      bytes += payload;
    }
    return bytes;
  }

  uint32_t segment_count = 4;
  TsTicks first_dts = 1320ms;
  TsTicks audio_start_time = 59ms;  // On the decode timeline.
  int audio_frame_count = 190;
  uint8_t channel_configuration = 2;
};

struct TestSample {
  bool operator==(const TestSample&) const = default;

  int64_t decode_time = 0;
  int64_t duration = 0;
  int64_t composition_offset = 0;
  bool is_sync = true;
  std::string data;
};

// Requires the box layout of media/cmaf/fragments.cc.
inline std::vector<TestSample> ParseFragments(std::string_view bytes) {
  std::vector<TestSample> samples;
  while (!bytes.empty()) {
    const auto read_word = [&](size_t offset) {
      int64_t word = 0;
      for (size_t index = 0; index < 4; ++index)
        word = word << 8 | static_cast<uint8_t>(bytes.at(offset + index));
      return word;
    };
    const size_t tfdt = bytes.find("tfdt") + 8;
    const size_t trun = tfdt + 16;
    const bool is_video = (read_word(trun) & 0x100) != 0;
    int64_t time = read_word(tfdt) << 32 | read_word(tfdt + 4);
    size_t data_offset = read_word(trun + 8);
    for (int64_t index = 0; index < read_word(trun + 4); ++index) {
      const size_t entry = trun + 12 + index * (is_video ? 16 : 4);
      const size_t size = read_word(entry + (is_video ? 4 : 0));
      TestSample sample{time, is_video ? read_word(entry) : read_word(tfdt - 20),
                        is_video ? read_word(entry + 12) : 0,
                        !is_video || (read_word(entry + 8) & 0x10000) == 0,
                        std::string(bytes.substr(data_offset, size))};
      time += sample.duration;
      data_offset += size;
      samples.push_back(std::move(sample));
    }
    bytes.remove_prefix(read_word(0) + read_word(read_word(0)));
  }
  return samples;
}

}  // namespace wavelength
