#include "controller/core/calls/problems.h"

#include "catalog/title_registry.h"

namespace wavelength {
namespace {

ProblemReason ToProblemReason(RefusalReason reason) {
  switch (reason) {
    case RefusalReason::kPositionPastEnd:
      return ProblemReason::kPositionPastEnd;
    case RefusalReason::kBufferTooSmall:
      return ProblemReason::kBufferTooSmall;
    case RefusalReason::kAccessRateTooLow:
      return ProblemReason::kAccessRateTooLow;
    case RefusalReason::kNoBackup:
      return ProblemReason::kNoBackup;
    case RefusalReason::kNoCpuTime:
      return ProblemReason::kNoCpuTime;
    case RefusalReason::kQueueFull:
      return ProblemReason::kQueueFull;
    case RefusalReason::kNodeUnavailable:
      return ProblemReason::kNodeUnavailable;
    case RefusalReason::kNoCapacity:
    case RefusalReason::kUnmeasured:
      break;
  }
  return ProblemReason::kNoCapacity;
}

}  // namespace

Problem ToProblem(const Refusal& refusal, const NodeTable& nodes) {
  return {.reason = ToProblemReason(refusal.reason),
          .detail = refusal.detail,
          .resource = refusal.resource ? nodes.FormatResource(*refusal.resource) : "",
          .retry_after = refusal.retry_after,
          .stream_size = refusal.stream_size};
}

Problem MakeTitleReloadingProblem(std::string_view title_id) {
  return MakeTransientProblem(
      ProblemReason::kNodeUnavailable,
      fmt::format("the controller has no intact catalog file of title \"{}\" yet", title_id));
}

Problem MakeTitleDamagedProblem(const PlacedTitle& placed) {
  return {ProblemReason::kTitleDamaged,
          fmt::format("no origin has an intact copy of title \"{}\"", placed.title->id())};
}

Problem MakeTransientProblem(ProblemReason reason, std::string detail) {
  return {.reason = reason, .detail = std::move(detail), .retry_after = 1s};
}

}  // namespace wavelength
