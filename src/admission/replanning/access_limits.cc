#include "admission/replanning/access_limits.h"

#include "protocol/access_limit.h"

namespace wavelength {
namespace {

// The rest of the link rebuilds the guard time that the viewer has lost.
constexpr double kMaxLinkFraction = 0.9;
// A relay sends no more than the link carries, for at most this long until it has the new plan.
constexpr Duration kMaxCommitDelay = 400ms;

// The renditions that the client's own statements permit.
void RestoreRenditions(PlannedStream& stream) { std::ignore = SetPlayableRenditions(stream); }

}  // namespace

void AccessLimits::SetLimit(StreamId id, Rate rate) {
  StreamTableEntry& entry = streams_.GetEntry(id);
  PlannedStream& stream = *entry.stream;
  // A link that the stream shares with others may have caused the delay.
  const auto is_congested = [&](const Claim& claim) {
    return ledger_.now() < claim.resource->budget.congested_until ||
           claim.resource->FindOvercommitment() > 0;
  };
  if (!entry.is_playing ||
      std::ranges::any_of(ledger_.ListPrimaryClaims(stream.reservation), is_congested)) {
    return;
  }
  Limit& limit = limits_[id];
  expiries_.erase({limit.expiry, id});
  limit.rate = rate;
  limit.expiry = ledger_.now() + kAccessLimitLifetime;
  expiries_.emplace(limit.expiry, id);

  RestoreRenditions(stream);
  auto& [best, lowest] = stream.renditions;
  while (best < lowest && stream.GetCurveRate(best) > rate.ScaleBy(kMaxLinkFraction)) ++best;
  entry.is_degraded = IsDegraded(stream);
  if (stream.reservation.rendition() < best && !std::exchange(limit.is_exceeding, true)) {
    exceeding_ids_.push_back(id);
  }
}

Rate AccessLimits::GetLimit(StreamId id) const {
  const auto limit = limits_.find(id);
  return limit == limits_.end() ? Rate() : limit->second.rate;
}

void AccessLimits::SelectStreams(std::vector<StreamId>& ids, size_t max_count) {
  while (!expiries_.empty() && expiries_.begin()->first <= ledger_.now()) {
    const StreamId id = expiries_.extract(expiries_.begin()).value().second;
    limits_.erase(id);
    if (streams_.Find(id) == nullptr) continue;
    StreamTableEntry& entry = streams_.GetEntry(id);
    RestoreRenditions(*entry.stream);
    entry.is_degraded = IsDegraded(*entry.stream);
  }
  for (; max_count > 0 && !exceeding_ids_.empty(); exceeding_ids_.pop_front()) {
    const auto limit = limits_.find(exceeding_ids_.front());
    if (limit == limits_.end()) continue;
    limit->second.is_exceeding = false;
    if (streams_.Find(limit->first) == nullptr) continue;
    ids.push_back(limit->first);
    --max_count;
  }
}

bool AccessLimits::EnforceLimit(ReportedStream& reported) {
  const PlannedStream& stream = *reported.stream;
  const auto limit = limits_.find(stream.id);
  if (limit == limits_.end() || stream.reservation.rendition() >= stream.renditions.best)
    return false;
  if (!reported.CanChangeSchedule()) return true;
  // The relay is behind the schedule, so an earlier keyframe is still unsent.
  PlaybackPosition position = reported.position;
  const Duration report_age = ledger_.now() + kAccessLimitLifetime - limit->second.expiry;
  const Duration send_time = report_age < kAccessReportHoldTime / 2 ? 0s : kMaxCommitDelay;
  position.min_switch_offset =
      std::min(position.min_switch_offset, position.offset + limit->second.rate * send_time);
  const auto try_downgrade = [&](const SendOptions& schedule) {
    return !placer_.PlanRendition(stream, position, stream.renditions.best, {Priority::kUrgent},
                                  schedule);
  };
  pb::ChangeCause cause = pb::CAUSE_CAPACITY_DROP;
  if (!try_downgrade({}) && !try_downgrade(kDowngradeOptions) && !try_downgrade({kMinGuardTime})) {
    // No schedule follows a running clock from an empty buffer. A set-top client locates after its
    // stall, but a stock player only waits, so its clock restarts at the video that it has.
    if (!stream.is_stock_player) return true;
    position.clock += std::min(reported.EstimateBufferedTime(), 0us);
    position.clock_origin.reset();
    if (!try_downgrade({})) return true;
    reported.position = position;
    cause = pb::CAUSE_OFF_PLAN;  // A capacity drop that restarts a clock resets the connection.
  }
  reported.RecordChange(cause);
  reported.change->plan_option = kSlowAccessPlanOption;
  return true;
}

}  // namespace wavelength
