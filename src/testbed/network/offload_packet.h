#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/units.h"

namespace wavelength {

// The virtio header that a TUN device with IFF_VNET_HDR puts before each packet.
// <linux/virtio_net.h> does not compile as C++.
struct OffloadHeader {
  uint8_t flags = 0;
  uint8_t segmentation_type = 0;  // 0 if the packet is one segment.
  uint16_t header_size = 0;
  uint16_t segment_size = 0;
  uint16_t checksum_start = 0;
  uint16_t checksum_offset = 0;
};

// An OffloadHeader and an IPv4 packet. A TCP packet can stand for several segments on the wire.
using OffloadPacket = std::vector<uint8_t>;

// The low halves of both addresses, and both ports. Unique in the testbed's subnets.
using ConnectionKey = uint64_t;

size_t CountSegments(std::span<const uint8_t> packet);
// Absent unless the packet is TCP.
std::optional<ConnectionKey> FindConnectionKey(std::span<const uint8_t> packet);
// The size of all segments in Ethernet frames, as a `tc` shaper counts it.
Bytes ComputeWireSize(std::span<const uint8_t> packet);

// Returns the packet of the segments [first_index, end_index) of a packet with several.
OffloadPacket ExtractSegments(std::span<const uint8_t> packet, size_t first_index,
                              size_t end_index);

}  // namespace wavelength
