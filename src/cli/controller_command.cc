#include "cli/controller_heap.h"
#include "cli/node_command.h"
#include "controller/driver/controller_server.h"

namespace wavelength {
namespace {

auto StartController(const ClusterConfig& config, const std::string& name) {
  ConfigureControllerHeap();
  return ControllerServer::Start(config, name);
}

const CommandRegistration kRegistration("controller",
                                        "Run a controller, which admits streams and serves the API",
                                        ConfigureNodeCommand<StartController>);

}  // namespace
}  // namespace wavelength
