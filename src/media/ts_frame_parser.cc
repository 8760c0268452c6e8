#include "media/ts_frame_parser.h"

#include <utility>

namespace wavelength {

std::optional<ParsedFrame> TsFrameParser::ParseNext(std::span<const std::byte>& input) {
  while (const std::byte* record = packet_assembler_.TakeRecord(input)) {
    const std::optional<TsPacket> packet = ParseTsPacket(std::span<const uint8_t, kTsPacketSize>(
        reinterpret_cast<const uint8_t*>(record), kTsPacketSize));
    std::optional<ParsedFrame> complete_frame;
    if (packet) {
      const bool starts_frame = has_video_ && packet->is_unit_start &&
                                (packet->pid == kPatPid || packet->pid == kVideoPid);
      if (starts_frame) complete_frame = TakeFrame();
      AddPacket(*packet);
    } else {
      frame_.is_corrupt = true;
    }
    frame_.size += Bytes(kTsPacketSize);
    if (complete_frame) return complete_frame;
  }
  return std::nullopt;
}

std::optional<ParsedFrame> TsFrameParser::Finish() {
  const size_t pending_size = std::exchange(packet_assembler_, {}).pending_size();
  frame_.size += Bytes(pending_size);
  if (frame_.size == 0_B) return std::nullopt;
  frame_.is_corrupt |= pending_size != 0 || !has_video_;
  return TakeFrame();
}

Bytes TsFrameParser::DiscardPartialHeader() {
  // Only a PAT states a rendition, and the low byte of the PID tells it from the other packets.
  constexpr size_t kPidLowByteIndex = 2;
  const std::span<const std::byte> pending = packet_assembler_.pending_bytes();
  if (pending.size() > kPidLowByteIndex && pending[kPidLowByteIndex] != std::byte{kPatPid}) {
    return 0_B;
  }
  return Bytes(std::exchange(packet_assembler_, {}).pending_size());
}

void TsFrameParser::AddPacket(const TsPacket& packet) {
  bool is_valid = CheckContinuity(packet);
  if (packet.is_unit_start && packet.pid == kPatPid) is_valid &= ParseRendition(packet);
  if (packet.is_unit_start && packet.pid == kVideoPid) is_valid &= ParseDecodeTime(packet);
  frame_.is_corrupt |= !is_valid;
}

bool TsFrameParser::CheckContinuity(const TsPacket& packet) {
  if (packet.pid >= counters_.size()) return false;
  const auto previous = std::exchange(counters_[packet.pid], packet.continuity_counter);
  return !previous || (*previous + 1) % kTsCounterModulus == packet.continuity_counter;
}

bool TsFrameParser::ParseRendition(const TsPacket& pat) {
  // The pointer field, table_id and section_length precede transport_stream_id.
  constexpr size_t kIdOffset = 4;
  if (pat.payload.size() < kIdOffset + 2) return false;
  const int transport_stream_id = pat.payload[kIdOffset] << 8 | pat.payload[kIdOffset + 1];
  if (transport_stream_id == 0) return false;
  rendition_ = transport_stream_id - 1;
  frame_.is_keyframe = true;
  return true;
}

bool TsFrameParser::ParseDecodeTime(const TsPacket& packet) {
  has_video_ = true;
  const std::optional<PesHeader> header = ParsePesHeader(packet.payload);
  if (!header) return false;
  last_dts_ = UnwrapTimestamp(header->dts, last_dts_);
  if (!first_dts_) first_dts_ = last_dts_;
  frame_.decode_time = first_frame_time_ + std::chrono::floor<Duration>(last_dts_ - *first_dts_);
  return true;
}

ParsedFrame TsFrameParser::TakeFrame() {
  frame_.rendition = rendition_.value_or(0);
  has_video_ = false;
  return std::exchange(frame_, {.index = frame_.index + 1, .decode_time = frame_.decode_time});
}

}  // namespace wavelength
