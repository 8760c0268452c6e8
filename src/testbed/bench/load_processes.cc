#include "testbed/bench/load_processes.h"

#include <deque>
#include <thread>

#include "base/file.h"
#include "scenario/request_source.h"

namespace wavelength {
namespace {

// A viewer has a descriptor for its relay, and up to one for each controller of its shard.
constexpr double kViewersPerProcess = 5000;
// A process that falls behind with its calls reads media late, and then reports stalls.
constexpr double kPlaysPerSecondPerProcess = 1000;
constexpr Rate kRatePerProcess = 2_Gbps;
// The factor by which handshakes and decryption raise a process's CPU time.
constexpr double kTlsCostFactor = 5;
// Each process polls its sockets, so processes beyond the CPU count cost time and add no capacity.
constexpr double kMinProcessCountLimit = 32;
constexpr Duration kExitTimeout = 60s;

std::string FormatProcessName(int index) { return fmt::format("viewers-{}", index); }

}  // namespace

// It ignores refusals and titles that end.
Result<PeakLoad> EstimatePeakLoad(const Scenario& scenario) {
  WL_ASSIGN_OR_RETURN(const auto requests, OpenRequestSource(scenario));
  PeakLoad peak;
  int64_t viewer_count = 0;
  std::deque<Duration> recent_play_times;
  while (const std::optional<ViewerRequest> request = requests->ReadNext()) {
    viewer_count -=
        request->action == ViewerAction::kStop || request->action == ViewerAction::kVanish;
    if (request->action != ViewerAction::kPlay) continue;
    peak.viewer_count = std::max(peak.viewer_count, ++viewer_count);
    recent_play_times.push_back(request->time);
    while (request->time - recent_play_times.front() >= 1s) recent_play_times.pop_front();
    peak.plays_per_second = std::max(peak.plays_per_second, std::ssize(recent_play_times));
  }
  peak.media_rate = std::min(scenario.catalog.mean_rate.high * peak.viewer_count,
                             scenario.topology.relay_egress * scenario.topology.relay_count)
                        .ScaleBy(scenario.byte_scale);
  return peak;
}

int ChooseLoadProcessCount(const PeakLoad& load, bool uses_tls) {
  const double core_count = std::max(load.plays_per_second / kPlaysPerSecondPerProcess,
                                     load.media_rate / kRatePerProcess) *
                            (uses_tls ? kTlsCostFactor : 1);
  const double limit = std::max<double>(kMinProcessCountLimit, std::thread::hardware_concurrency());
  return static_cast<int>(std::ceil(
      std::max({1.0, load.viewer_count / kViewersPerProcess, std::min(core_count, limit)})));
}

Result<std::filesystem::path> WritePortableScenario(Scenario scenario,
                                                    const std::filesystem::path& directory) {
  if (scenario.max_play_retry_count > 0 ||
      (scenario.load && scenario.load->slow_fraction + scenario.load->hls_fraction > 0)) {
    return MakeInvalidArgument(
        "--load-executable needs max_play_retry_count = 0, load.hls_fraction = 0 and "
        "load.slow_fraction = 0, because it gets its viewers as a requests file");
  }
  WL_ASSIGN_OR_RETURN(const auto requests, OpenRequestSource(scenario));
  scenario.requests_file = directory / "load.csv";
  WL_RETURN_IF_ERROR(WriteFileAtomically(scenario.requests_file,
                                         FormatRequestsFile(*requests, scenario.byte_scale)));
  WL_RETURN_IF_ERROR(WriteFileAtomically(directory / "load.toml", FormatLoadScenario(scenario)));
  return directory / "load.toml";
}

Result<LoadProcesses> LoadProcesses::Start(const LocalCluster& cluster,
                                           LoadProcessOptions options) {
  std::vector<std::string> common_arguments = {
      "load", options.scenario_file, fmt::format("--part-count={}", options.process_count),
      fmt::format("--start-monotonic-us={}", options.start_time.time_since_epoch().count())};
  for (const ControllerConfig& controller : cluster.config().controllers) {
    common_arguments.push_back("--url=" + cluster.config().GetPublicUrl(controller));
  }
  if (cluster.tls()) common_arguments.push_back("--ca-file=" + cluster.GetCaFile().string());
  LoadProcesses load(options);
  for (int index = 0; index < options.process_count; ++index) {
    const std::string name = FormatProcessName(index);
    ProcessOptions process_options{
        .arguments = common_arguments,
        .network_namespace_descriptor = cluster.network()->GetViewerNamespace().descriptor()};
    process_options.arguments.push_back(fmt::format("--part-index={}", index));
    process_options.arguments.push_back("--source-address=" +
                                        ShapedNetwork::FormatViewerAddress(index));
    process_options.arguments.push_back("--output=" +
                                        (options.history_directory / (name + ".csv")).string());
    WL_ASSIGN_OR_RETURN(ChildProcess process,
                        StartSubcommand(process_options, options.log_directory / (name + ".log"),
                                        options.executable));
    load.processes_.push_back(std::move(process));
  }
  return load;
}

Result<std::vector<ViewerHistory>> LoadProcesses::CollectHistories() {
  std::vector<std::filesystem::path> files;
  for (int index = 0; index < options_.process_count; ++index) {
    const std::string name = FormatProcessName(index);
    const std::optional<int> exit_status = processes_[index].WaitForExit(kExitTimeout);
    if (!exit_status)
      return MakeError(ErrorCode::kTimeout, "{} did not exit after the scenario's end", name);
    if (*exit_status != 0)
      return MakeExitError(name, *exit_status, options_.log_directory / (name + ".log"));
    files.push_back(options_.history_directory / (name + ".csv"));
  }
  return ReadViewerHistories(files);
}

}  // namespace wavelength
