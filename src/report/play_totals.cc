#include "report/play_totals.h"

#include <algorithm>
#include <boost/json/array.hpp>
#include <cmath>
#include <numeric>
#include <vector>

namespace wavelength {
namespace {

namespace json = boost::json;

double RoundTo(double value, double scale) { return std::round(value * scale) / scale; }

json::array DescribeByPlayCount(const char* key, const auto& groups) {
  std::vector<const std::pair<const std::string, PlayTotals>*> entries;
  entries.reserve(groups.size());
  for (const auto& entry : groups) entries.push_back(&entry);
  std::ranges::stable_sort(entries, std::greater(),
                           [](const auto* entry) { return entry->second.play_count(); });
  json::array rows;
  for (const auto* entry : entries) {
    json::object row{{key, entry->first}};
    for (auto& field : entry->second.DescribeFigures()) row[field.key()] = std::move(field.value());
    rows.push_back(std::move(row));
  }
  return rows;
}

}  // namespace

void PlayTotals::AddPlay(const PlayOutcome& play) {
  queued_count_ += play.was_queued;
  if (!play.was_admitted) return;
  ++play_count_;
  if (play.startup > 0s) startups_.AddSample(play.startup);
  stalled_play_count_ += play.stall_count > 0;
  stall_count_ += play.stall_count;
  stall_seconds_ += play.stall_seconds;
  downgraded_play_count_ += play.played_times.size() > 1;
  for (size_t rendition = 0; rendition < play.played_times.size(); ++rendition) {
    AddPlayedTime(rendition, ToSeconds(play.played_times[rendition]));
  }
}

void PlayTotals::AddTotals(const PlayTotals& other) {
  play_count_ += other.play_count_;
  queued_count_ += other.queued_count_;
  stalled_play_count_ += other.stalled_play_count_;
  downgraded_play_count_ += other.downgraded_play_count_;
  stall_count_ += other.stall_count_;
  stall_seconds_ += other.stall_seconds_;
  for (size_t rendition = 0; rendition < other.played_seconds_.size(); ++rendition) {
    AddPlayedTime(rendition, other.played_seconds_[rendition]);
  }
  startups_.AddHistogram(other.startups_);
  for (const auto& [reason, count] : other.refusal_counts_) AddRefusals(reason, count);
}

void PlayTotals::AddPlayedTime(size_t rendition, double seconds) {
  if (rendition >= played_seconds_.size()) played_seconds_.resize(rendition + 1);
  played_seconds_[rendition] += seconds;
}

json::object PlayTotals::DescribeFigures() const {
  int64_t refusal_count = 0;
  json::object refusals;
  for (const auto& [reason, count] : refusal_counts_) {
    refusals[reason] = count;
    refusal_count += count;
  }
  json::array rendition_seconds;
  for (const double seconds : played_seconds_) rendition_seconds.push_back(RoundTo(seconds, 10));
  const double played_seconds = std::reduce(played_seconds_.begin(), played_seconds_.end());
  const auto describe_startup = [&](int per_mille) -> json::value {
    if (startups_.sample_count() == 0) return nullptr;
    return std::chrono::round<std::chrono::milliseconds>(startups_.EstimatePercentile(per_mille))
        .count();
  };
  json::value top_share;
  if (played_seconds > 0) top_share = RoundTo(played_seconds_[0] / played_seconds, 10'000);
  constexpr double kMaxExactInteger = 9e15;
  return {{"play_count", play_count_},
          {"queued_count", queued_count_},
          {"refusal_count", refusal_count},
          {"refusals_by_reason", std::move(refusals)},
          {"startup_count", startups_.sample_count()},
          {"startup_p50_ms", describe_startup(500)},
          {"startup_p95_ms", describe_startup(950)},
          {"startup_p99_ms", describe_startup(990)},
          {"stalled_play_count", stalled_play_count_},
          {"stall_count", std::llround(std::min(stall_count_, kMaxExactInteger))},
          {"stall_s", RoundTo(stall_seconds_, 1000)},
          {"played_s", RoundTo(played_seconds, 10)},
          {"played_s_by_rendition", std::move(rendition_seconds)},
          {"top_rendition_share", std::move(top_share)},
          {"downgraded_play_count", downgraded_play_count_}};
}

void PlayReport::AddReport(const PlayReport& other) {
  for (const auto& [name, totals] : other.regions) regions[name].AddTotals(totals);
  for (const auto& [name, totals] : other.titles) titles[name].AddTotals(totals);
  confirmed_regions.insert(other.confirmed_regions.begin(), other.confirmed_regions.end());
}

json::object PlayReport::DescribeGroups() const {
  PlayTotals total;
  std::map<std::string, PlayTotals> listed_regions;
  for (const auto& [name, totals] : regions) {
    total.AddTotals(totals);
    listed_regions[confirmed_regions.contains(name) ? name : ""].AddTotals(totals);
  }
  json::object groups;
  groups["total"] = total.DescribeFigures();
  groups["regions"] = DescribeByPlayCount("region", listed_regions);
  groups["titles"] = DescribeByPlayCount("title", titles);
  return groups;
}

}  // namespace wavelength
