#include "admission/cache/cohort_demand.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "admission/cache/copy_size.h"

namespace wavelength {
namespace {

constexpr Duration kPlayTimeConstant = 1s;
// A burst is assumed to last this long, so that its windows precede its direct streams.
constexpr Duration kBurstHorizon = 20s;
// Refused plays are assumed to repeat within the span of a typical cohort.
constexpr Duration kRefusalTimeConstant = 5min;
// Fills precede plays, so the refusals of a title that is no longer requested gain it no copy.
constexpr Duration kRefusalTimeout = 10s;
// A title is cached once its audience would take this fraction of its origins' free rate.
constexpr double kPopularRateFraction = 0.25;
// A new copy takes more rate than it saves until it has caught up. So this fraction of the origins
// does not count as free, and copies open while they displace no play.
constexpr double kFillRateFraction = 0.4;
// Smaller audiences repay their fills only after minutes, so they are cached only once less than
// this fraction of the origins is free.
constexpr double kLastRateFraction = 0.08;
// With fewer viewers in each cohort, two windows of the lowest rendition take more of the origins
// than the viewers would.
constexpr double kMinSeekViewerCount = 2 * kSteadyWindowSpeed;
// The windows that only expect seeks take at most this fraction of their origins.
constexpr double kMaxSeekRateFraction = 0.25;
// Seeks are expected to spread this fraction of an audience evenly over its title.
constexpr double kScatteredFraction = 0.5;

// The least rate of an audience that is cached, on origins with `limit` of which `free_rate` is
// free.
Rate ComputePopularRate(Rate free_rate, Rate limit) {
  const Rate early_rate =
      std::max(free_rate - limit.ScaleBy(kFillRateFraction), limit.ScaleBy(kLastRateFraction));
  return std::min(free_rate, early_rate).ScaleBy(kPopularRateFraction);
}

double ComputeDecay(Duration elapsed, Duration time_constant) {
  return std::exp(-ToSeconds(elapsed) / ToSeconds(time_constant));
}

}  // namespace

void DemandEstimator::RecentPlays::AdvanceTo(LedgerTime now) {
  const Duration elapsed = now - std::exchange(time, now);
  start_count *= ComputeDecay(elapsed, kPlayTimeConstant);
  fast_start_count *= ComputeDecay(elapsed, kBurstInterval);
  refused_count *= ComputeDecay(elapsed, kRefusalTimeConstant);
  fast_refused_count *= ComputeDecay(elapsed, kBurstHorizon);
  for (double& count : rendition_counts) count *= ComputeDecay(elapsed, kBurstHorizon);
}

double DemandEstimator::RecentPlays::EstimatePlaysPerSecond() const {
  const bool is_significant = fast_start_count >= AudienceIndex::kMinViewerCount;
  const double min_fast_count = fast_start_count - std::sqrt(fast_start_count) * 2;
  return std::max(start_count / ToSeconds(kPlayTimeConstant),
                  is_significant ? min_fast_count / ToSeconds(kBurstInterval) : 0);
}

bool DemandEstimator::CountPlay(const PlannedStream& stream, bool is_refused, uint64_t viewer_key) {
  if (is_refused && viewer_key != 0) {
    const uint64_t hash = DeriveSeed(viewer_key, stream.title_version());
    if (std::exchange(refusal_hashes_[hash % refusal_hashes_.size()], hash) == hash) return false;
  }
  const bool is_start = stream.requested_position <= kOpeningTime;
  if (!is_start && !is_refused) return false;
  const Key key{stream.title_version(), stream.region->index};
  RecentPlays& plays = recent_plays_[key];
  plays.title = stream.title;
  plays.region = stream.region;
  plays.AdvanceTo(ledger_.now());
  plays.last_request_time = ledger_.now();
  plays.rendition_counts.resize(stream.ladder.size());
  ++plays.rendition_counts[stream.demanded_rendition];
  if (is_refused) ++plays.fast_refused_count;
  if (is_refused && ++plays.refused_count >= AudienceIndex::kMinViewerCount) {
    refused_keys_.insert(key);
  }
  if (!is_start) return false;
  ++plays.fast_start_count;
  return ++plays.start_count >= AudienceIndex::kMinViewerCount && burst_keys_.insert(key).second;
}

void DemandEstimator::ClearPlays(std::string_view title_id) {
  erase_if(recent_plays_, [&](const auto& entry) {
    if (entry.second.title->title->id() != title_id) return false;
    burst_keys_.erase(entry.first);
    refused_keys_.erase(entry.first);
    return true;
  });
}

void DemandEstimator::EndBursts() {
  std::erase_if(burst_keys_, [&](Key key) {
    RecentPlays& plays = recent_plays_.at(key);
    plays.AdvanceTo(ledger_.now());
    return plays.start_count < AudienceIndex::kMinViewerCount / 2.0;
  });
}

void DemandEstimator::EraseOldPlays() {
  erase_if(recent_plays_, [&](const auto& entry) {
    const RecentPlays& plays = entry.second;
    const Duration timeout = plays.refused_count > 0 ? kRefusalTimeout : kPlayTimeConstant;
    if (ledger_.now() <= plays.last_request_time + timeout || burst_keys_.contains(entry.first)) {
      return false;
    }
    refused_keys_.erase(entry.first);
    return true;
  });
}

std::set<DemandEstimator::Key> DemandEstimator::ListLargeKeys() const {
  std::set<Key> keys = audiences_.large_keys();
  keys.insert(refused_keys_.begin(), refused_keys_.end());
  keys.insert(burst_keys_.begin(), burst_keys_.end());
  return keys;
}

DemandEstimator::RenditionCounts DemandEstimator::DividePlayCount(Key key, double count,
                                                                  size_t rendition_count) const {
  const auto entry = recent_plays_.find(key);
  if (entry == recent_plays_.end()) return RenditionCounts(rendition_count);
  RenditionCounts counts = entry->second.rendition_counts;
  const double sum = std::accumulate(counts.begin(), counts.end(), 0.0);
  for (double& share : counts) share = sum > 0 ? count * share / sum : 0;
  return counts;
}

double DemandEstimator::EstimateExpectedCount(Key key) {
  const auto entry = recent_plays_.find(key);
  if (entry == recent_plays_.end()) return 0;
  const RecentPlays& plays = entry->second;
  return std::max(
      burst_keys_.contains(key) ? plays.EstimatePlaysPerSecond() * ToSeconds(kBurstHorizon) : 0,
      plays.fast_refused_count);
}

Rate DemandEstimator::SumFreeOriginRate(const PlacedTitle& title) {
  int64_t sum = 0;
  for (const NodeIndex origin : ledger_.topology().FindOrigins(title)) {
    LedgerResource& egress = ledger_.GetResource({origin});
    // Otherwise the windows of one title would make the other titles of its origins popular.
    sum += std::max(egress.FindHeadroom(), 0) + egress.budget.catch_up_load;
  }
  return Rate(ledger_.scale().ConvertToAmount(sum));
}

void DemandEstimator::AppendDemands(Key key, std::vector<CohortDemand>& demands) {
  const LedgerTime now = ledger_.now();
  const Audience* audience = audiences_.Find(key);
  const auto plays = recent_plays_.find(key);
  const bool has_plays = plays != recent_plays_.end();
  CopyTarget target = has_plays ? CopyTarget{plays->second.title, plays->second.region}
                                : CopyTarget{audience->title, audience->region};
  const PlacedTitle& title = *target.title;
  const RenditionLadder ladder = title.title->renditions();
  const RenditionCounts expected_counts =
      DividePlayCount(key, EstimateExpectedCount(key), ladder.size());
  const RenditionCounts refused_counts =
      DividePlayCount(key, has_plays ? plays->second.refused_count : 0, ladder.size());
  // The other regions are assumed to have the same demand.
  const size_t region_count = ledger_.topology().regions().size();
  RenditionCounts counts(ladder.size());
  Rate rate;
  for (uint32_t rendition = 0; rendition < ladder.size(); ++rendition) {
    counts[rendition] = std::max(expected_counts[rendition], refused_counts[rendition]) +
                        (audience ? audience->rendition_counts[rendition] : 0);
    rate += (ladder[rendition].mean_rate() * region_count).ScaleBy(counts[rendition]);
  }
  const double audience_count = std::accumulate(counts.begin(), counts.end(), 0.0);
  const Rate origin_limit = fills_.SumOriginLimits(target);
  if (target.region->up_relay_count == 0 || fills_.IsPinned(key.first) ||
      rate < ComputePopularRate(std::min(SumFreeOriginRate(title), origin_limit), origin_limit)) {
    return;
  }
  const std::optional<Duration> chosen_span = fills_.ChooseSpan(title, *target.region);
  if (!chosen_span) return;
  const Duration span = *chosen_span;
  const Duration duration = title.title->duration();

  boost::container::flat_map<std::pair<Cohort, uint32_t>, CohortDemand> cohorts;
  if (audience != nullptr) {
    for (const auto& [bin, count] : audience->viewer_counts) {
      cohorts[{Cohort::FromClockOrigin(bin.first, span), bin.second}].viewer_count += count;
    }
  }
  const double cohort_count = span > 0s ? ToSeconds(duration + span) / ToSeconds(span) : 1;
  // Whether two windows of `mean_rate` for every cohort and region fit the origins.
  const auto can_cover = [&](Rate mean_rate) {
    return (mean_rate * region_count).ScaleBy(2 * kSteadyWindowSpeed * cohort_count) <=
           origin_limit.ScaleBy(kMaxSeekRateFraction);
  };
  const bool needs_seek_copies =
      span > 0s && rate > origin_limit && audience_count / cohort_count >= kMinSeekViewerCount &&
      audiences_.large_keys().contains(key) && can_cover(ladder.back().mean_rate());
  for (uint32_t rendition = 0; rendition < ladder.size(); ++rendition) {
    if (counts[rendition] == 0) continue;
    for (const LedgerTime clock_origin : {now, now + 2 * kOpeningTime}) {
      const auto previous =
          cohorts.find({Cohort::FromClockOrigin(clock_origin - span, span), rendition});
      const int64_t previous_count =
          previous != cohorts.end() && span > 0s ? previous->second.viewer_count : 0;
      CohortDemand& demand = cohorts[{Cohort::FromClockOrigin(clock_origin, span), rendition}];
      demand.expected_count = expected_counts[rendition];
      demand.is_burst = burst_keys_.contains(key);
      demand.eventual_count = static_cast<double>(previous_count) + refused_counts[rendition];
    }
    if (!needs_seek_copies) continue;
    target.rendition = rendition;
    const double seek_count = can_cover(target.SumMeanRates())
                                  ? kScatteredFraction * counts[rendition] / cohort_count
                                  : 0;
    for (Cohort cohort = Cohort::FromClockOrigin(now - duration, span); cohort.start_time <= now;
         cohort.start_time += span) {
      double& count = cohorts[{cohort, rendition}].eventual_count;
      count = std::max(count, seek_count);
    }
  }
  for (auto& [cohort_key, demand] : cohorts) {
    std::tie(target.cohort, target.rendition) = cohort_key;
    if (span > 0s && now > target.cohort.end_time() + duration) continue;
    demand.target = target;
    demand.needs_seek_copies = needs_seek_copies;
    demand.audience_count = audience_count;
    demands.push_back(std::move(demand));
  }
}

}  // namespace wavelength
