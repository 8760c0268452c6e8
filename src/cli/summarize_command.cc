#include <fcntl.h>

#include "base/file.h"
#include "base/number_text.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "net/server_process.h"
#include "protocol/json_text.h"
#include "testbed/cluster/interruption.h"
#include "testbed/summary/host_summary.h"
#include "testbed/summary/play_summary.h"
#include "testbed/summary/summary_text.h"

namespace wavelength {
namespace {

constexpr Duration kHostSampleInterval = 2s;
constexpr double kMaxSeconds = 1e9;

struct SummarizeOptions {
  std::vector<std::filesystem::path> viewer_files;
  std::vector<std::filesystem::path> host_files;
  int64_t start_unix_us = 0;
  double start_seconds = 0;
  double end_seconds = kMaxSeconds;
  bool prints_json = false;
};

Status PrintSummary(const SummarizeOptions& options) {
  if (options.start_seconds >= options.end_seconds) {
    return MakeInvalidArgument("--from-s {} is not below --to-s {}", options.start_seconds,
                               options.end_seconds);
  }
  WL_ASSIGN_OR_RETURN(const auto histories, ReadViewerHistories(options.viewer_files));
  WL_ASSIGN_OR_RETURN(const auto hosts, ReadHostHistories(options.host_files));
  Duration end_time{};
  for (const ViewerHistory& history : histories) {
    for (const ViewerEvent& event : history.events) end_time = std::max(end_time, event.time);
  }
  const ValueInterval<Duration> interval{FromSeconds(options.start_seconds),
                                         std::min(FromSeconds(options.end_seconds), end_time)};
  boost::json::object summary = SummarizePlays(histories, interval, end_time);
  const Duration start_unix_time(options.start_unix_us);
  for (const auto& table :
       SummarizeHosts(hosts, {start_unix_time + interval.low, start_unix_time + interval.high})) {
    summary.insert(table);
  }
  fmt::print("{}", options.prints_json ? FormatJson(summary) + "\n" : FormatSummaryTables(summary));
  return {};
}

CommandAction ConfigureSummarize(CLI::App& command) {
  const auto options = std::make_shared<SummarizeOptions>();
  command.add_option("VIEWERS", options->viewer_files, "The output of each `wavelength load`")
      ->type_name("FILE")
      ->required();
  CLI::Option* start = command.add_option("--start-unix-us", options->start_unix_us,
                                          "As given to `wavelength load`");
  command
      .add_option("--host-samples", options->host_files,
                  "The output of each `wavelength sample-host`")
      ->type_name("FILE")
      ->needs(start);
  command.add_option("--from-s", options->start_seconds, "The start of the summarized interval")
      ->check(CLI::Range(0.0, kMaxSeconds));
  command.add_option("--to-s", options->end_seconds, "Its end (default: the last event)")
      ->check(CLI::Range(0.0, kMaxSeconds));
  AddJsonFlag(command, options->prints_json);
  return [options] { return PrintSummary(*options); };
}

// The file ROLE-N.pid begins with the ID of a process group of ROLE.
Result<std::map<pid_t, std::string>> ReadGroupRoles(const std::filesystem::path& directory) {
  WL_ASSIGN_OR_RETURN(const auto files, ListDirectory(directory));
  std::map<pid_t, std::string> group_roles;
  for (const std::filesystem::path& file : files) {
    const std::string name = file.stem();
    const size_t role_length = name.rfind('-');
    if (file.extension() != ".pid" || role_length == std::string::npos) continue;
    const Result<std::string> text = ReadFile(file);
    if (!text) continue;  // The process has been stopped since the listing.
    if (const auto pid = ParseNumber<pid_t>(text->substr(0, text->find_first_of(" \n"))))
      group_roles[*pid] = name.substr(0, role_length);
  }
  return group_roles;
}

Status SampleUntilTermination(const std::filesystem::path& pid_directory,
                              const std::filesystem::path& output_file) {
  InitializeServerProcess("sample-host");
  WL_ASSIGN_OR_RETURN(const auto output, OpenFile(output_file, O_WRONLY | O_CREAT | O_TRUNC));
  HostSampler sampler;
  // Samples at whole multiples of the interval cover the same times on all hosts.
  while (SleepUnlessInterrupted(ReadClock() + kHostSampleInterval -
                                ReadUnixTime() % kHostSampleInterval)) {
    WL_ASSIGN_OR_RETURN(const auto group_roles, ReadGroupRoles(pid_directory));
    WL_RETURN_IF_ERROR(WriteAll(output.get(), FormatHostSample(sampler.TakeSample(group_roles))));
  }
  return {};
}

CommandAction ConfigureSampleHost(CLI::App& command) {
  const CLI::Option* pids =
      command
          .add_option("PIDS",
                      "A directory whose files ROLE-N.pid name the process groups to sample")
          ->type_name("DIR")
          ->required();
  const CLI::Option* output =
      command.add_option("--output", "The samples, as JSON lines")->type_name("FILE")->required();
  return [=] { return SampleUntilTermination(pids->as<std::string>(), output->as<std::string>()); };
}

const CommandRegistration kSummarize(
    "summarize", "Show the phases of plays and the hosts' load, of a finished or running `load`",
    ConfigureSummarize);
const CommandRegistration kSampleHost(
    "sample-host", "Record this machine's CPU time and traffic every 2 s, until SIGTERM",
    ConfigureSampleHost);

}  // namespace
}  // namespace wavelength
