#include <csignal>

#include "cli/command.h"

int main(int argc, char** argv) {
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
    fmt::print(stderr, "{}", app.help());
    return 2;
  }

  const CLI::App* subcommand = app.get_subcommands().front();
  const wavelength::Status status = actions.at(subcommand)();
  if (status) return 0;
  fmt::print(stderr, "wavelength {}: {}\n", subcommand->get_name(), status.error().message);
  return 1;
}
