#include "ingest/archive_ingest.h"

#include <atomic>

#include "base/parallel_for.h"
#include "base/standard_streams.h"

namespace wavelength {
namespace {

constexpr Duration kProgressInterval = 5s;
constexpr size_t kBaselineThreadCount = 8;

IngestObserver MakePrintingObserver(const IngestJob& job) {
  const auto print_progress = [&job, next_time = ReadClock() + kProgressInterval,
                               printed_percent = 0](double fraction) mutable {
    const int percent = static_cast<int>(100 * fraction);
    if (percent == printed_percent || ReadClock() < next_time) return;
    printed_percent = percent;
    next_time = ReadClock() + kProgressInterval;
    PrintDiagnostic("{}: {}% encoded\n", job.title_id, percent);
  };
  const auto print_warning = [&job](std::string_view message) {
    PrintDiagnostic("{}: warning: {}\n", job.title_id, message);
  };
  return {print_progress, print_warning};
}

}  // namespace

std::vector<Result<IngestOutcome>> IngestArchive(const ClusterAccess& cluster,
                                                 std::span<const IngestJob> jobs,
                                                 const IngestOptions& options,
                                                 size_t thread_count) {
  std::vector<Result<IngestOutcome>> results(jobs.size());
  // A title's turn can come hours later, and must not undo what other commands have done by then.
  std::vector<Result<Publication>> baselines(jobs.size());
  ClusterClient controllers(cluster);
  RunInParallel(jobs.size(), kBaselineThreadCount, [&](size_t index) {
    baselines[index] = FetchPublication(controllers, jobs[index].title_id);
  });
  std::atomic<size_t> finished_count = 0;
  RunInParallel(jobs.size(), thread_count, [&](size_t index) {
    IngestJob job = jobs[index];
    if (baselines[index]) job.title_id = baselines[index]->title_id;
    Result<IngestOutcome>& result = results[index];
    result = baselines[index]
                 ? IngestTitle(cluster, job, *baselines[index], options, MakePrintingObserver(job))
                 : baselines[index].error();
    if (!result && !job.files.empty())
      result = result.error().WithContext(job.files.front().string());
    PrintDiagnostic("[{}/{}] {}: {}{}\n", ++finished_count, jobs.size(), job.title_id,
                    FormatIngestResult(result), result ? "" : ": " + result.error().message);
  });
  return results;
}

std::string_view FormatIngestResult(const Result<IngestOutcome>& result) {
  if (!result) return "failed";
  return *result == IngestOutcome::kPublished ? "published" : "unchanged";
}

}  // namespace wavelength
