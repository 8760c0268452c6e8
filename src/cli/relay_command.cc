#include "cli/node_command.h"
#include "relay/driver/relay_server.h"

namespace wavelength {
namespace {

const CommandRegistration kRegistration(
    "relay", "Run a relay, which buffers streams and paces them to viewers",
    ConfigureNodeCommand<RelayServer::Start>);

}  // namespace
}  // namespace wavelength
