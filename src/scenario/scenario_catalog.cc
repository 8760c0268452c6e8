#include "scenario/scenario_catalog.h"

#include "base/file.h"
#include "catalog/generated_catalog.h"
#include "media/trace.h"
#include "scenario/progress_bar.h"

namespace wavelength {
namespace {

void PrintProgress(size_t finished_count, size_t title_count) {
  PrintProgressBar("Building the catalog", finished_count, title_count, "titles");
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

Result<std::filesystem::path> BuildScenarioCatalog(
    const Scenario& scenario, std::function<bool(const std::filesystem::path&)> selects_file) {
  if (scenario.catalog.title_count == 0) return std::filesystem::path();
  WL_ASSIGN_OR_RETURN(const GeneratedCatalogSpec spec, MakeCatalogSpec(scenario));
  WL_ASSIGN_OR_RETURN(const std::filesystem::path cache_directory, GetCacheDirectory());
  return BuildGeneratedCatalog(
      spec, cache_directory / "catalogs",
      {.report_progress = PrintProgress, .selects_file = std::move(selects_file)});
}

}  // namespace wavelength
