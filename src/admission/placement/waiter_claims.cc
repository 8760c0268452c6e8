#include "admission/placement/waiter_claims.h"

#include "admission/replanning/fill_shedder.h"

namespace wavelength {
namespace {

// A prompt start can need this multiple of its curve rate; see journal/bursts.md.
constexpr int kStartRateMultiple = 2;

// What a resume above the lowest rendition leaves for the other shards. They cannot report their
// suspended streams before the first resumes, so it assumes that they need their highest load.
LoadUnits ComputeOtherShardsClaim(const LedgerResource& link, LedgerTime now) {
  const OtherShards others = link.budget.GetOtherShards(now);
  if (!link.waiters.Contains(WaiterKind::kReturningViewer) &&
      !link.waiters.Contains(WaiterKind::kOversizedViewer) && !others.has_returning_viewers)
    return 0;
  return std::max(link.budget.max_other_shards_load - others.limit, 0);
}

}  // namespace

void AwaitRendition(Ledger& ledger, const PlannedStream& stream, uint32_t rendition,
                    ResourceId resource, WaiterKind kind) {
  const Rate rate = stream.GetCurveRate(rendition) * kStartRateMultiple;
  ledger.AddWaiter(resource, stream.id, kind, rate,
                   kind == WaiterKind::kUpgrade ? Rate() : stream.GetFloor());
}

WaiterKind ClassifyChange(const PlannedStream& stream, const Reservation& draft,
                          Priority priority) {
  using enum WaiterKind;
  const Reservation& former = stream.reservation;
  if (priority == Priority::kAdmission) return kPlay;
  if (draft.is_cache_fill()) {
    if (priority <= Priority::kChange)
      return priority == Priority::kChange ? kStoppedFill : kCacheFill;
    return former.has_path() && IsFillStopped(stream) ? kStoppedLowestFill : kFailover;
  }
  const bool is_lowest = draft.rendition() == stream.renditions.lowest;
  if (former.state == pb::STREAM_SUSPENDED) {
    return is_lowest || priority > Priority::kChange ? kReturningViewer : kUpgrade;
  }
  const bool is_interrupted = former.send && draft.GetStartPoint().offset > 0_B;
  if (!former.cohort.is_whole() && !draft.is_cached() && !is_interrupted &&
      priority != Priority::kUpgrade) {
    return kWindowViewer;
  }
  // The refusal of such a move costs only quality, because the lowest rendition is cached too.
  const bool leaves_cache = former.is_cached() && !draft.is_cached() && !is_lowest;
  if (priority == Priority::kUpgrade) return kUpgrade;
  return leaves_cache && priority <= Priority::kUrgent ? kBackup : kFailover;
}

WaiterClaim SumClaimsAhead(const Ledger& ledger, const StreamTable& streams,
                           const PlannedStream& stream, WaiterKind kind,
                           const LedgerResource& resource) {
  WaiterClaim sum = resource.waiters.SumClaimsAhead(kind);
  // A suspended stream has no path, and enters a list only once it is refused. So the first resumes
  // assume that all others need their links. If they do not, upgrades follow.
  if (kind == WaiterKind::kUpgrade && stream.reservation.state == pb::STREAM_SUSPENDED &&
      resource.is_link()) {
    const Rate other_floors = streams.suspended_floor() - stream.GetFloor();
    sum.load += ledger.scale().ConvertLoad((other_floors * kStartRateMultiple).count()) -
                resource.waiters.GetClaim(WaiterKind::kReturningViewer).load -
                resource.waiters.GetClaim(WaiterKind::kOversizedViewer).load +
                ComputeOtherShardsClaim(resource, ledger.now());
  }
  const int64_t limit = resource.budget.limit;
  return {std::min(sum.load, limit), std::min(sum.floor, limit)};
}

}  // namespace wavelength
