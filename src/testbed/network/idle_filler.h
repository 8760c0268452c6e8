#pragma once

#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "base/units.h"
#include "testbed/network/network_namespace.h"

// Keeps the filler class of shapers backlogged, with packets that the receiver discards. They use
// the time in which a link is idle, so that its shaper saves tokens only while it runs late.
namespace wavelength {

struct Shaper {
  const NetworkNamespace* network_namespace;
  std::string device;
  Rate initial_rate;
};

// Whether the filler of `shapers` needs little CPU time beside a cluster.
bool IsIdleFillerAffordable(const std::vector<Shaper>& shapers);

// The packets flow until the thread is stopped.
Result<std::unique_ptr<std::jthread>> StartIdleFiller(const std::vector<Shaper>& shapers);

}  // namespace wavelength
