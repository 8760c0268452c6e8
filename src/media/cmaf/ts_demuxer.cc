#include "media/cmaf/ts_demuxer.h"

namespace wavelength {
namespace {

std::optional<TsPacket> ParsePacketAt(const void* data) {
  return ParseTsPacket(
      std::span<const uint8_t, kTsPacketSize>(static_cast<const uint8_t*>(data), kTsPacketSize));
}

bool IsAudioPid(uint16_t pid) {
  return pid >= kFirstAudioPid && pid < kFirstAudioPid + kMaxAudioTrackCount;
}

}  // namespace

std::string_view ElementaryStream::GetPayload(size_t index) const {
  const size_t end = index + 1 < packets.size() ? packets[index + 1].offset : payloads.size();
  return std::string_view(payloads).substr(packets[index].offset, end - packets[index].offset);
}

// A new string, so that a stream between two writes holds only its incomplete frame.
void ElementaryStream::ErasePrefix(size_t packet_count) {
  const size_t size =
      packet_count < packets.size() ? packets[packet_count].offset : payloads.size();
  payloads.substr(size).swap(payloads);
  packets.erase(packets.begin(), packets.begin() + static_cast<ptrdiff_t>(packet_count));
  for (Packet& packet : packets) packet.offset -= size;
}

void TsDemuxer::AppendInput(std::string_view input) {
  std::span bytes = std::as_bytes(std::span(input));
  while (const std::byte* record = assembler_.TakeRecord(bytes)) {
    if (const std::optional<TsPacket> packet = ParsePacketAt(record)) AddPacket(*packet);
  }
}

void TsDemuxer::AddPacket(const TsPacket& packet) {
  ElementaryStream* stream = &video_;
  if (packet.pid != kVideoPid) {
    if (!IsAudioPid(packet.pid) || !first_dts_) return;
    const size_t index = packet.pid - kFirstAudioPid;
    if (index >= audio_.size()) audio_.resize(index + 1);
    stream = &audio_[index];
  }
  std::span<const uint8_t> payload = packet.payload;
  if (packet.is_unit_start) {
    const std::optional<PesHeader> header = ParsePesHeader(payload);
    if (!header) return;
    if (!first_dts_) first_dts_ = header->dts;
    const auto convert_timestamp = [this](TsTicks timestamp) {
      return start_time_ + UnwrapTimestamp(timestamp, *first_dts_) - *first_dts_;
    };
    stream->packets.push_back(
        {convert_timestamp(header->dts), convert_timestamp(header->pts), stream->payloads.size()});
    payload = payload.subspan(header->size);
  }
  if (stream->packets.empty()) return;
  stream->payloads.append(reinterpret_cast<const char*>(payload.data()), payload.size());
}

void TsExcerptFilter::AppendExcerpt(std::string_view input, std::string& output) {
  for (; input.size() >= kTsPacketSize; input.remove_prefix(kTsPacketSize)) {
    const std::optional<TsPacket> packet = ParsePacketAt(input.data());
    if (!packet) continue;
    bool is_selected =
        IsAudioPid(packet->pid) && (!audio_index || packet->pid == kFirstAudioPid + *audio_index);
    if (packet->pid == kVideoPid && video_packet_count > 0) {
      --video_packet_count;
      is_selected = true;
    }
    if (is_selected) output += input.substr(0, kTsPacketSize);
  }
}

}  // namespace wavelength
