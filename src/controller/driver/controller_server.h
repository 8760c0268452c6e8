#pragma once

#include <memory>
#include <string_view>

#include "base/cluster_config.h"

namespace wavelength {

// A running controller: its core, log, audit archive and listeners. Destruction stops it.
class ControllerServer {
 public:
  static Result<std::unique_ptr<ControllerServer>> Start(const ClusterConfig& config,
                                                         std::string_view name);
  virtual ~ControllerServer() = default;
};

}  // namespace wavelength
