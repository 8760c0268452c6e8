#include "controller/core/calls/rights_policy.h"

#include "base/quoted_text.h"

namespace wavelength {

std::optional<Problem> CheckTitleAccess(const std::string& title_id, const TitleRights* rights,
                                        const ViewerScope& scope, Duration unix_time) {
  // The scope comes first: a viewer whom it excludes would wait for the window in vain.
  if (std::optional<Problem> problem = CheckViewerScope(title_id, rights, scope)) return problem;
  if (rights && rights->IsEmbargoed(unix_time)) {
    return Problem{ProblemReason::kTitleNotYetAvailable,
                   fmt::format("title {} is available from {}", QuoteText(title_id),
                               FormatWindowBound(rights->available_from.value()))};
  }
  if (rights && rights->HasExpired(unix_time)) {
    return Problem{ProblemReason::kTitleExpired,
                   fmt::format("title {} was available until {}", QuoteText(title_id),
                               FormatWindowBound(rights->available_until.value()))};
  }
  return std::nullopt;
}

std::optional<Problem> CheckViewerScope(const std::string& title_id, const TitleRights* rights,
                                        const ViewerScope& scope) {
  if (rights && !rights->MatchTerritory(scope.territories)) {
    return Problem{
        ProblemReason::kOutsideTerritory,
        fmt::format("the request's address is in no territory of title {}", QuoteText(title_id))};
  }
  if (scope.title_ids && std::ranges::count(*scope.title_ids, title_id) == 0) {
    return Problem{ProblemReason::kNotEntitled,
                   fmt::format("the viewer token does not name title {}", QuoteText(title_id))};
  }
  return std::nullopt;
}

bool RequestsMedia(const StreamCall& call) {
  switch (call.kind) {
    case StreamCallKind::kPause:
    case StreamCallKind::kStop:
    case StreamCallKind::kTakeDown:
      return false;
    case StreamCallKind::kHeartbeat:
      return call.is_probe;
    default:
      return true;
  }
}

Duration ComputeFinishDeadline(Duration available_until, const Title& title) {
  return available_until + 2 * title.duration();
}

std::optional<pb::ChangeCause> FindWindowEndCause(const TitleRights* rights, const Title& title,
                                                  bool is_queued, Duration unix_time) {
  if (!rights) return std::nullopt;
  if (rights->IsEmbargoed(unix_time + (is_queued ? 0s : kMaxClockDifference))) {
    return pb::CAUSE_TITLE_NOT_YET_AVAILABLE;
  }
  const std::optional<Duration>& until = rights->available_until;
  if (until && unix_time >= (is_queued ? *until : ComputeFinishDeadline(*until, title))) {
    return pb::CAUSE_TITLE_EXPIRED;
  }
  return std::nullopt;
}

}  // namespace wavelength
