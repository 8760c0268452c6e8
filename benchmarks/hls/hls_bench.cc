// Runs a scenario on nginx with adaptive players, and writes the same viewer history as
// `wavelength bench`. See docs/compare-hls.md.

#include <CLI/CLI.hpp>
#include <deque>
#include <future>
#include <map>

#include "base/file.h"
#include "benchmarks/hls/hls_viewer.h"
#include "benchmarks/hls/nginx_cluster.h"
#include "catalog/catalog_file.h"
#include "net/event_loop.h"
#include "net/server_process.h"
#include "scenario/scenario_catalog.h"
#include "scenario/scenario_cluster.h"
#include "testbed/cluster/interruption.h"
#include "testbed/load/history_writer.h"

namespace wavelength {
namespace {

constexpr int kViewerThreadCount = 4;

// Applies a scenario's requests and capacity changes at their times. The constructor's arguments
// must outlive it.
class HlsLoad {
 public:
  HlsLoad(const Scenario& scenario, const ClusterConfig& cluster, const ShapedNetwork& network,
          const TitleList& titles, HlsViewerOptions options)
      : scenario_(scenario), cluster_(cluster), network_(network), options_(std::move(options)) {
    for (const auto& title : titles) titles_[title->id()] = title.get();
    for (const RelayConfig& relay : cluster.relays) viewer_counts_[relay.region][relay.name] = 0;
    for (int index = 0; index < kViewerThreadCount; ++index) loops_.emplace_back("viewers");
  }

  // No viewer runs after this call.
  Status RunToEnd(RequestSource& requests) {
    Status status = ApplyRequests(requests);
    while (!sessions_.empty()) {
      ForwardRequest({scenario_.duration, sessions_.begin()->first, ViewerAction::kStop});
    }
    for (const std::future<void>& completion : completions_) completion.wait();
    loops_.clear();
    return status;
  }

  Status WriteHistory(const std::filesystem::path& directory) {
    WL_RETURN_IF_ERROR(CreateDirectories(directory));
    ViewerHistoryWriter writer;
    WL_RETURN_IF_ERROR(writer.Open(directory / "viewers-0.csv"));
    ViewerEvent played_bytes{scenario_.duration, -1, 0, ViewerEventKind::kPlayedBytes};
    for (HlsViewer& viewer : viewers_) {
      WL_RETURN_IF_ERROR(viewer.status());
      viewer.playout().AdvanceTo(scenario_.duration);
      for (const ViewerEvent& event : viewer.playout().events()) writer.AppendEvent(event);
      played_bytes.value += viewer.playout().played_size().count();
    }
    writer.AppendEvent(played_bytes);
    return writer.Flush();
  }

 private:
  struct Session {
    HlsViewer* viewer;
    Executor executor;
    int* relay_viewer_count;
  };

  Status ApplyRequests(RequestSource& requests) {
    while (const std::optional<ViewerRequest> request = requests.ReadNext()) {
      WL_RETURN_IF_ERROR(ApplyFaultsUntil(request->time));
      request->action == ViewerAction::kPlay ? StartViewer(*request) : ForwardRequest(*request);
    }
    return ApplyFaultsUntil(scenario_.duration);
  }

  Status ApplyFaultsUntil(Duration time) {
    for (const Fault& fault : std::span(scenario_.faults).subspan(applied_fault_count_)) {
      if (fault.time > time) break;
      WL_RETURN_IF_ERROR(SleepUnlessInterrupted(options_.start_time + fault.time));
      WL_RETURN_IF_ERROR(
          network_.SetLinkRate(fault.target, fault.capacity->ScaleBy(cluster_.byte_scale)));
      ++applied_fault_count_;
    }
    return SleepUnlessInterrupted(options_.start_time + time);
  }

  // Acts as a load balancer that picks the region's relay with the fewest viewers.
  void StartViewer(const ViewerRequest& play) {
    auto& [relay, viewer_count] =
        *std::ranges::min_element(viewer_counts_.at(FormatRegionName(play.region_index)), {},
                                  [](const auto& entry) { return entry.second; });
    ++viewer_count;
    const Title& title = *titles_.at(FormatGeneratedTitleId(play.title_index));
    HlsViewer& viewer =
        viewers_.emplace_back(options_, play, title, FormatNginxAddress(network_, relay));
    const Executor executor = loops_[viewers_.size() % loops_.size()].executor();
    sessions_[play.viewer] = {&viewer, executor, &viewer_count};
    std::promise<void> completion;
    completions_.push_back(completion.get_future());
    SpawnTask(executor, RunViewer(viewer, std::move(completion)));
  }

  static Task<> RunViewer(HlsViewer& viewer, std::promise<void> completion) {
    co_await viewer.DownloadSegments();
    completion.set_value();
  }

  void ForwardRequest(const ViewerRequest& request) {
    const auto entry = sessions_.find(request.viewer);
    if (entry == sessions_.end()) return;
    const Session& session = entry->second;
    PostFunction(session.executor,
                 [viewer = session.viewer, request] { viewer->ApplyRequest(request); });
    if (request.action == ViewerAction::kStop || request.action == ViewerAction::kVanish) {
      --*session.relay_viewer_count;
      sessions_.erase(entry);
    }
  }

  const Scenario& scenario_;
  const ClusterConfig& cluster_;
  const ShapedNetwork& network_;
  HlsViewerOptions options_;
  std::map<std::string, const Title*> titles_;
  std::map<std::string, std::map<std::string, int>> viewer_counts_;  // By region and relay.
  size_t applied_fault_count_ = 0;
  std::deque<HlsViewer> viewers_;
  std::map<int64_t, Session> sessions_;
  std::vector<std::future<void>> completions_;
  std::deque<EventLoop> loops_;
};

Status CheckScenarioSupport(const Scenario& scenario) {
  for (const Fault& fault : scenario.faults) {
    if (fault.action == FaultAction::kSetCapacity) continue;
    return MakeInvalidArgument("fault.action = {}: only set_capacity is supported",
                               GetFaultActionName(fault.action));
  }
  if (scenario.load && scenario.load->slow_fraction > 0) {
    return MakeInvalidArgument("load.slow_fraction = {}: only 0 is supported",
                               scenario.load->slow_fraction);
  }
  return {};
}

Status RunHlsBench(const std::filesystem::path& scenario_file, std::string_view network_name,
                   const std::filesystem::path& output_directory,
                   const RenditionSelectorOptions& selector_options) {
  WL_ASSIGN_OR_RETURN(Scenario scenario, LoadScenario(scenario_file));
  const auto* profile =
      std::ranges::find(kNetworkProfiles, network_name, &NamedNetworkProfile::name);
  if (profile == kNetworkProfiles.end())
    return MakeInvalidArgument("--network {} is not a network profile", network_name);
  scenario.network = profile->profile;
  WL_RETURN_IF_ERROR(CheckScenarioSupport(scenario));
  WL_ASSIGN_OR_RETURN(const auto requests, OpenRequestSource(scenario));
  WL_ASSIGN_OR_RETURN(const auto catalog_directory, BuildScenarioCatalog(scenario));
  WL_ASSIGN_OR_RETURN(const TitleList titles, OpenCatalogDirectory(catalog_directory));
  const ClusterConfig cluster = DescribeScenarioCluster(scenario);

  InitializeServerProcess("hls_bench");
  // The caches are in memory, as the pool of a Wavelength relay is.
  WL_ASSIGN_OR_RETURN(const auto state_directory, TemporaryDirectory::Create("/dev/shm"));
  WL_RETURN_IF_ERROR(RemoveDirectoryAfterExit(state_directory.path()));
  WL_RETURN_IF_ERROR(AcquireNetworkPrivileges());
  WL_ASSIGN_OR_RETURN(const auto network, ShapedNetwork::Create(scenario));
  WL_RETURN_IF_ERROR(network->GetViewerNamespace().MoveThreadInside());
  WL_ASSIGN_OR_RETURN(const auto servers,
                      StartNginxCluster(cluster, *network, titles, state_directory.path()));

  HlsLoad load(scenario, cluster, *network, titles,
               {ReadClock(), scenario.measurement_window, selector_options, servers.client_tls});
  WL_RETURN_IF_ERROR(load.RunToEnd(*requests));
  return load.WriteHistory(output_directory / "history");
}

}  // namespace
}  // namespace wavelength

int main(int argc, char** argv) {
  using namespace wavelength;
  std::filesystem::path scenario_file;
  std::filesystem::path output_directory;
  std::string network_name;
  RenditionSelectorOptions selector;
  CLI::App app("Run a scenario on nginx with buffer-based adaptive players");
  app.add_option("SCENARIO", scenario_file, "The scenario file")->required();
  app.add_option("--output", output_directory, "Write history/ here")->required();
  app.add_option("--network", network_name, "The network profile")->required();
  app.add_option_function<double>(
         "--reservoir", [&](double seconds) { selector.reservoir = FromSeconds(seconds); },
         "The buffer level, in seconds, up to which the map gives the lowest rendition")
      ->check(CLI::Range(0.0, 600.0));
  app.add_option_function<double>(
         "--cushion", [&](double seconds) { selector.cushion = FromSeconds(seconds); },
         "The further seconds at which it gives the top rendition")
      ->check(CLI::Range(0.1, 600.0));
  app.add_option("--max-download-fraction", selector.max_download_fraction,
                 "The fraction of the buffer level that a download may take")
      ->check(CLI::Range(0.0, 1000.0));
  CLI11_PARSE(app, argc, argv);

  const Status status = RunHlsBench(scenario_file, network_name, output_directory, selector);
  if (!status) fmt::print(stderr, "hls_bench: {}\n", status.error().message);
  return status ? 0 : 1;
}
