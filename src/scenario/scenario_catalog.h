#pragma once

#include <filesystem>
#include <functional>

#include "catalog/title_generator.h"
#include "scenario/scenario.h"

namespace wavelength {

// Loads the scenario's traces, and returns the valid spec of its titles.
Result<GeneratedCatalogSpec> MakeCatalogSpec(const Scenario& scenario);

// Returns the directory of the scenario's catalog files, below $XDG_CACHE_HOME/wavelength or
// ~/.cache/wavelength. Builds those that no earlier run left there, with progress on standard
// error. CatalogBuildOptions documents `selects_file`.
Result<std::filesystem::path> BuildScenarioCatalog(
    const Scenario& scenario, std::function<bool(const std::filesystem::path&)> selects_file = {});

}  // namespace wavelength
