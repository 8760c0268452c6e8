#include <algorithm>
#include <thread>

#include "base/file.h"
#include "base/logging.h"
#include "base/quoted_text.h"
#include "base/standard_streams.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/takedown_warning.h"
#include "ingest/archive_ingest.h"
#include "ingest/rights_columns.h"
#include "protocol/json_text.h"
#include "replication/publisher.h"

namespace wavelength {
namespace {

struct IngestCommandOptions {
  ClusterOptions cluster;
  IngestInputs inputs;
  IngestOptions ingest;
  std::vector<std::string> removed_title_ids;
  size_t thread_count = std::max(2U, std::thread::hardware_concurrency() / 8);
  bool prints_json = false;
};

// The status of each title of one invocation.
class IngestSummary {
 public:
  void AddTitle(std::string_view title_id, std::string_view status) {
    titles_.push_back({{"id", title_id}, {"status", status}});
    ++counts_[status];
  }

  // `title_id` is empty for an input that names no title.
  void AddFailure(std::string_view title_id, const Error& error) {
    AddTitle(title_id, "failed");
    titles_.back().as_object()["error"] = error.message;
  }

  // Fails if any title did.
  Status Print(bool prints_json) const {
    if (prints_json) {
      fmt::print("{}\n", FormatJson(boost::json::object{{"titles", titles_}}));
    } else {
      for (const auto& [status, count] : counts_) fmt::print("{} {}\n", count, status);
    }
    if (!counts_.contains("failed")) return {};
    return MakeInvalidArgument("{} of {} titles failed", counts_.at("failed"), titles_.size());
  }

 private:
  boost::json::array titles_;
  std::map<std::string_view, size_t> counts_;
};

Status RunIngest(IngestCommandOptions options) {
  WL_ASSIGN_OR_RETURN(const ClusterAccess cluster, ResolveClusterAccess(options.cluster));
  ConfigureLogging("ingest");  // The default log is standard output, which has the summary.
  IngestSummary summary;
  const auto report_failure = [&summary](std::string_view title_id, const Error& error) {
    PrintDiagnostic("{}\n", error.message);
    summary.AddFailure(title_id, error);
  };
  IngestJobList list;
  if (options.removed_title_ids.empty()) {
    WL_ASSIGN_OR_RETURN(list, ListIngestJobs(options.inputs));
  }
  ClusterClient controllers(cluster);
  const Result<std::string> fence = FenceEarlierRequests(controllers);
  if (!fence) {
    for (const IngestJob& job : std::exchange(list.jobs, {}))
      report_failure(job.title_id, fence.error().WithContext(job.title_id));
  }
  for (const std::string& title_id : options.removed_title_ids) {
    const Status status = fence ? RemoveTitle(cluster, title_id) : fence.error();
    status ? summary.AddTitle(title_id, "removed") : report_failure(title_id, status.error());
  }
  if (!options.removed_title_ids.empty()) return summary.Print(options.prints_json);

  for (const Error& error : list.errors) report_failure("", error);
  for (const std::string& warning : list.warnings) PrintDiagnostic("warning: {}\n", warning);
  for (const auto& [extension, count] : list.skipped_counts_by_extension) {
    PrintDiagnostic(
        "warning: skipped {} file(s) with the extension {}; name a video to ingest it\n", count,
        QuoteText(extension));
  }
  if (options.ingest.work_directory.empty()) {
    WL_ASSIGN_OR_RETURN(const std::filesystem::path cache_directory, GetCacheDirectory());
    options.ingest.work_directory = cache_directory / "ingest";
  }
  const auto results = IngestArchive(cluster, list.jobs, options.ingest, options.thread_count);
  std::set<std::string> published_ids;
  for (size_t index = 0; index < results.size(); ++index) {
    const std::string& title_id = list.jobs[index].title_id;
    if (results[index]) published_ids.insert(title_id);
    results[index] ? summary.AddTitle(title_id, FormatIngestResult(results[index]))
                   : summary.AddFailure(title_id, results[index].error());
  }
  WarnOfTakedowns(cluster, published_ids);
  return summary.Print(options.prints_json);
}

void AddRightsOption(CLI::App& command, const std::string& column, const std::string& type_name,
                     const std::string& description, RightsChange& change) {
  std::string name = "--" + column;
  std::ranges::replace(name, '_', '-');
  const auto parse = [name, column, &change](const std::string& text) {
    const Status status = ParseRightsField(column, text, change);
    if (!status) throw CLI::ValidationError(name, status.error().message);
  };
  command.add_option_function<std::string>(name, parse, description)
      ->type_name(type_name)
      ->excludes("--remove");
}

CommandAction ConfigureIngest(CLI::App& command) {
  auto options = std::make_shared<IngestCommandOptions>();
  IngestInputs& inputs = options->inputs;
  TitleBuildOptions& build = options->ingest.build;
  CLI::Option* files =
      command.add_option("FILE", inputs.paths,
                         "Media files, HLS or DASH playlists, traces, CSV manifests or "
                         "directories; subtitle files alone change a published title");
  command.add_option("--title", inputs.title_id, "The title's ID (default: from the file name)")
      ->type_name("ID");
  command.add_option("--name", inputs.name, "The name that viewers see");
  command.add_option("--description", inputs.description, "The description that viewers see");
  command.add_flag("--ladder", inputs.is_ladder,
                   "The files are aligned H.264 renditions of one title, and any separate audio "
                   "tracks: do not re-encode them");
  command
      .add_option("--remove", options->removed_title_ids, "Remove titles; playing streams finish")
      ->type_name("ID")
      ->excludes(files);
  AddRightsOption(command, "available_from", "TIME",
                  "Embargo the titles until a time like 2030-01-31T20:15:00+01:00, or \"none\"",
                  inputs.rights);
  AddRightsOption(command, "available_until", "TIME",
                  "Withdraw the titles at such a time, or \"none\"", inputs.rights);
  AddRightsOption(command, "territories", "NAME,...",
                  "Show the titles only in these territories of the configuration, or \"all\"",
                  inputs.rights);
  command
      .add_option("--remove-subtitles", inputs.removed_subtitle_languages,
                  "Remove these subtitle tracks of the title that --title names")
      ->type_name("LANGUAGE")
      ->needs("--title");
  CLI::Option* part_count =
      command
          .add_option("--part-count", inputs.part_count,
                      "The number of commands that share the titles of a manifest or directory")
          ->check(CLI::Range(1, 1'000'000))
          ->needs(files);
  part_count->needs(
      command.add_option("--part-index", inputs.part_index, "The index of this command, from 0")
          ->check(CLI::NonNegativeNumber)
          ->needs(part_count));
  command.add_flag("--force", options->ingest.forces_build,
                   "Encode a title although its sources and options are unchanged");
  command.add_flag("--allow-shorter", options->ingest.allows_shorter,
                   "Let a file that states no duration, such as MPEG-TS, end within a frame or "
                   "replace a longer title");
  command.add_flag("--allow-silent", build.allows_silent,
                   "Let a ladder have no audio, although its files may be only the video tracks");
  command.add_option("--crf", build.encoder.crf, "Quality of the top rendition; lower is better")
      ->check(CLI::Range(10, 39))
      ->capture_default_str();
  command.add_option("--preset", build.encoder.preset, "Encoding speed; slower compresses better")
      ->check(CLI::IsMember({"ultrafast", "veryfast", "fast", "medium", "slow", "veryslow"}))
      ->capture_default_str();
  command.add_option("--frame-rate", build.trace.frame_rate,
                     "Frames per second of a trace without times (default: 25)");
  command.add_option("--jobs", options->thread_count, "Titles to ingest in parallel")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  command.add_option("--work-directory", options->ingest.work_directory,
                     "Holds encoded files until they are published (default: in ~/.cache)");
  AddClusterOptions(command, options->cluster);
  AddJsonFlag(command, options->prints_json);
  return [options] { return RunIngest(*options); };
}

const CommandRegistration kIngest("ingest", "Publish, replace or remove titles", ConfigureIngest);

}  // namespace
}  // namespace wavelength
