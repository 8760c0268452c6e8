#pragma once

#include <string>
#include <string_view>

#include "base/units.h"

// The tc scripts that limit what a device sends.
namespace wavelength {

// Shapes the packets that match `selector`, a u32 expression such as "ip dst 10.4.0.0/14". Other
// packets bypass the shaper, as do those under 128 bytes (TCP acknowledgements), because
// byte_scale does not reduce control traffic.
std::string FormatShaperCreation(std::string_view device, std::string_view selector, Rate rate);

// Changes the rate, and keeps the size of the queue.
std::string FormatShaperChange(std::string_view device, Rate rate);

}  // namespace wavelength
