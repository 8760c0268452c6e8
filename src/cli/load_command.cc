#include "cli/cluster_options.h"
#include "cli/command.h"
#include "net/server_process.h"
#include "net/tcp.h"
#include "testbed/load/load_generator.h"

namespace wavelength {
namespace {

struct LoadArguments {
  std::string scenario_file;
  ClusterOptions cluster;
  std::optional<std::string> source_address;
  std::optional<int64_t> start_unix_us;
  std::optional<int64_t> start_monotonic_us;
  LoadOptions load;
};

Status ExecuteLoad(LoadArguments& arguments) {
  LoadOptions& load = arguments.load;
  if (load.part_index >= load.part_count) {
    return MakeInvalidArgument("--part-index {} is not below --part-count {}", load.part_index,
                               load.part_count);
  }
  WL_ASSIGN_OR_RETURN(load.scenario, LoadScenario(arguments.scenario_file));
  WL_ASSIGN_OR_RETURN(load.cluster, ResolveClusterAccess(arguments.cluster));
  RaiseDescriptorLimit();
  const Duration unix_time = ReadUnixTime();
  load.start_time =
      ReadClock() + (arguments.start_unix_us ? Duration(*arguments.start_unix_us) - unix_time : 1s);
  if (arguments.start_monotonic_us)
    load.start_time = Instant(Duration(*arguments.start_monotonic_us));
  if (arguments.source_address) WL_RETURN_IF_ERROR(SetSourceAddress(*arguments.source_address));
  return RunLoad(load);
}

CommandAction ConfigureLoad(CLI::App& command) {
  const auto arguments = std::make_shared<LoadArguments>();
  command
      .add_option("SCENARIO", arguments->scenario_file,
                  "The scenario whose catalog the cluster serves")
      ->required();
  AddClusterOptions(command, arguments->cluster);
  command
      .add_option("--output", arguments->load.output_file, "The CSV file for the viewer history")
      ->required();
  command
      .add_option("--part-count", arguments->load.part_count,
                  "The number of processes that share the viewers")
      ->check(CLI::PositiveNumber);
  command
      .add_option("--part-index", arguments->load.part_index, "The index of this process, from 0")
      ->check(CLI::NonNegativeNumber);
  command
      .add_option("--source-address", arguments->source_address,
                  "The local IP address of this process's connections")
      ->type_name("IP");
  command.add_option("--start-unix-us", arguments->start_unix_us,
                     "Time 0 of the scenario, in microseconds since 1970 (default: in 1 s)");
  command
      .add_option("--start-monotonic-us", arguments->start_monotonic_us,
                  "The same on this machine's monotonic clock")
      ->excludes("--start-unix-us");
  return [arguments] { return ExecuteLoad(*arguments); };
}

const CommandRegistration kRegistration("load",
                                        "Run a scenario's viewers against a running cluster",
                                        ConfigureLoad);

}  // namespace
}  // namespace wavelength
