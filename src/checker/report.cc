#include "checker/report.h"

#include <boost/json/value_from.hpp>
#include <numeric>

#include "base/percentile.h"

namespace wavelength {
namespace {

constexpr size_t kDescriptionsPerKind = 5;

struct ViolationLabel {
  std::string_view name;
  std::string_view promise;
};

constexpr std::array<ViolationLabel, kViolationKindCount> kViolationLabels = {{
    {"stall", "P4"},
    {"gap", "P4"},
    {"duplicate", "P4"},
    {"corrupt", "P4"},
    {"overflow", "P4"},
    {"overbooking", "P1"},
    {"lost_admission", "P2"},
    {"late_queue_reply", "P6"},
    {"late_failover", "P5"},
    {"late_renegotiation", "P3"},
    {"unrecorded_change", "P7"},
    {"fencing_violation", "P1"},
}};

void AddPercentiles(std::string_view name, std::vector<Duration> samples,
                    boost::json::object& json) {
  json[fmt::format("{}_p50_ms", name)] = ComputePercentileMs(samples, 500);
  json[fmt::format("{}_p99_ms", name)] = ComputePercentileMs(samples, 990);
  json[fmt::format("{}_p999_ms", name)] = ComputePercentileMs(samples, 999);
}

}  // namespace

std::string_view GetViolationName(ViolationKind kind) {
  return kViolationLabels.at(static_cast<size_t>(kind)).name;
}

void ViolationLog::AddDescription(ViolationKind kind, Duration time, std::string_view description) {
  const auto index = static_cast<size_t>(kind);
  ++counts_.at(index);
  auto& earliest = descriptions_.at(index);
  earliest.emplace(
      time, fmt::format("{:.3f} s, {}, {}: {}", ToSeconds(time), kViolationLabels.at(index).promise,
                        GetViolationName(kind), description));
  if (earliest.size() > kDescriptionsPerKind) earliest.erase(std::prev(earliest.end()));
}

int64_t ViolationLog::GetTotalCount() const { return std::reduce(counts_.begin(), counts_.end()); }

std::vector<std::string> ViolationLog::ListDescriptions(
    std::span<const ViolationKind> excluded_kinds) const {
  std::multimap<Duration, std::string> merged;
  for (size_t index = 0; index < kViolationKindCount; ++index) {
    if (std::ranges::count(excluded_kinds, static_cast<ViolationKind>(index)) > 0) continue;
    merged.insert(descriptions_.at(index).begin(), descriptions_.at(index).end());
  }
  std::vector<std::string> descriptions;
  descriptions.reserve(merged.size());
  for (const auto& [time, description] : merged) descriptions.push_back(description);
  return descriptions;
}

boost::json::object ConvertReportToJson(const HistoryReport& report) {
  int64_t refused_count = 0;
  for (const auto& [reason, count] : report.refusal_counts) refused_count += count;
  boost::json::object json{{"admitted_count", report.admitted_count},
                           {"queued_count", report.queued_count},
                           {"dequeued_count", report.dequeued_count},
                           {"refused_count", refused_count},
                           {"min_playing_count", report.min_playing_count},
                           {"min_top_rendition_count", report.min_top_rendition_count},
                           {"violation_count", report.violations.GetTotalCount()}};
  for (size_t index = 0; index < kViolationKindCount; ++index) {
    const auto kind = static_cast<ViolationKind>(index);
    json[fmt::format("{}_count", GetViolationName(kind))] = report.violations.GetCount(kind);
  }
  json.insert(
      {{"failover_count", report.failover_count},
       {"failover_stall_count", report.failover_stall_count},
       {"max_failover_s", ToSeconds(std::max(report.max_failover, report.max_origin_detection))},
       {"max_origin_change_s", ToSeconds(report.max_origin_change)},
       {"max_admission_outage_s", ToSeconds(report.max_admission_outage)},
       {"max_reclaim_s", ToSeconds(report.max_reclaim)},
       {"downgrade_count", report.downgrade_count},
       {"upgrade_count", report.upgrade_count},
       {"suspended_count", report.suspended_count},
       {"max_schedule_change_count", report.max_schedule_change_count},
       {"max_imposed_change_count", report.max_imposed_change_count},
       {"moved_count", report.moved_count},
       {"lasting_suspension_count", report.lasting_suspension_count},
       {"max_drop_detection_s", ToSeconds(report.max_drop_detection)},
       {"max_overcommit_s", ToSeconds(report.max_overcommit)},
       {"max_measured_overcommit_s", ToSeconds(report.max_measured_overcommit)},
       {"shard_sum_end_s", ToSeconds(report.shard_sum_end)},
       {"max_estimate_error", report.max_estimate_error},
       {"max_quality_removal_ratio", report.max_quality_removal_ratio},
       {"required_suspension_count", report.required_suspension_count},
       {"max_quality_recovery_s", ToSeconds(report.max_quality_recovery)}});
  AddPercentiles("decision", report.decision_latencies, json);
  AddPercentiles("decision_outside_takeover", report.decision_latencies_outside_takeover, json);
  AddPercentiles("startup", report.startup_latencies, json);
  AddPercentiles("seek", report.seek_latencies, json);
  AddPercentiles("resume", report.resume_latencies, json);
  json["played_bps"] = report.played_rate.count();
  json["played_share"] = boost::json::value_from(report.played_shares);
  json["busiest_title"] = {
      {"id", report.busiest_title.id},
      {"min_top_rendition_count", report.busiest_title.min_top_rendition_count},
      {"max_unshared_count", report.busiest_title.max_unshared_count}};
  json["refusals_by_reason"] = boost::json::value_from(report.refusal_counts);
  json["changes_by_cause"] = boost::json::value_from(report.change_counts);
  json["first_violations"] = boost::json::value_from(report.violations.ListDescriptions());
  return json;
}

}  // namespace wavelength
