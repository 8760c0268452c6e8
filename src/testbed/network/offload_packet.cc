#include "testbed/network/offload_packet.h"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <cstring>

namespace wavelength {
namespace {

template <typename T>
T ReadStruct(std::span<const uint8_t> packet, size_t offset) {
  T value;
  std::memcpy(&value, &packet[offset], sizeof(value));
  return value;
}

struct PacketHeaders {
  explicit PacketHeaders(std::span<const uint8_t> packet)
      : offload(ReadStruct<OffloadHeader>(packet, 0)),
        ip(ReadStruct<iphdr>(packet, sizeof(offload))),
        tcp_offset(sizeof(offload) + ip.ihl * 4),
        tcp(ReadStruct<tcphdr>(packet, tcp_offset)),
        payload_offset(tcp_offset + tcp.doff * 4) {}

  OffloadHeader offload;
  iphdr ip;
  size_t tcp_offset;
  tcphdr tcp;
  size_t payload_offset;
};

// Replaces one 16-bit word of a one's complement sum (RFC 1624).
uint16_t ReplaceWord(uint16_t sum, uint16_t old_word, uint16_t new_word) {
  uint32_t total = sum + (old_word ^ 0xffffU) + new_word;
  while (total > 0xffff) total = (total & 0xffff) + (total >> 16);
  return total;
}

}  // namespace

size_t CountSegments(std::span<const uint8_t> packet) {
  if (ReadStruct<OffloadHeader>(packet, 0).segmentation_type == 0) return 1;
  const PacketHeaders headers(packet);
  const size_t segment_size = headers.offload.segment_size;
  return (packet.size() - headers.payload_offset + segment_size - 1) / segment_size;
}

std::optional<ConnectionKey> FindConnectionKey(std::span<const uint8_t> packet) {
  if (ReadStruct<iphdr>(packet, sizeof(OffloadHeader)).protocol != IPPROTO_TCP) return std::nullopt;
  const PacketHeaders headers(packet);
  const uint32_t addresses = ntohl(headers.ip.saddr) << 16 | (ntohl(headers.ip.daddr) & 0xffff);
  return ConnectionKey{addresses} << 32 | ConnectionKey{headers.tcp.source} << 16 |
         headers.tcp.dest;
}

Bytes ComputeWireSize(std::span<const uint8_t> packet) {
  const size_t header_size = PacketHeaders(packet).payload_offset - sizeof(OffloadHeader);
  const size_t payload_size = packet.size() - sizeof(OffloadHeader) - header_size;
  return 1_B * (payload_size + CountSegments(packet) * (ETHER_HDR_LEN + header_size));
}

OffloadPacket ExtractSegments(std::span<const uint8_t> packet, size_t first_index,
                              size_t end_index) {
  auto [offload, ip, tcp_offset, tcp, payload_offset] = PacketHeaders(packet);
  const size_t start = payload_offset + first_index * offload.segment_size;
  const size_t end = std::min(payload_offset + end_index * offload.segment_size, packet.size());
  OffloadPacket result(payload_offset + end - start);
  std::memcpy(result.data(), packet.data(), payload_offset);
  std::memcpy(&result[payload_offset], &packet[start], end - start);

  const uint16_t length = htons(result.size() - sizeof(offload));
  ip.check = ~ReplaceWord(~ip.check, ip.tot_len, length);
  // With checksum offload, this field holds the sum of the pseudo-header alone.
  tcp.check = ReplaceWord(tcp.check, ip.tot_len, length);
  ip.tot_len = length;
  tcp.seq = htonl(ntohl(tcp.seq) + start - payload_offset);
  if (end < packet.size()) tcp.fin = tcp.psh = 0;
  if (end_index - first_index == 1) offload.segmentation_type = offload.segment_size = 0;
  offload.header_size = payload_offset - sizeof(offload);

  std::memcpy(result.data(), &offload, sizeof(offload));
  std::memcpy(&result[sizeof(offload)], &ip, sizeof(ip));
  std::memcpy(&result[tcp_offset], &tcp, sizeof(tcp));
  return result;
}

}  // namespace wavelength
