#include "cli/node_command.h"
#include "controller/driver/controller_server.h"

namespace wavelength {
namespace {

const CommandRegistration kRegistration("controller",
                                        "Run a controller, which admits streams and serves the API",
                                        ConfigureNodeCommand<ControllerServer::Start>);

}  // namespace
}  // namespace wavelength
