#pragma once

#include <spdlog/spdlog.h>

#include <filesystem>
#include <memory>
#include <string>

#include "base/cluster_config.h"
#include "cli/command.h"
#include "net/server_process.h"

namespace wavelength {

// Declares the options of a command that runs one node until SIGINT or SIGTERM.
// `start_node(config, name)` returns a Result whose value serves until it is destroyed.
CommandAction MakeNodeAction(CLI::App& command, auto start_node) {
  struct Options {
    std::filesystem::path config_file;
    std::string name;
  };
  auto options = std::make_shared<Options>();
  command.add_option("--config", options->config_file, "The cluster's configuration file")
      ->required();
  command.add_option("--name", options->name, "The node's name in that file")->required();
  return [options, start_node]() -> Status {
    InitializeNodeProcess(options->name);
    WL_ASSIGN_OR_RETURN(const ClusterConfig config, LoadClusterConfig(options->config_file));
    WL_ASSIGN_OR_RETURN(const auto node, start_node(config, options->name));
    spdlog::info("started");
    ServeUntilTermination();
    return {};
  };
}

// The CommandConfigurator of such a command that has no other option.
template <auto StartNode>
CommandAction ConfigureNodeCommand(CLI::App& command) {
  return MakeNodeAction(command, StartNode);
}

}  // namespace wavelength
