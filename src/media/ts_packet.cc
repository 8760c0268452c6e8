#include "media/ts_packet.h"

namespace wavelength {
namespace {

constexpr size_t kFixedPesHeaderSize = 9;
constexpr size_t kTimestampSize = 5;

TsTicks ParseTimestamp(std::span<const uint8_t> bytes) {
  return TsTicks(int64_t{bytes[0] & 0x0E} << 29 | bytes[1] << 22 | (bytes[2] & 0xFE) << 14 |
                 bytes[3] << 7 | bytes[4] >> 1);
}

}  // namespace

std::optional<TsPacket> ParseTsPacket(std::span<const uint8_t, kTsPacketSize> bytes) {
  const bool has_transport_error = (bytes[1] & 0x80) != 0;
  const bool has_adaptation_field = (bytes[3] & 0x20) != 0;
  const bool has_payload = (bytes[3] & 0x10) != 0;
  const size_t payload_offset = kTsHeaderSize + (has_adaptation_field ? 1 + bytes[4] : 0);
  if (bytes[0] != kTsSyncByte || has_transport_error || payload_offset > kTsPacketSize) {
    return std::nullopt;
  }
  return TsPacket{.pid = static_cast<uint16_t>((bytes[1] & 0x1F) << 8 | bytes[2]),
                  .continuity_counter = static_cast<uint8_t>(bytes[3] & 0x0F),
                  .is_unit_start = (bytes[1] & 0x40) != 0,
                  .payload = bytes.subspan(has_payload ? payload_offset : kTsPacketSize)};
}

std::optional<PesHeader> ParsePesHeader(std::span<const uint8_t> bytes) {
  if (bytes.size() < kFixedPesHeaderSize || bytes[0] != 0 || bytes[1] != 0 || bytes[2] != 1) {
    return std::nullopt;
  }
  const bool has_pts = (bytes[7] & 0x80) != 0;
  const bool has_dts = (bytes[7] & 0x40) != 0;
  const size_t size = kFixedPesHeaderSize + bytes[8];
  const size_t dts_offset = kFixedPesHeaderSize + (has_dts ? kTimestampSize : 0);
  if (!has_pts || size > bytes.size() || dts_offset + kTimestampSize > size) return std::nullopt;
  return PesHeader{ParseTimestamp(bytes.subspan(kFixedPesHeaderSize)),
                   ParseTimestamp(bytes.subspan(dts_offset)), size};
}

TsTicks UnwrapTimestamp(TsTicks timestamp, TsTicks reference) {
  const TsTicks lowest = reference - kTsTimestampModulus / 2;
  return lowest + TsTicks((timestamp - lowest).count() & (kTsTimestampModulus.count() - 1));
}

}  // namespace wavelength
