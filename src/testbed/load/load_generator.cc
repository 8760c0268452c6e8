#include "testbed/load/load_generator.h"

#include <future>

#include "catalog/title_generator.h"
#include "client/driver/relay_list.h"
#include "scenario/scenario_catalog.h"
#include "scenario/scenario_cluster.h"
#include "scenario/viewer_commands.h"
#include "testbed/load/handshake_threads.h"
#include "testbed/load/load_viewer.h"
#include "testbed/load/segment_viewer.h"

namespace wavelength {
namespace {

// Viewers see their media up to this much after its arrival.
constexpr Duration kMediaPollInterval = 4ms;
constexpr Duration kLatenessSampleInterval = 10ms;
constexpr Duration kLatenessEventInterval = 1s;
// A device lists its relays when its catalog is opened, up to about this long before a play.
constexpr Duration kRelayListAge = 1min;
// The relays of a new cluster may still be connecting before the start time.
constexpr Duration kRelayListLead = 500ms;
constexpr Duration kMissingRelayListInterval = 2s;

Task<> SleepUntil(Instant time) {
  const Duration remaining = time - ReadClock();
  if (remaining > 0s) co_await SleepFor(remaining);
}

// No viewer's failure changes the list, since real devices do not tell each other about relays.
Task<> MaintainRelayList(int region_index, ViewerPopulation& population) {
  const ClusterAccess& cluster = population.context.access;
  RelayList& list = population.relays_by_region[region_index];
  while (true) {
    HttpClient client(cluster.tls);
    const Result<RelayList> relays =
        co_await FetchRelayList(client, cluster, FormatRegionName(region_index));
    if (relays) list = *relays;
    const Instant now = ReadClock();
    const Instant lead_time = population.start_time - kRelayListLead;
    const Duration interval =
        list && !list->own.empty() ? kRelayListAge : kMissingRelayListInterval;
    co_await SleepUntil(now < lead_time ? lead_time : now + interval);
  }
}

void ExecuteRequest(ViewerRequest request, const TitleGenerator& titles, const LoadOptions& options,
                    ViewerPopulation& population) {
  if (request.plays_hls && request.action == ViewerAction::kPlay) {
    const auto viewer = std::make_shared<SegmentViewer>(
        request, titles.DrawRecipe(request.title_index).parameters, population);
    population.segment_viewers[request.viewer] = viewer;
    return viewer->Start();
  }
  if (const auto entry = population.segment_viewers.find(request.viewer);
      entry != population.segment_viewers.end()) {
    if (const auto viewer = entry->second.lock()) return viewer->ApplyRequest(request);
    population.segment_viewers.erase(entry);
  }
  LoadViewer* const viewer = population.FindViewer(request.viewer);
  if (request.action != ViewerAction::kPlay) {
    if (viewer != nullptr) viewer->ApplyRequest(request);
    return;
  }
  std::optional<LoadViewer::Predecessor> predecessor;
  if (request.replaces_stream && viewer != nullptr) {
    predecessor = {request.viewer, viewer->GetStreamId()};
    request.viewer =
        MakeSuccessorNumber(population.successor_count++ * options.part_count + options.part_index);
  } else {
    population.successor_numbers.erase(request.viewer);
  }
  population.viewers[request.viewer] = std::make_unique<LoadViewer>(
      request, titles.DrawRecipe(request.title_index).parameters, population, predecessor);
}

Task<> ExecuteRequests(RequestSource& requests, const TitleGenerator& titles,
                       const LoadOptions& options, ViewerPopulation& population) {
  while (const std::optional<ViewerRequest> request = requests.ReadNext()) {
    if (request->viewer % options.part_count != options.part_index) continue;
    co_await SleepUntil(population.start_time + request->time);
    ExecuteRequest(*request, titles, options, population);
  }
}

Task<> RecordLateness(int part_index, ViewerPopulation& population) {
  Instant due_time = population.start_time;
  while (true) {
    Duration max_lateness{};
    for (const Instant end_time = due_time + kLatenessEventInterval; due_time < end_time;
         due_time = ReadClock() + kLatenessSampleInterval) {
      co_await SleepUntil(due_time);
      max_lateness = std::max(max_lateness, ReadClock() - due_time);
    }
    population.history.AppendEvent({.time = ReadClock() - population.start_time,
                                    .viewer = -1,
                                    .kind = ViewerEventKind::kLoadLateness,
                                    .latency = max_lateness,
                                    .value = part_index});
    population.history.Flush();  // For `wavelength summarize`. RunLoad reports a failure.
  }
}

// Records all events until `time`, and returns the number of bytes played until `time`.
Task<Bytes> ObserveUntil(Duration time, ViewerPopulation& population) {
  co_await SleepUntil(population.start_time + time);
  for (const auto& [number, viewer] : population.viewers) viewer->AdvancePlayout();
  for (const auto& [number, entry] : population.segment_viewers) {
    if (const auto viewer = entry.lock()) viewer->AdvancePlayout();
  }
  co_return population.played_size;
}

Task<> ObserveScenario(const Scenario& scenario, ViewerPopulation& population,
                       std::promise<void>& finished) {
  const auto [window_start, window_end] = scenario.measurement_window;
  const Bytes size_at_start = co_await ObserveUntil(window_start, population);
  const Bytes size_at_end = co_await ObserveUntil(window_end, population);
  population.history.AppendEvent({.time = window_end,
                                  .viewer = -1,
                                  .kind = ViewerEventKind::kPlayedBytes,
                                  .value = (size_at_end - size_at_start).count()});
  co_await ObserveUntil(scenario.duration, population);
  finished.set_value();
}

}  // namespace

Status RunLoad(const LoadOptions& options) {
  WL_ASSIGN_OR_RETURN(const GeneratedCatalogSpec catalog, MakeCatalogSpec(options.scenario));
  const TitleGenerator titles(catalog);
  WL_ASSIGN_OR_RETURN(const auto requests, OpenRequestSource(options.scenario));
  WL_ASSIGN_OR_RETURN(ClusterAccess access, PrepareClientAccess(options.cluster));
  std::promise<void> finished;
  ViewerPopulation population{options.scenario, options.start_time,
                              ClientContext(std::move(access), kMediaPollInterval)};
  if (!options.output_file.empty())
    WL_RETURN_IF_ERROR(population.history.Open(options.output_file));

  const HandshakeThreads handshake_threads(
      population.context.access.tls.get(),
      std::bind_front(&PlayStarter::HandleConnection, &population.play_starter));
  if (population.context.access.tls) {
    population.play_starter.set_handshake_executor(handshake_threads.new_viewer_executor());
  }
  const Executor executor = population.context.loop.executor();
  population.relays_by_region.resize(options.scenario.topology.region_count);
  for (int index = 0; index < options.scenario.topology.region_count; ++index) {
    SpawnTask(executor, MaintainRelayList(index, population));
  }
  SpawnTask(executor, ExecuteRequests(*requests, titles, options, population));
  SpawnTask(executor, RecordLateness(options.part_index, population));
  SpawnTask(executor, ObserveScenario(options.scenario, population, finished));
  finished.get_future().wait();
  population.context.loop.Stop();
  return population.history.Flush();
}

}  // namespace wavelength
