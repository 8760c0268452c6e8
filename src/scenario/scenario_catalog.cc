#include "scenario/scenario_catalog.h"

#include <unistd.h>

#include "base/file.h"
#include "catalog/generated_catalog.h"
#include "media/trace.h"

namespace wavelength {
namespace {

// Redraws a bar on a terminal, and otherwise prints a line for each tenth.
void PrintProgress(size_t finished_count, size_t title_count) {
  constexpr size_t kBarWidth = 50;
  const bool is_terminal = ::isatty(STDERR_FILENO) != 0;
  const size_t step_count = is_terminal ? kBarWidth : std::min<size_t>(10, title_count / 1000 + 1);
  if (finished_count * step_count / title_count == (finished_count - 1) * step_count / title_count)
    return;
  fmt::print(stderr, "Building the catalog [{:<{}}] {}/{} titles{}",
             std::string(finished_count * kBarWidth / title_count, '#'), kBarWidth, finished_count,
             title_count, is_terminal && finished_count < title_count ? '\r' : '\n');
}

}  // namespace

Result<GeneratedCatalogSpec> MakeCatalogSpec(const Scenario& scenario) {
  const ScenarioCatalog& catalog = scenario.catalog;
  GeneratedCatalogSpec spec{.seed = scenario.seed,
                            .byte_scale = scenario.byte_scale,
                            .title_count = static_cast<size_t>(catalog.title_count),
                            .min_duration = catalog.duration.low,
                            .max_duration = catalog.duration.high,
                            .min_mean_rate = catalog.mean_rate.low,
                            .max_mean_rate = catalog.mean_rate.high,
                            .ladder = catalog.ladder,
                            .frame_rate = catalog.frame_rate,
                            .keyframe_interval = catalog.keyframe_interval};

  for (const std::filesystem::path& path : catalog.traces) {
    auto trace = LoadTrace(path);
    if (!trace) return trace.error().WithContext("catalog.traces");
    spec.traces.push_back(std::move(*trace));
  }
  WL_RETURN_IF_ERROR(ValidateCatalogSpec(spec));
  return spec;
}

Result<std::filesystem::path> BuildScenarioCatalog(const Scenario& scenario) {
  if (scenario.catalog.title_count == 0) return std::filesystem::path();
  WL_ASSIGN_OR_RETURN(const GeneratedCatalogSpec spec, MakeCatalogSpec(scenario));
  WL_ASSIGN_OR_RETURN(const std::filesystem::path cache_directory, GetCacheDirectory());
  return BuildGeneratedCatalog(spec, cache_directory / "catalogs",
                               {.report_progress = PrintProgress});
}

}  // namespace wavelength
