#include "cli/command.h"
#include "testbed/fault_request.h"

namespace wavelength {
namespace {

struct FaultOptions {
  std::filesystem::path state_directory;
  FaultArguments fault;
};

Status RunFault(const FaultOptions& options) {
  WL_ASSIGN_OR_RETURN(const auto nodes, SendFaultRequest(options.state_directory, options.fault));
  fmt::print("Applied {} to {}\n", options.fault.action, fmt::join(nodes, ", "));
  return {};
}

CommandAction ConfigureFault(CLI::App& command) {
  auto options = std::make_shared<FaultOptions>();
  FaultArguments& fault = options->fault;
  command
      .add_option("ACTION", fault.action,
                  "set_capacity, kill, restart, pause, resume, isolate, heal, jump_clock, "
                  "fill_disk, free_disk or power_loss")
      ->required();
  command
      .add_option("TARGET", fault.target,
                  "A link (relay-0/egress), a node, a group (all, stores, controllers, origins, "
                  "relays), controller-leader:REGION or store-leader")
      ->required();
  command.add_option("RATE,--capacity", fault.capacity,
                     "set_capacity: the new rate, before byte_scale");
  command.add_option("--disk", fault.disk, "restart: kept (default), old or empty");
  command
      .add_option("--peer", fault.peers, "isolate: only from these nodes, groups or \"viewers\"")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--direction", fault.direction,
                     "isolate: both (default), inbound or outbound");
  command.add_option("--offset", fault.offset_seconds, "jump_clock: seconds from the true time");
  command
      .add_option("--cluster", options->state_directory, "The state directory of `wavelength up`")
      ->type_name("DIR")
      ->required();
  command.footer(
      "Examples:\n"
      "  wavelength fault kill relay-0 --cluster DIR\n"
      "  wavelength fault set_capacity origin-1/egress \"600 Mb/s\" --cluster DIR");
  return [options] { return RunFault(*options); };
}

const CommandRegistration kRegistration("fault", "Inject a fault into a local cluster",
                                        ConfigureFault);

}  // namespace
}  // namespace wavelength
