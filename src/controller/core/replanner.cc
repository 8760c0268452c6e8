#include "controller/core/replanner.h"

namespace wavelength {
namespace {

constexpr Duration kResumeInterval = 500ms;
// A suspended player waits this long for its own relay while another has capacity. It may be able
// to reconnect although it has not said so.
constexpr Duration kMaxOwnRelayWait = 15s;

// Whether a suspended stream has waited for kMaxOwnRelayWait, and fits if it reconnects.
bool ShouldReconnect(LeaderContext& context, StreamProgress progress) {
  const LedgerTime now = context.ledger_time();
  const StreamSummary summary = context.planner.SummarizeStream(progress.stream_id);
  if (summary.state != pb::STREAM_SUSPENDED || now - summary.planned_at < kMaxOwnRelayWait) {
    return false;
  }
  progress.parked_relay.reset();
  progress.is_connected = false;
  if (std::holds_alternative<Refusal>(
          context.planner.ContinueStream(progress, std::nullopt, now))) {
    return false;
  }
  context.planner.AbortChange(progress.stream_id, now);
  return true;
}

}  // namespace

void Replanner::RequestReplan(StreamId id, ReplanReason reason) {
  if (const StreamEntry* entry = context_.state.FindStream(id)) {
    requests_[id] = {reason, entry->revision.generation};
  }
}

void Replanner::RequestResumes() {
  if (context_.now < next_resume_time_) return;
  next_resume_time_ = context_.now + kResumeInterval;
  if (context_.state.CountStreams(pb::STREAM_SUSPENDED) == 0) return;
  for (const auto& [relay, id] : context_.state.streams_by_parked_relay()) {
    const StreamEntry& entry = *context_.state.FindStream(id);
    if (entry.state == pb::STREAM_SUSPENDED && entry.is_connected) {
      RequestReplan(id, ReplanReason::kOffPlan);
    }
  }
}

Replanner::Requests Replanner::TakeRequests(size_t max_count) {
  Requests requests;
  while (!requests_.empty() && requests.size() < max_count) {
    const auto next = requests_.upper_bound(last_taken_id_);
    Requests::node_type request =
        requests_.extract(next == requests_.end() ? requests_.begin() : next);
    last_taken_id_ = request.key();
    requests.insert(std::move(request));
  }
  return requests;
}

void Replanner::StartRound() {
  if (is_round_running_) return;
  is_round_due_ = false;
  RequestResumes();
  const size_t batch_size = context_.batch_sizer.size();
  std::vector<StreamId> ids =
      context_.planner.SelectStreamsToReplan(context_.ledger_time(), batch_size);
  // Clearing a link has a deadline, and most reported streams keep playing while they wait.
  Requests requests = TakeRequests(batch_size - std::min(ids.size(), batch_size * 3 / 4));
  for (const auto& [id, request] : requests) ids.push_back(id);
  if (ids.empty()) return;
  is_round_running_ = true;
  queries_.QueryStreams(ids, [this, requests = std::move(requests)](auto answers) {
    FinishRound(requests, std::move(answers));
  });
}

void Replanner::FinishRound(const Requests& requests, std::vector<ReportedProgress> answers) {
  is_round_running_ = false;
  is_round_due_ = answers.size() >= BatchSizer::kMinSize / 2;
  Requests unserved = requests;
  Duration round_trip{};
  std::vector<StreamProgress> streams;
  boost::unordered_flat_map<StreamId, std::pair<size_t, const Request*>> index_and_request;
  for (ReportedProgress& answer : answers) {
    const StreamId id = answer.progress.stream_id;
    if (changes_.IsPending(id)) continue;
    const Request* request = unserved.erase(id) > 0 ? &requests.at(id) : nullptr;
    if (answer.progress.parked_relay) {
      if (request && answer.progress.is_connected && !answer.progress.is_clock_running) {
        ResumeStream(*request, answer);
      }
      continue;
    }
    if (request && ChangePauseState(*request, answer)) continue;
    const bool has_missed_plan = answer.relay_generation < answer.logged_generation;
    if (answer.progress.is_connected || context_.state.FindStream(id)->is_cache_fill) {
      answer.progress.is_off_plan =
          has_missed_plan || (request && request->reason == ReplanReason::kOffPlan &&
                              request->generation == answer.logged_generation);
    } else if (has_missed_plan) {
      // The viewer gets a new plan when it returns. The relay's plan may be of an earlier playback.
      answer.progress = context_.planner.EstimateProgress(id, context_.ledger_time());
      answer.progress.is_unknown_to_relay = answer.relay_generation == 0;
    }
    // The mean includes this leader's own delays, and would lengthen its batches further.
    const NodeEntry& relay = context_.nodes[*context_.state.FindStream(id)->relay];
    round_trip = std::max(round_trip, relay.round_trip.min_round_trip());
    index_and_request[id] = {streams.size(), request};
    streams.push_back(std::move(answer.progress));
  }

  context_.batch_sizer.BeginBatch(streams.size(), round_trip, context_.now);
  for (const StreamChange& change :
       context_.planner.ReplanStreams(streams, context_.ledger_time())) {
    const auto found = index_and_request.find(change.stream_id);
    if (found == index_and_request.end()) {
      changes_.SubmitChange(change);
    } else {
      SubmitChange(change, streams[found->second.first], found->second.second);
    }
  }

  for (const auto& [id, request] : unserved) {
    const StreamEntry* entry = context_.state.FindStream(id);
    if (entry && entry->is_connected) requests_.emplace(id, request);
  }
}

bool Replanner::ChangePauseState(const Request& request, const ReportedProgress& answer) {
  const StreamProgress& progress = answer.progress;
  const LedgerTime now = context_.ledger_time();
  const bool is_paused = context_.state.FindStream(progress.stream_id)->state == pb::STREAM_PAUSED;
  const bool is_blocked = request.reason == ReplanReason::kBlocked && !progress.is_clock_running;
  if (!progress.is_connected) return is_paused;

  if (is_paused ? answer.relay_generation < answer.logged_generation : is_blocked) {
    SubmitChange(context_.planner.PauseStream(progress, now), progress, &request);
    return true;
  }
  if (is_paused) ResumeStream(request, answer);
  return is_paused;
}

// After a refusal, the relay or RequestResumes repeats the request.
void Replanner::ResumeStream(const Request& request, const ReportedProgress& answer) {
  if (request.reason != ReplanReason::kOffPlan || request.generation != answer.logged_generation) {
    return;
  }
  const PlanOutcome outcome =
      context_.planner.ContinueStream(answer.progress, std::nullopt, context_.ledger_time());
  if (const auto* change = std::get_if<StreamChange>(&outcome)) {
    SubmitChange(*change, answer.progress, &request);
  } else if (ShouldReconnect(context_, answer.progress)) {
    changes_.ResetKeptConnection(*context_.state.FindStream(answer.progress.stream_id));
  }
}

void Replanner::SubmitChange(const StreamChange& change, const StreamProgress& progress,
                             const Request* request) {
  ChangePipeline::Callback on_done;
  if (request) {
    on_done = [this, id = change.stream_id, reason = request->reason](bool is_durable) {
      if (!is_durable) RequestReplan(id, reason);
    };
  }
  // A viewer learns of a longer startup only when it connects.
  const bool is_reconnect =
      change.cause == pb::CAUSE_CAPACITY_DROP && change.clock_mode == pb::CLOCK_STARTS_ON_CONNECT;
  // Even a viewer that is not connected may connect with its token before the commit.
  changes_.SubmitChange(change,
                        {.live_splices = progress.splices,
                         .resolves_switches = progress.is_connected,
                         .is_reconnect = is_reconnect,
                         .is_from_report = true},
                        std::move(on_done));
}

}  // namespace wavelength
