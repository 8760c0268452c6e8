#include "testbed/load/load_generator.h"

#include <future>

#include "catalog/title_generator.h"
#include "scenario/scenario_catalog.h"
#include "testbed/load/load_viewer.h"

namespace wavelength {
namespace {

Task<> SleepUntil(Instant time) {
  const Duration remaining = time - ReadClock();
  if (remaining > 0s) co_await SleepFor(remaining);
}

void ExecuteRequest(const ViewerRequest& request, const TitleGenerator& titles,
                    ViewerPopulation& population) {
  const auto viewer = population.viewers.find(request.viewer);
  if (request.action != ViewerAction::kPlay) {
    if (viewer != population.viewers.end()) viewer->second->ApplyRequest(request);
    return;
  }
  population.viewers[request.viewer] = std::make_unique<LoadViewer>(
      request, titles.DrawRecipe(request.title_index).parameters, population);
}

Task<> ExecuteRequests(RequestSource& requests, const TitleGenerator& titles,
                       const LoadOptions& options, ViewerPopulation& population,
                       std::promise<void>& finished) {
  while (const std::optional<ViewerRequest> request = requests.ReadNext()) {
    if (request->viewer % options.part_count != options.part_index) continue;
    co_await SleepUntil(population.start_time + request->time);
    ExecuteRequest(*request, titles, population);
  }
  co_await SleepUntil(population.start_time + options.scenario.duration);
  for (const auto& [number, viewer] : population.viewers) viewer->AdvancePlayout();
  finished.set_value();
}

}  // namespace

Status RunLoad(const LoadOptions& options) {
  WL_ASSIGN_OR_RETURN(const GeneratedCatalogSpec catalog, MakeCatalogSpec(options.scenario));
  const TitleGenerator titles(catalog);
  WL_ASSIGN_OR_RETURN(const auto requests, OpenRequestSource(options.scenario));
  WL_ASSIGN_OR_RETURN(ClusterAccess access, PrepareClientAccess(options.cluster));
  std::promise<void> finished;
  ViewerPopulation population{options.start_time, ClientContext(std::move(access))};
  if (!options.output_file.empty())
    WL_RETURN_IF_ERROR(population.history.Open(options.output_file));

  SpawnTask(population.context.loop.executor(),
            ExecuteRequests(*requests, titles, options, population, finished));
  finished.get_future().wait();
  population.context.loop.Stop();
  return population.history.Flush();
}

}  // namespace wavelength
