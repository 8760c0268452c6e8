#pragma once

#include <map>

#include "controller/core/change_pipeline.h"
#include "controller/core/nodes/progress_queries.h"

namespace wavelength {

enum class ReplanReason {
  kMissedPlan,  // The relay executes an older plan than the logged one.
  kOffPlan,     // See pb::REPORT_OFF_PLAN.
  kBlocked,     // See pb::REPORT_BLOCKED.
};

// Plans streams again from their actual progress: those that the planner selects for an
// overcommitment, a drain or an upgrade, and those that relays report. One round runs at a time.
class Replanner {
 public:
  Replanner(LeaderContext& context, ProgressQueries& queries, ChangePipeline& changes)
      : context_(context), queries_(queries), changes_(changes) {}

  void RequestReplan(StreamId id, ReplanReason reason);
  // Does nothing during a round.
  void StartRound();
  // True after a large round, whose successor should not wait for the next timer.
  bool is_round_due() const { return is_round_due_; }

 private:
  struct Request {
    ReplanReason reason;
    uint64_t generation;  // The stream's generation at the time of the request.
  };
  using Requests = std::map<StreamId, Request>;

  // A suspended player that has kept its connection makes no call, and its relay no report.
  void RequestResumes();
  // Successive calls take turns through a long list.
  Requests TakeRequests(size_t max_count);
  void FinishRound(const Requests& requests, std::vector<ReportedProgress> answers);
  // Handles a request that pauses or resumes its stream; returns false for any other.
  bool ChangePauseState(const Request& request, const ReportedProgress& answer);
  // Does nothing unless `request` says that the viewer reads again.
  void ResumeStream(const Request& request, const ReportedProgress& answer);
  void SubmitChange(const StreamChange& change, const StreamProgress& progress,
                    const Request* request);

  LeaderContext& context_;
  ProgressQueries& queries_;
  ChangePipeline& changes_;
  Requests requests_;
  StreamId last_taken_id_ = 0;
  Instant next_resume_time_;
  bool is_round_running_ = false;
  bool is_round_due_ = false;
};

}  // namespace wavelength
