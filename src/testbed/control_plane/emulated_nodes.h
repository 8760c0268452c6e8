#pragma once

#include <memory>

#include "base/cluster_config.h"

namespace wavelength {

// Stands in for every relay and origin of a cluster, behind the real node protocol, until it is
// destroyed. The nodes report their configured capacity, accept every plan, report a viewer soon
// after each commit, and move no media.
class EmulatedNodes {
 public:
  static Result<std::unique_ptr<EmulatedNodes>> Start(const ClusterConfig& config);
  virtual ~EmulatedNodes() = default;
};

}  // namespace wavelength
