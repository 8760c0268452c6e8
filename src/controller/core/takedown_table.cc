#include "controller/core/takedown_table.h"

namespace wavelength {
namespace {

// A paused stock player makes no call until it has played its buffer. Later it gets unknown_stream.
constexpr Duration kRetention = 1h;

}  // namespace

void TakedownTable::RecordEnd(StreamId id, pb::ChangeCause cause, LedgerTime now) {
  if (cause != pb::CAUSE_TITLE_TAKEDOWN && cause != pb::CAUSE_STREAM_TAKEDOWN &&
      cause != pb::CAUSE_TITLE_UNAVAILABLE && cause != pb::CAUSE_TITLE_EXPIRED &&
      cause != pb::CAUSE_TITLE_NOT_YET_AVAILABLE) {
    return;
  }
  if (causes_.emplace(id, cause).second) expiries_.emplace_back(now + kRetention, id);
}

void TakedownTable::EraseExpired(LedgerTime now) {
  for (; !expiries_.empty() && expiries_.front().first <= now; expiries_.pop_front()) {
    causes_.erase(expiries_.front().second);
  }
}

std::optional<pb::ChangeCause> TakedownTable::FindCause(StreamId id) const {
  const auto found = causes_.find(id);
  return found == causes_.end() ? std::nullopt : std::optional(found->second);
}

Problem MakeTakedownProblem(pb::ChangeCause cause) {
  if (cause == pb::CAUSE_TITLE_TAKEDOWN) {
    return {ProblemReason::kTitleTakenDown, "an operator has taken the title down"};
  }
  if (cause == pb::CAUSE_TITLE_EXPIRED) {
    return {ProblemReason::kTitleExpired, "the title's availability window has ended"};
  }
  if (cause == pb::CAUSE_TITLE_NOT_YET_AVAILABLE) {
    return {ProblemReason::kTitleNotYetAvailable, "an operator has put the title under embargo"};
  }
  if (cause == pb::CAUSE_TITLE_UNAVAILABLE) {
    return {ProblemReason::kUnknownStream,
            "the stream has ended, because its version of the title is no longer available"};
  }
  return {ProblemReason::kStreamTakenDown, "an operator has ended the stream"};
}

}  // namespace wavelength
