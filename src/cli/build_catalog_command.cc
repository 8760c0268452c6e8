#include <set>

#include "base/file.h"
#include "catalog/generated_catalog.h"
#include "cli/command.h"
#include "scenario/scenario_catalog.h"

namespace wavelength {
namespace {

struct BuildCatalogOptions {
  std::filesystem::path scenario_file;
  std::set<std::string> file_names;
  bool only_lists = false;
};

Status BuildCatalogFiles(const BuildCatalogOptions& options) {
  WL_ASSIGN_OR_RETURN(const Scenario scenario, LoadScenario(options.scenario_file));
  std::vector<std::filesystem::path> files;
  std::set<std::string> unknown_names = options.file_names;
  const auto selects_file = [&](const std::filesystem::path& file) {
    if (!options.file_names.empty() && unknown_names.erase(file.filename()) == 0) return false;
    files.push_back(file);
    return !options.only_lists;
  };
  WL_RETURN_IF_ERROR(BuildScenarioCatalog(scenario, selects_file));
  if (!unknown_names.empty()) {
    return MakeInvalidArgument("--file {}: the catalog has no such file; see --list",
                               *unknown_names.begin());
  }
  for (const std::filesystem::path& file : files) fmt::print("{}\n", file.string());
  return {};
}

CommandAction ConfigureBuildCatalog(CLI::App& command) {
  const auto options = std::make_shared<BuildCatalogOptions>();
  command.add_option("SCENARIO", options->scenario_file, "The scenario file")
      ->type_name("FILE")
      ->required();
  command.add_option("--file", options->file_names, "Build only the files with these names")
      ->type_name("NAME");
  command.add_flag("--list", options->only_lists, "Print the paths, and build nothing");
  return [options] { return BuildCatalogFiles(*options); };
}

const CommandRegistration kRegistration(
    "build-catalog", "Build a scenario's titles in the cache, and print the paths of their files",
    ConfigureBuildCatalog);

}  // namespace
}  // namespace wavelength
