#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "base/units.h"

// The parts of MPEG-TS (ISO/IEC 13818-1) that delimit and time frames.
namespace wavelength {

inline constexpr size_t kTsPacketSize = 188;
inline constexpr size_t kTsHeaderSize = 4;
inline constexpr uint8_t kTsSyncByte = 0x47;
inline constexpr int kTsCounterModulus = 16;

// The PIDs of every published rendition.
inline constexpr uint16_t kPatPid = 0;
inline constexpr uint16_t kPmtPid = 0x20;
inline constexpr uint16_t kVideoPid = 0x21;
inline constexpr uint16_t kFirstAudioPid = 0x22;
inline constexpr int kMaxAudioTrackCount = 12;

// The unit of PTS and DTS.
using TsTicks = std::chrono::duration<int64_t, std::ratio<1, 90'000>>;
inline constexpr TsTicks kTsTimestampModulus{int64_t{1} << 33};

struct TsPacket {
  uint16_t pid = 0;
  uint8_t continuity_counter = 0;
  bool is_unit_start = false;
  std::span<const uint8_t> payload;  // Points into the parsed bytes.
};

// Returns nullopt for a wrong sync byte, a transport error or an oversized adaptation field.
std::optional<TsPacket> ParseTsPacket(std::span<const uint8_t, kTsPacketSize> bytes);

struct PesHeader {
  TsTicks pts{};
  TsTicks dts{};  // Equals pts if the header has no DTS.
  size_t size = 0;
};

// Returns nullopt unless `bytes` starts with a complete PES header that has a PTS.
std::optional<PesHeader> ParsePesHeader(std::span<const uint8_t> bytes);

// Returns the value nearest to `reference` that equals `timestamp` modulo 2^33.
TsTicks UnwrapTimestamp(TsTicks timestamp, TsTicks reference);

}  // namespace wavelength
