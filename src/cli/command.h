#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <map>
#include <string_view>

#include "base/result.h"

namespace wavelength {

// Runs a subcommand once its options are parsed. An error is printed and gives exit status 1.
using CommandAction = std::function<Status()>;

// Declares a subcommand's options on `command`, and returns the action, which owns their storage.
using CommandConfigurator = CommandAction (*)(CLI::App& command);

struct Command {
  std::string_view description;
  CommandConfigurator configure;
};

// All subcommands, by name.
inline std::map<std::string_view, Command>& GetCommands() {
  static std::map<std::string_view, Command> commands;
  return commands;
}

// Each *_command.cc defines one of these at namespace scope to add its subcommand.
struct CommandRegistration {
  CommandRegistration(std::string_view name, std::string_view description,
                      CommandConfigurator configure) {
    GetCommands().emplace(name, Command{description, configure});
  }
};

}  // namespace wavelength
