#include <csignal>
#include <system_error>

#include "base/standard_streams.h"
#include "cli/command.h"

namespace {

// fmt::print throws std::system_error if it cannot write.
wavelength::Status RunAction(const wavelength::CommandAction& action) {
  try {
    WL_RETURN_IF_ERROR(action());
  } catch (const std::system_error& error) {
    return wavelength::Error{wavelength::ErrorCode::kIo, error.what()};
  }
  return wavelength::FlushStandardOutput();
}

}  // namespace

int main(int argc, char** argv) {
  wavelength::ReserveStandardDescriptors();
  std::signal(SIGPIPE, SIG_IGN);

  CLI::App app("Smoothed variable-bit-rate video on demand", "wavelength");
  app.set_version_flag("--version", WAVELENGTH_VERSION);
  app.require_subcommand(0, 1);
  std::map<const CLI::App*, wavelength::CommandAction> actions;
  for (const auto& [name, command] : wavelength::GetCommands()) {
    CLI::App* subcommand = app.add_subcommand(std::string(name), std::string(command.description));
    actions[subcommand] = command.configure(*subcommand);
  }
  CLI11_PARSE(app, argc, argv);
  if (app.get_subcommands().empty()) {
    wavelength::PrintDiagnostic("{}", app.help());
    return 2;
  }

  const CLI::App* subcommand = app.get_subcommands().front();
  const wavelength::Status status = RunAction(actions.at(subcommand));
  if (status) return 0;
  wavelength::PrintDiagnostic("wavelength {}: {}\n", subcommand->get_name(),
                              status.error().message);
  return 1;
}
