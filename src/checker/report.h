#pragma once

#include <array>
#include <boost/json/object.hpp>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "protocol/stream_id.h"

// The results of checking a history. docs/testbed.md defines each figure.
namespace wavelength {

enum class ViolationKind {
  kStall,
  kGap,
  kDuplicate,
  kCorrupt,
  kOverflow,
  kOverbooking,
  kLostAdmission,
  kLateQueueReply,
  kLateFailover,
  kLateRenegotiation,
  kUnrecordedChange,
  kFencing,
};
inline constexpr size_t kViolationKindCount = static_cast<size_t>(ViolationKind::kFencing) + 1;

// Counts violations, and keeps descriptions of the earliest few of each kind.
class ViolationLog {
 public:
  template <typename... Args>
  void Add(ViolationKind kind, Duration time, fmt::format_string<Args...> format, Args&&... args) {
    AddDescription(kind, time, fmt::format(format, std::forward<Args>(args)...));
  }

  int64_t GetCount(ViolationKind kind) const { return counts_.at(static_cast<size_t>(kind)); }
  int64_t GetTotalCount() const;
  // Ascending in time: "61.204 s, P4, stall: viewer 7 ...".
  std::vector<std::string> ListDescriptions(
      std::span<const ViolationKind> excluded_kinds = {}) const;

 private:
  void AddDescription(ViolationKind kind, Duration time, std::string_view description);

  std::array<int64_t, kViolationKindCount> counts_{};
  std::array<std::multimap<Duration, std::string>, kViolationKindCount> descriptions_;
};

std::string_view GetViolationName(ViolationKind kind);

struct ViewerCountSample {
  Duration time{};
  int64_t playing_count = 0;
  int64_t top_rendition_count = 0;
};

// All rates are goodput.
struct LinkRateSample {
  Duration time{};
  Rate shaper;
  Rate reported_limit;
  Rate reserved;
};

// The title with the most admissions.
struct BusiestTitle {
  std::string id;
  int64_t min_top_rendition_count = 0;
  int64_t max_unshared_count =
      0;  // The streams at its mean rate that its origins' links can carry.
};

struct HistoryReport {
  ViolationLog violations;

  // From the viewers.
  int64_t admitted_count = 0;
  int64_t queued_count = 0;
  std::map<std::string, int64_t> refusal_counts;  // By reason.
  int64_t min_playing_count = 0;
  int64_t min_top_rendition_count = 0;
  std::vector<ViewerCountSample> viewer_counts;
  std::vector<Duration> decision_latencies;
  std::vector<Duration> decision_latencies_outside_takeover;
  std::vector<Duration> startup_latencies;
  std::vector<Duration> seek_latencies;
  std::vector<Duration> resume_latencies;
  int64_t dequeued_count = 0;
  Rate played_rate;
  std::map<std::string, double> played_shares;  // Of the goodput of each class of link.

  // From the viewers and the audit record.
  int64_t failover_count = 0;
  int64_t failover_stall_count = 0;
  Duration max_failover{};
  StreamId slowest_failover_stream = 0;
  Duration max_continuous_failover{};  // The same without segment players.
  StreamId slowest_continuous_failover_stream = 0;
  Duration max_origin_detection{};  // max_failover covers only viewers that had to reconnect.
  Duration max_origin_change{};
  Duration max_log_gap{};
  Duration max_admission_outage{};  // At least max_log_gap.
  Duration max_reclaim{};
  StreamId slowest_reclaim_stream = 0;
  BusiestTitle busiest_title;

  // From the audit record.
  int64_t downgrade_count = 0;
  int64_t upgrade_count = 0;
  int64_t suspended_count = 0;
  int64_t max_schedule_change_count = 0;
  int64_t max_imposed_change_count = 0;  // Without the upgrades that complete a seek.
  int64_t moved_count = 0;
  int64_t lasting_suspension_count = 0;
  std::map<std::string, int64_t> change_counts;  // By cause.
  Duration max_drop_detection{};
  Duration max_overcommit{};
  Duration max_measured_overcommit{};  // Less what a concurrent failure adds to the bound.
  // The end of the shortest log. Sums over the shards are complete until then.
  Duration shard_sum_end{};
  double max_estimate_error = 0;
  double max_quality_removal_ratio = 0;
  int64_t required_suspension_count = 0;
  Duration max_quality_recovery{};
  // Of the shared links, the links whose shaper changed, and the first link of each class.
  std::map<std::string, std::vector<LinkRateSample>> link_rates;
};

// The contents of report.json, without the time series.
boost::json::object ConvertReportToJson(const HistoryReport& report);

}  // namespace wavelength
