#include "cli/node_command.h"
#include "origin/driver/origin_server.h"

namespace wavelength {
namespace {

const CommandRegistration kRegistration("origin",
                                        "Run an origin, which stores titles and serves relays",
                                        ConfigureNodeCommand<OriginServer::Start>);

}  // namespace
}  // namespace wavelength
