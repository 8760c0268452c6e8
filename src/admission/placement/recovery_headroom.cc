#include "admission/placement/recovery_headroom.h"

namespace wavelength {
namespace {

// A prompt resume can need this multiple of its floor; see journal/bursts.md.
constexpr int kResumeFloorMultiple = 2;

bool IsLowestRendition(const PlannedStream& stream, const Reservation& draft) {
  return draft.rendition() ==
         (draft.is_cache_fill() ? stream.ladder.size() - 1 : stream.renditions.lowest);
}

// Whether a refusal of `draft`, which is above the lowest rendition, costs only quality.
bool IsOptionalChange(const Reservation& former, const Reservation& draft, Priority priority) {
  if (former.is_cached() && !draft.is_cached()) return priority <= Priority::kUrgent;
  if (former.state == pb::STREAM_SUSPENDED || draft.is_cache_fill()) {
    return priority <= Priority::kChange;
  }
  return priority == Priority::kUpgrade;
}

// What a resume above the lowest rendition leaves for the other shards. They cannot report their
// suspended streams before the first resumes, so it assumes that they need their highest load.
LoadUnits ComputeOtherShardsHeadroom(const ResourceBudget& budget, LedgerTime now) {
  const OtherShards others = budget.GetOtherShards(now);
  if (now >= budget.resume_refused_until && !others.has_returning_viewers) return 0;
  return std::max(budget.max_other_shards_load - others.limit, 0);
}

}  // namespace

LoadUnits ComputeRecoveryHeadroom(const Ledger& ledger, const StreamTable& streams,
                                  const PlannedStream& stream, const Reservation& draft,
                                  Priority priority, const LedgerResource& resource) {
  const ResourceBudget& budget = resource.budget;
  const StoppedFill& fill = budget.stopped_fill;
  if (!resource.is_link() || (streams.suspended_floor() == Rate() && fill.rate == Rate())) return 0;
  const bool is_resume = stream.reservation.state == pb::STREAM_SUSPENDED;
  Rate headroom;
  LoadUnits other_shards_headroom = 0;
  if (IsLowestRendition(stream, draft) || !IsOptionalChange(stream.reservation, draft, priority)) {
    // Such a fill serves more viewers than the resumes that would take its capacity.
    if (is_resume && fill.is_lowest_rendition) headroom = fill.rate;
  } else {
    if (!draft.is_cache_fill()) headroom = fill.rate;
    if (is_resume) other_shards_headroom = ComputeOtherShardsHeadroom(budget, ledger.now());
    // A suspended stream has no path, so a resume assumes that all others need its links. If they
    // do not, it is upgraded.
    if (is_resume || ledger.now() < budget.resume_refused_until) {
      headroom += (streams.suspended_floor() - (is_resume ? stream.GetFloor() : Rate())) *
                  kResumeFloorMultiple;
    }
  }
  return std::min(ledger.scale().ConvertLoad(headroom.count()),
                  budget.limit - other_shards_headroom) +
         other_shards_headroom;
}

}  // namespace wavelength
