#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "base/units.h"
#include "net/metrics.h"
#include "protocol/log.pb.h"
#include "protocol/monitor.pb.h"

namespace wavelength {

// A viewer counts as stalled for this long after its report.
inline constexpr Duration kStallWindow = 1min;

// Summarizes the shard's log: refusals, and the viewers whom failures have affected. The counters
// in `metrics` start with this process; the summary can continue another controller's. Thread-safe.
class LogStatistics {
 public:
  // Continues the refusal counts of `saved_summary`, and takes the viewers from the replay.
  explicit LogStatistics(MetricRegistry& metrics,
                         const std::optional<pb::LogSummary>& saved_summary = {});

  void HandleBatch(const pb::LogBatch& batch);

  // Forgets old stalls, and old changes that were caused by resources which have recovered.
  void ExpireViewers(const std::set<std::string>& failing_resources, Duration unix_time);
  // Takes `summary` if it has all that this one has, and starts earlier.
  void AdoptSummary(const pb::LogSummary& summary);

  // At most `max_viewer_count` viewers remain in each list of the result.
  struct Snapshot {
    pb::LogSummary summary;
    std::map<std::string, int64_t> changed_viewer_counts;  // By resource.
    int64_t stalled_viewer_count = 0;
  };
  Snapshot TakeSnapshot(size_t max_viewer_count) const;
  // All streams that `resource` has changed.
  std::vector<uint64_t> ListChangedStreams(const std::string& resource) const;
  // UINT64_MAX until the first batch.
  uint64_t GetFirstSequence() const;

 private:
  void CountRecord(const pb::LogRecord& record);
  // Starts again with the log of a new store, and accounts for the batches that were missed before
  // `batch`. Requires mutex_.
  void AlignSummary(const pb::LogBatch& batch);
  // Returns whether summary_ has changed. Requires mutex_.
  bool SummarizeRecord(const pb::LogRecord& record, int64_t unix_time_us);
  prometheus::Counter& GetLabeledCounter(const char* name, const char* help,
                                         const MetricRegistry::Labels& labels);

  MetricRegistry& metrics_;
  const Duration start_time_ = ReadUnixTime();
  // Used only by HandleBatch.
  std::vector<prometheus::Counter*> change_counters_;  // By pb::ChangeCause.
  prometheus::Counter& stall_counter_;
  prometheus::Counter& stall_time_counter_;
  std::map<MetricRegistry::Labels, prometheus::Counter*> labeled_counters_;

  mutable std::mutex mutex_;
  pb::LogSummary summary_;
  bool is_restored_ =
      false;  // summary_ lacks the viewers of the batches that are not replayed yet.
  uint64_t last_change_sequence_ = 0;  // Of the last batch that changed summary_.
};

}  // namespace wavelength
