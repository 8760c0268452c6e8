#pragma once

#include <array>
#include <string_view>

#include "base/units.h"

namespace wavelength {

// The delay and loss of a scenario's network. The backbone joins origins, controllers and stores to
// relays. A viewer reaches a relay over its access path, and a controller over both.
struct NetworkProfile {
  Duration backbone_round_trip{};
  Duration access_round_trip{};
  double access_loss = 0;  // The fraction of packets, in each direction.
  bool uses_tls = false;
  bool hosts_default_to_bbr = false;  // Otherwise to CUBIC, as on Debian.

  bool HasDelayOrLoss() const {
    return backbone_round_trip > 0s || access_round_trip > 0s || access_loss > 0;
  }
  bool operator==(const NetworkProfile&) const = default;
};

struct NamedNetworkProfile {
  std::string_view name;
  NetworkProfile profile;
};

// The profiles of docs/promises.md.
inline constexpr std::array<NamedNetworkProfile, 4> kNetworkProfiles{{
    {"ideal", {}},
    {"regional", {10ms, 20ms, 0.001, true}},
    {"rural", {20ms, 60ms, 0.005, true}},
    {"poor", {40ms, 100ms, 0.01, true}},
}};

}  // namespace wavelength
