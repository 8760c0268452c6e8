#include "cli/node_command.h"
#include "protocol/json_text.h"
#include "testbed/control_plane/control_plane_bench.h"
#include "testbed/control_plane/emulated_nodes.h"

namespace wavelength {
namespace {

void PrintCalls(std::string_view heading, const boost::json::object& calls) {
  if (calls.empty()) return;
  fmt::print("{:<28}", heading);
  for (const auto& column : calls.begin()->value().as_object())
    fmt::print("{:>10}", column.key_c_str());
  for (const auto& row : calls) {
    fmt::print("\n  {:<26}", row.key_c_str());
    for (const auto& cell : row.value().as_object()) fmt::print("{:>10}", FormatJson(cell.value()));
  }
  fmt::print("\n");
}

Status RunAndPrint(const std::string& scenario_file, const std::string& output_directory,
                   CallPath call_path) {
  WL_ASSIGN_OR_RETURN(const Scenario scenario, LoadScenario(scenario_file));
  WL_ASSIGN_OR_RETURN(const auto report,
                      RunControlPlaneBench(scenario, output_directory, call_path));
  PrintCalls("In the window", report.at("calls").as_object());
  PrintCalls("Within 3 s of a fault", report.at("calls_during_recovery").as_object());
  for (const char* key :
       {"min_stream_count", "final_stream_count", "lost_admission_count", "roles"}) {
    fmt::print("{:<22}{}\n", key, FormatJson(report.at(key)));
  }
  if (report.at("lost_admission_count") == 0) return {};
  return MakeError(ErrorCode::kDataLoss, "the controllers lost confirmed admissions");
}

CommandAction ConfigureBenchControl(CLI::App& command) {
  const CLI::Option* scenario =
      command.add_option("SCENARIO", "The scenario file")->type_name("FILE")->required();
  const CLI::Option* output = command.add_option("--output", "Write report.json and logs/ here")
                                  ->type_name("DIR")
                                  ->required();
  const CLI::Option* devices =
      command.add_flag("--device-connections")
          ->description("Open a connection for each viewer's action, and never close it");
  const CLI::Option* relays = command.add_flag("--relay-calls")
                                  ->description("Pass the calls to the leader as relays do")
                                  ->excludes("--device-connections");
  return [=] {
    CallPath call_path = CallPath::kSharedConnections;
    if (devices->count() > 0) call_path = CallPath::kDeviceConnections;
    if (relays->count() > 0) call_path = CallPath::kRelays;
    return RunAndPrint(scenario->as<std::string>(), output->as<std::string>(), call_path);
  };
}

auto StartEmulatedNodes(const ClusterConfig& config, std::string_view /*name*/) {
  return EmulatedNodes::Start(config);
}

CommandAction ConfigureEmulator(CLI::App& command) {
  command.group("");  // Hides it from --help.
  return ConfigureNodeCommand<StartEmulatedNodes>(command);
}

const CommandRegistration kBenchControl(
    "bench-control", "Measure controllers and stores, with emulated relays and origins",
    ConfigureBenchControl);
const CommandRegistration kEmulator("emulator", "Run the emulated nodes of bench-control",
                                    ConfigureEmulator);

}  // namespace
}  // namespace wavelength
