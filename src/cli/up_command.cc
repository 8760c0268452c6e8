#include "cli/command.h"
#include "testbed/up.h"

namespace wavelength {
namespace {

void PrintCluster(const ClusterConfig& config, const std::filesystem::path& state_directory) {
  fmt::print("The cluster is ready: {} stores, {} controllers, {} origins, {} relays.\n",
             config.stores.size(), config.controllers.size(), config.origins.size(),
             config.relays.size());
  for (const ControllerConfig& controller : config.controllers) {
    fmt::print("  {}  {}\n", controller.name, config.GetPublicUrl(controller));
  }
  fmt::print("Pass --cluster {} to other commands. Press Ctrl-C to stop.\n",
             state_directory.string());
  std::fflush(stdout);
}

CommandAction ConfigureUp(CLI::App& command) {
  auto options = std::make_shared<UpOptions>(UpOptions{.report_ready = PrintCluster});
  command
      .add_option("--scenario", options->scenario_file,
                  "Take the catalog, topology and admission settings from this file")
      ->type_name("FILE");
  command
      .add_option("--state-directory", options->state_directory,
                  "Keep the cluster's data here between runs (default: a temporary directory)")
      ->type_name("DIR");
  command.add_flag("--loopback", options->uses_loopback,
                   "Use no network namespaces: no link shaping and no partitions");
  command.add_flag("--adjustable-clocks", options->has_adjustable_clocks,
                   "Run the nodes under libfaketime, for `fault jump_clock`");
  return [options] { return RunUp(*options); };
}

const CommandRegistration kRegistration("up", "Run a local cluster until interrupted", ConfigureUp);

}  // namespace
}  // namespace wavelength
