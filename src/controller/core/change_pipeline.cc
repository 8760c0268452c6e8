#include "controller/core/change_pipeline.h"

#include <ranges>

#include "base/check.h"

namespace wavelength {
namespace {

// A generation is the epoch and a counter, so a plan that a deposed leader prepared and never
// logged cannot be mistaken for a logged one.
constexpr int kGenerationCounterBits = 40;
// Covers two rounds of renegotiation. A change that still lacks free capacity is then planned
// again.
constexpr Duration kMaxDeferralTime = 250ms;

// Whether the viewer must get a new media token and connection for the changed stream.
bool NeedsNewConnection(const StreamChange& change, const ChangeDetails& details,
                        bool keeps_relay) {
  if (!keeps_relay || details.is_reconnect || change.cause == pb::CAUSE_SEEK) return true;
  return change.clock_mode != pb::CLOCK_STOPPED && details.live_splices &&
         details.live_splices->empty();
}

// A suspended or parked stream that returns may use the spare, unlike a new one.
bool FitsAtLogTime(LeaderContext& context, StreamId id, pb::ChangeCause cause) {
  const LedgerTime now = context.ledger_time();
  const bool is_returning = cause == pb::CAUSE_RESUME || cause == pb::CAUSE_SEEK;
  return context.planner.FitsMeasuredCapacity(id, now) ||
         (is_returning && context.planner.CheckPathLoad(id, now) == PathLoad::kFits);
}

}  // namespace

ChangePipeline::ChangePipeline(LeaderContext& context, LogWriter& log, NodeSessions& sessions,
                               ViewerMonitor& viewers)
    : context_(context),
      log_(log),
      sessions_(sessions),
      viewers_(viewers),
      last_generation_(context.epoch << kGenerationCounterBits) {}

void ChangePipeline::SubmitChange(const StreamChange& change, ChangeDetails details,
                                  Callback on_done) {
  const StreamId id = change.stream_id;
  const StreamSummary summary = context_.planner.SummarizeStream(id);
  PendingChange& pending = CreatePendingChange(change, summary, std::move(details));
  if (on_done) pending.callbacks.push_back(std::move(on_done));

  // A change that only gives up capacity needs no node's consent.
  const bool needs_relay = summary.state == pb::STREAM_ADMITTED;
  if (pending.relay && sessions_.IsUp(*pending.relay)) {
    pb::StreamPlan& plan = *sessions_.GetNextCommand(*pending.relay).add_prepares();
    context_.planner.WritePlan(change, plan);
    plan.set_generation(pending.revision.generation);
    plan.set_min_token_generation(pending.revision.min_token_generation);
  } else if (needs_relay) {
    return AbortChange(id);
  }
  if (!needs_relay) return AppendToLog(id, pending);

  AwaitAcknowledgement(id, pending, *pending.relay);
  // A stream that reads from a cache fill can be admitted while its origin is not up.
  if (pending.is_admission && sessions_.IsUp(summary.path->origin)) {
    AwaitAcknowledgement(id, pending, summary.path->origin);
  }
}

ChangePipeline::PendingChange& ChangePipeline::CreatePendingChange(const StreamChange& change,
                                                                   const StreamSummary& summary,
                                                                   ChangeDetails details) {
  const StreamId id = change.stream_id;
  const StreamEntry* entry = context_.state.FindStream(id);
  if (!entry) entry = &context_.state.AddStream(id, "", 0);
  const auto [position, is_new] = pending_.try_emplace(id, std::make_unique<PendingChange>());
  WL_CHECK(is_new);
  PendingChange& pending = *position->second;
  pending.clock_mode = change.clock_mode;
  pending.is_ending = summary.state == pb::STREAM_ENDED;
  if (summary.path) pending.relay = summary.path->relay;
  pending.is_admission = summary.path && !entry->relay;

  StreamRevision& revision = pending.revision = entry->revision;
  revision.generation = ++last_generation_;
  revision.cause = change.cause;
  revision.call_sequence = std::max(revision.call_sequence, details.call_sequence);
  if (change.cause == pb::CAUSE_SEEK) ++revision.playback_index;
  if (NeedsNewConnection(change, details, pending.relay == entry->relay)) {
    revision.min_token_generation = revision.generation;
  }
  if (details.live_splices) {
    const bool is_switch =
        !details.live_splices->empty() &&
        !HaveSameLastSplice(*details.live_splices,
                            context_.planner.EstimateProgress(id, context_.ledger_time()).splices);
    revision.previous_splices = is_switch ? std::move(*details.live_splices) : SpliceList();
  }
  return pending;
}

void ChangePipeline::AwaitChange(StreamId id, Callback on_done) {
  pending_.at(id)->callbacks.push_back(std::move(on_done));
}

void ChangePipeline::AwaitAcknowledgement(StreamId id, PendingChange& pending, NodeIndex node) {
  ++pending.missing_acknowledgement_count;
  sessions_.AwaitAcknowledgement(
      node, [this, id, generation = pending.revision.generation](bool is_acknowledged) {
        PendingChange* change = FindUnloggedChange(id, generation);
        if (!change) return;
        if (!is_acknowledged) return AbortChange(id);
        if (--change->missing_acknowledgement_count == 0) HandleAcknowledged(id, *change);
      });
}

void ChangePipeline::HandleRejection(StreamId id, uint64_t generation) {
  if (FindUnloggedChange(id, generation)) AbortChange(id);
}

ChangePipeline::PendingChange* ChangePipeline::FindUnloggedChange(StreamId id,
                                                                  uint64_t generation) {
  const auto found = pending_.find(id);
  if (found == pending_.end()) return nullptr;
  PendingChange& pending = *found->second;
  const bool is_unlogged = pending.missing_acknowledgement_count > 0;
  return is_unlogged && pending.revision.generation == generation ? &pending : nullptr;
}

void ChangePipeline::HandleAcknowledged(StreamId id, PendingChange& pending) {
  if (pending.is_admission || pending.revision.cause == pb::CAUSE_CAPACITY_DROP ||
      context_.planner.CheckPathLoad(id, context_.ledger_time()) == PathLoad::kFits) {
    return AppendToLog(id, pending);
  }
  deferred_.push_back({.id = id, .deadline = context_.now + kMaxDeferralTime});
}

void ChangePipeline::RunTimers() {
  if (deferred_.empty()) return;
  // The first change that may yet be aborted, and so release nothing.
  uint64_t uncertain_generation = FindFirstUnacknowledgedGeneration();
  // The newest come first, because each abort can release capacity for the older ones.
  std::vector<DeferredChange> changes = std::exchange(deferred_, {});
  std::vector<DeferredChange> remaining_changes;  // The newest first.
  for (DeferredChange& change : std::views::reverse(changes)) {
    const PathLoad load = context_.planner.CheckPathLoad(change.id, context_.ledger_time());
    const bool is_due = context_.now >= change.deadline;
    if (load == PathLoad::kFits || (is_due && MayExceedPath(change.id))) {
      change.required_generation = 0;
    } else if (load == PathLoad::kFitsWithoutHolds) {
      change.required_generation = std::min(change.required_generation, last_generation_);
    } else {
      change.required_generation = UINT64_MAX;
      uncertain_generation =
          std::min(uncertain_generation, pending_.at(change.id)->revision.generation);
      if (is_due) {
        AbortChange(change.id);
        continue;
      }
    }
    remaining_changes.push_back(change);
  }
  for (const DeferredChange& change : std::views::reverse(remaining_changes)) {
    if (change.required_generation < uncertain_generation) {
      AppendToLog(change.id, *pending_.at(change.id));
    } else {
      deferred_.push_back(change);
    }
  }
}

// After a drop, the log exceeds the link until the renegotiation ends, with or without this change.
// But a seek to another relay can be planned again on the present one, where it still has its
// floor.
bool ChangePipeline::MayExceedPath(StreamId id) const {
  const PendingChange& pending = *pending_.at(id);
  const std::optional<NodeIndex> relay = context_.state.FindStream(id)->relay;
  const bool is_optional_move = pending.revision.cause == pb::CAUSE_SEEK && relay &&
                                relay != pending.relay && sessions_.IsUp(*relay);
  const StreamPath path = *context_.planner.SummarizeStream(id).path;
  return !is_optional_move && context_.nodes.IsPathCongested(path, context_.ledger_time());
}

// Admissions are ignored, because they release nothing.
uint64_t ChangePipeline::FindFirstUnacknowledgedGeneration() const {
  uint64_t generation = last_generation_ + 1;
  for (const auto& [id, pending] : pending_) {
    if (pending->missing_acknowledgement_count > 0 && !pending->is_admission)
      generation = std::min(generation, pending->revision.generation);
  }
  return generation;
}

void ChangePipeline::AppendToLog(StreamId id, PendingChange& pending) {
  // Capacities enter the log as they arrive, so this admission is checked against exactly the
  // capacity records that precede it.
  if (pending.is_admission && !FitsAtLogTime(context_, id, pending.revision.cause)) {
    return AbortChange(id);
  }
  const auto write_record = [&](pb::LogRecord& record) {
    WriteStreamRecord(context_.state, id, pending.revision, *record.mutable_stream());
  };
  log_.AppendInPlace(write_record, [this, id] { CommitChange(id); });
}

void ChangePipeline::CommitChange(StreamId id) {
  const std::unique_ptr<PendingChange> pending = ExtractChange(id);
  StreamEntry& entry = *context_.state.FindStream(id);
  const uint64_t generation = pending->revision.generation;
  const bool needs_new_connection = pending->revision.min_token_generation == generation;
  if (needs_new_connection && entry.is_connected) viewers_.RecordDisconnection(entry, context_.now);

  const CapacityHold hold = context_.planner.ConfirmChange(id);
  if (pending->relay) sessions_.SendCommit(*pending->relay, id, generation);
  if (entry.relay) {
    if (entry.relay != pending->relay) sessions_.SendRelease(*entry.relay, id, generation);
    sessions_.ReleaseHoldAfterNextCommand(*entry.relay, hold);
  } else {
    context_.planner.ReleaseHold(hold);
  }

  if (pending->is_ending) {
    context_.state.takedowns().RecordEnd(id, pending->revision.cause, context_.ledger_time());
    context_.state.EraseStream(id);
  } else {
    const pb::StreamState previous_state = entry.state;
    context_.state.SetRevision(id, std::move(pending->revision));
    if (needs_new_connection) {
      entry.unused_plan = pending->clock_mode;
      entry.last_seen_on_relay = context_.now;
    } else {
      entry.unused_plan.reset();
    }
    if (entry.state != previous_state) viewers_.HandleStateChange(entry, previous_state);
  }
  for (const Callback& callback : pending->callbacks) callback(true);
}

void ChangePipeline::AbortChange(StreamId id) {
  const std::unique_ptr<PendingChange> pending = ExtractChange(id);
  context_.planner.AbortChange(id, context_.ledger_time());
  if (context_.state.FindStream(id)->revision.generation == 0) context_.state.EraseStream(id);
  for (const Callback& callback : pending->callbacks) callback(false);
}

std::unique_ptr<ChangePipeline::PendingChange> ChangePipeline::ExtractChange(StreamId id) {
  const auto found = pending_.find(id);
  std::unique_ptr<PendingChange> pending = std::move(found->second);
  pending_.erase(found);
  return pending;
}

}  // namespace wavelength
