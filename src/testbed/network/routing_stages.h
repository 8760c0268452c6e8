#pragma once

#include <string>
#include <vector>

namespace wavelength {

// The packets from any of `sources` to any of `destinations`, which are addresses or prefixes.
struct PacketSelection {
  std::vector<std::string> sources;
  std::vector<std::string> destinations;
};

// A shaper or a delay line inside a router. Packets sent on `entry_device` return on `exit_device`.
struct RoutingStage {
  std::string entry_device;
  std::string exit_device;
  std::vector<PacketSelection> selections;
};

// Returns the ip script that sends each packet through every stage that selects it, in order,
// before the main routing table applies.
std::string FormatStageRouting(const std::vector<RoutingStage>& stages);

}  // namespace wavelength
