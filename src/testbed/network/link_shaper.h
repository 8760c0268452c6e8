#pragma once

#include <string>
#include <string_view>

#include "base/units.h"

// The tc scripts that limit what a device sends.
namespace wavelength {

// Packets to this multicast group, which has no members, get only the time that others leave.
inline constexpr const char* kFillerAddress = "224.0.0.254";

// The largest segmentation-offload packet for a shaper of `rate`. A shaper releases a packet at
// once, where a real link would deliver its segments one by one. Smaller ones cost more CPU time.
Bytes ComputeMaxPacketSize(Rate rate);

// Shapes every packet, and segments those that exceed ComputeMaxPacketSize(rate).
std::string FormatShaperCreation(std::string_view device, Rate rate);

// For a byte_scale below 1, which does not reduce control traffic. Shapes the packets that match
// `selector`, a u32 expression such as "ip dst 10.4.0.0/14". Other packets bypass the shaper, as do
// TCP acknowledgements without data.
std::string FormatMediaShaperCreation(std::string_view device, std::string_view selector,
                                      Rate rate);

// Lets the packets under 128 bytes that match `selector` bypass the shaper. They overtake the
// queued packets of their connection, which TCP then retransmits, so this must not select media.
std::string FormatRequestBypass(std::string_view device, std::string_view selector);

// Changes the rate, and keeps the size of the queue. With `has_filler`, a shaper whose timer was
// late makes up for it with the packets that have waited, as a real link would have carried them.
std::string FormatShaperChange(std::string_view device, Rate rate, bool has_filler);

}  // namespace wavelength
