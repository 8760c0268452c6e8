#include "ingest/ts_writer.h"

#include <boost/crc.hpp>

#include "media/audio_track.h"

namespace wavelength {
namespace {

constexpr size_t kTsBodySize = kTsPacketSize - kTsHeaderSize;
constexpr uint16_t kProgramNumber = 1;
constexpr uint16_t kPidReservedBits = 0xE000;
constexpr uint16_t kLengthReservedBits = 0xF000;
constexpr uint8_t kPatTableId = 0, kPmtTableId = 2;
constexpr uint8_t kH264StreamType = 0x1B, kAacStreamType = 0x0F;
constexpr uint8_t kVideoStreamId = 0xE0, kAudioStreamId = 0xC0;
constexpr uint8_t kRandomAccessFlag = 0x40, kPcrFlag = 0x10;
constexpr char kStuffingByte = '\xFF';
constexpr TsTicks kPcrLead = 300ms;  // From a frame's PCR to its DTS.
// Leaves a byte for each of 15 additional packets, and a start code for the first packet.
constexpr size_t kMinDivisiblePayloadSize = 21;

void AppendBigEndian(std::string& output, uint64_t value, int byte_count) {
  for (int index = byte_count - 1; index >= 0; --index) {
    output += static_cast<char>(value >> (8 * index));
  }
}

std::string BuildTable(uint8_t table_id, uint16_t id_extension, std::string_view body) {
  std::string section;
  AppendBigEndian(section, table_id, 1);
  AppendBigEndian(section, 0xB000 | (body.size() + 9), 2);
  AppendBigEndian(section, id_extension, 2);
  AppendBigEndian(section, 0xC10000, 3);  // Version 0, current, section 0 of 0.
  section += body;
  AppendBigEndian(
      section,
      boost::crc<32, 0x04C11DB7, 0xFFFFFFFF, 0, false, false>(section.data(), section.size()), 4);
  section.insert(0, 1, '\0');  // The pointer field.
  section.resize(kTsBodySize, kStuffingByte);
  return section;
}

std::string BuildPat(int rendition) {
  std::string body;
  AppendBigEndian(body, kProgramNumber, 2);
  AppendBigEndian(body, kPidReservedBits | kPmtPid, 2);
  return BuildTable(kPatTableId, rendition + 1, body);
}

// A registration descriptor, which other players ignore.
std::string BuildDelayDescriptor(TsTicks presentation_delay) {
  std::string descriptor = "\x05\x08WVL1";
  AppendBigEndian(descriptor, presentation_delay.count(), 4);
  return descriptor;
}

std::string BuildPmt(std::span<const std::string> audio_languages, TsTicks presentation_delay) {
  std::string body;
  const auto append_pid = [&body](uint16_t pid, std::string_view descriptors) {
    AppendBigEndian(body, kPidReservedBits | pid, 2);
    AppendBigEndian(body, kLengthReservedBits | descriptors.size(), 2);
    body += descriptors;
  };
  append_pid(kVideoPid, BuildDelayDescriptor(presentation_delay));  // Carries the PCR.
  AppendBigEndian(body, kH264StreamType, 1);
  append_pid(kVideoPid, "");
  uint16_t pid = kFirstAudioPid;
  for (const std::string& text : audio_languages) {
    const AudioTrackTag tag = AudioTrackTag::Parse(text);
    AppendBigEndian(body, kAacStreamType, 1);
    // An ISO 639 language descriptor.
    append_pid(pid++, fmt::format("\x0A\x04{}{}", tag.language.size() == 3 ? tag.language : "und",
                                  static_cast<char>(tag.role.mpeg_audio_type)));
  }
  return BuildTable(kPmtTableId, kProgramNumber, body);
}

void AppendTimestamp(std::string& output, uint8_t prefix, TsTicks timestamp) {
  const uint64_t ticks = timestamp.count();
  AppendBigEndian(output, prefix << 4 | (ticks >> 29 & 0x0E) | 1, 1);
  AppendBigEndian(output, ticks >> 14 | 1, 2);
  AppendBigEndian(output, ticks << 1 | 1, 2);
}

// Pads the payload to `min_payload_size` with zeros, which H.264 permits after a NAL unit.
std::string SerializePes(uint8_t stream_id, const PesPacket& packet, size_t min_payload_size = 0) {
  const bool has_dts = packet.dts != packet.pts;
  const size_t timestamps_size = has_dts ? 10 : 5;
  const size_t payload_size = std::max(packet.payload.size(), min_payload_size);
  const size_t length = 3 + timestamps_size + payload_size;
  std::string data;
  AppendBigEndian(data, 0x100 | stream_id, 4);
  AppendBigEndian(data, length > UINT16_MAX ? 0 : length, 2);
  AppendBigEndian(data, has_dts ? 0x80C0 : 0x8080, 2);
  AppendBigEndian(data, timestamps_size, 1);
  AppendTimestamp(data, has_dts ? 3 : 2, packet.pts);
  if (has_dts) AppendTimestamp(data, 1, packet.dts);
  data.append(packet.payload.begin(), packet.payload.end());
  data.append(payload_size - packet.payload.size(), '\0');
  return data;
}

size_t CountPackets(size_t size) { return (size + kTsBodySize - 1) / kTsBodySize; }

}  // namespace

TsWriter::TsWriter(int rendition, std::span<const std::string> audio_languages)
    : pat_(BuildPat(rendition)), audio_languages_(audio_languages.begin(), audio_languages.end()) {}

void TsWriter::WriteVideo(const PesPacket& packet, bool is_keyframe, bool is_last_in_gop) {
  if (pmt_.empty()) pmt_ = BuildPmt(audio_languages_, packet.pts - packet.dts);
  if (is_keyframe) {
    WritePackets(kPatPid, pat_, "", 1);
    WritePackets(kPmtPid, pmt_, "", 1);
  }
  std::string adaptation_field;
  AppendBigEndian(adaptation_field, kPcrFlag | (is_keyframe ? kRandomAccessFlag : 0), 1);
  const uint64_t pcr_base = (packet.dts - kPcrLead).count();
  AppendBigEndian(adaptation_field, pcr_base << 15 | 0x7E00, 6);

  const std::string data =
      SerializePes(kVideoStreamId, packet, is_last_in_gop ? kMinDivisiblePayloadSize : 0);
  size_t packet_count = CountPackets(1 + adaptation_field.size() + data.size());
  while (is_last_in_gop && (counters_[kVideoPid] + packet_count) % kTsCounterModulus != 0) {
    ++packet_count;
  }
  WritePackets(kVideoPid, data, std::move(adaptation_field), packet_count);
}

void TsWriter::WriteAudio(int track_index, const PesPacket& packet) {
  const std::string data = SerializePes(kAudioStreamId, packet);
  WritePackets(kFirstAudioPid + track_index, data, "", CountPackets(data.size()));
}

void TsWriter::WritePackets(uint16_t pid, std::string_view data, std::string adaptation_field,
                            size_t packet_count) {
  for (size_t index = 0; index < packet_count; ++index) {
    const size_t capacity =
        kTsBodySize - (adaptation_field.empty() ? 0 : 1 + adaptation_field.size());
    // Only a packet with payload advances the counter, so each later packet needs a byte.
    const size_t size = std::min(capacity, data.size() - (packet_count - 1 - index));
    const bool has_adaptation_field = size < kTsBodySize;
    AppendBigEndian(output_, kTsSyncByte, 1);
    AppendBigEndian(output_, (index == 0 ? 0x4000 : 0) | pid, 2);
    AppendBigEndian(output_,
                    (has_adaptation_field ? 0x30 : 0x10) | counters_[pid]++ % kTsCounterModulus, 1);
    if (has_adaptation_field) {
      if (adaptation_field.empty()) adaptation_field += '\0';  // No flags.
      adaptation_field.resize(kTsBodySize - size - 1, kStuffingByte);
      AppendBigEndian(output_, adaptation_field.size(), 1);
      output_ += std::exchange(adaptation_field, {});
    }
    output_ += data.substr(0, size);
    data.remove_prefix(size);
  }
}

}  // namespace wavelength
