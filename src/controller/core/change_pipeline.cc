#include "controller/core/change_pipeline.h"

#include <ranges>

#include "base/check.h"
#include "controller/core/calls/playback_index.h"

namespace wavelength {
namespace {

// A generation is the epoch and a counter, so a plan that a deposed leader prepared and never
// logged cannot be mistaken for a logged one.
constexpr int kGenerationCounterBits = 40;
// The relay or the viewer has passed the position of an older plan, and its call has been refused.
constexpr Duration kMaxPlanAge = 2s;

// A player that cannot reconnect keeps its connection while it is parked or suspended. The relay
// then has the plan of a pause, which uses no capacity.
std::optional<NodeIndex> ChooseParkedRelay(const StreamEntry& entry, const StreamSummary& summary) {
  const bool is_stopped =
      summary.state == pb::STREAM_SUSPENDED ||
      (summary.state == pb::STREAM_PARKED && entry.state != pb::STREAM_ADMITTED);
  return is_stopped && summary.cannot_reconnect && entry.is_connected ? entry.GetViewerRelay()
                                                                      : std::nullopt;
}

// Whether the viewer must get a new media token and connection for the changed stream.
bool NeedsNewConnection(const StreamChange& change, const ChangeDetails& details,
                        bool keeps_relay) {
  if (!keeps_relay || details.is_reconnect || change.cause == pb::CAUSE_SEEK) return true;
  return change.clock_mode != pb::CLOCK_STOPPED && details.live_splices &&
         details.live_splices->empty();
}

// A suspended or parked stream that returns may use the spare, unlike a new one.
bool FitsPresentCapacity(LeaderContext& context, StreamId id, pb::ChangeCause cause) {
  const LedgerTime now = context.ledger_time();
  const bool is_returning = cause == pb::CAUSE_RESUME || cause == pb::CAUSE_SEEK;
  return context.planner.FitsMeasuredCapacity(id, now) ||
         (is_returning && context.planner.FitsWithHolds(id, now));
}

// `entry` still has the path from before the change.
std::optional<ResourceId> FindCausingResource(const StreamChange& change, const StreamEntry& entry,
                                              const NodeTable& nodes) {
  if (entry.relay && change.cause == pb::CAUSE_DRAIN && nodes[*entry.relay].is_quarantined)
    return ResourceId{*entry.relay};
  if (entry.relay && change.cause == pb::CAUSE_RELAY_FAILOVER) return ResourceId{*entry.relay};
  if (entry.relay && change.cause == pb::CAUSE_ORIGIN_FAILOVER) return ResourceId{entry.origin};
  return change.resource;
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
  const bool is_paused_by_call = change.cause == pb::CAUSE_PAUSE && !details.is_from_report;
  PendingChange& pending = CreatePendingChange(change, summary, std::move(details));
  if (on_done) pending.callbacks.push_back(std::move(on_done));
  if (const StreamId replaced_id = change.replaced_stream_id) {
    // The number supersedes delayed attempts of that stream's play, as that of a stop does.
    const uint32_t sequence = context_.state.FindStream(replaced_id)->revision.call_sequence + 1;
    CreatePendingChange({replaced_id, pb::CAUSE_STOP, pb::CLOCK_STOPPED},
                        context_.planner.SummarizeStream(replaced_id), {.call_sequence = sequence});
  }

  // A change that only gives up capacity needs no node's consent. A paused stream that moves takes
  // its floor to another relay, whose last measurement may be old.
  const StreamEntry& entry = *context_.state.FindStream(id);
  const bool needs_relay =
      summary.state == pb::STREAM_ADMITTED || (pending.relay && pending.relay != entry.relay);
  if (pending.plan_relay && sessions_.IsUp(*pending.plan_relay)) {
    PlanSource plan = context_.planner.CapturePlan(change);
    if (!summary.path) {
      plan.origin = context_.nodes[entry.origin].name();
      plan.backup_origin.clear();
    }
    plan.generation = pending.revision.generation;
    plan.min_token_generation = pending.revision.min_token_generation;
    plan.is_paused_by_call = is_paused_by_call;
    sessions_.SendPlan(*pending.plan_relay, std::move(plan));
  } else if (needs_relay) {
    return AbortChange(id);
  }
  if (!needs_relay) return releasing_ids_.push_back(id);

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
  pending.change = change;
  pending.submit_time = context_.now;
  pending.is_ending = summary.state == pb::STREAM_ENDED;
  context_.has_planned_streams |=
      summary.state == pb::STREAM_ADMITTED || summary.state == pb::STREAM_QUEUED;
  if (summary.path) pending.relay = summary.path->relay;
  pending.is_admission = summary.path && !entry->relay;
  pending.is_measured_reconnect =
      details.is_reconnect && context_.planner.FitsAfterPendingChanges(id, context_.ledger_time());

  StreamRevision& revision = pending.revision = entry->revision;
  revision.generation = ++last_generation_;
  revision.cause = change.cause;
  revision.call_sequence = std::max(revision.call_sequence, details.call_sequence);
  if (change.cause == pb::CAUSE_STOP) revision.call_sequence = details.call_sequence;
  if (change.cause == pb::CAUSE_SEEK) ++revision.playback_index;
  if (entry->revision.generation == 0) {
    revision.playback_index = ChooseFirstPlaybackIndex(revision.generation);
    revision.prober_key = details.prober_key;
  }
  revision.parked_relay = ChooseParkedRelay(*entry, summary);
  pending.plan_relay =
      summary.state == pb::STREAM_SUSPENDED ? revision.parked_relay : pending.relay;
  const auto viewer_relay = pending.relay ? pending.relay : revision.parked_relay;
  if (NeedsNewConnection(change, details, viewer_relay == entry->GetViewerRelay())) {
    revision.min_token_generation = revision.generation;
  }
  pending.inherits_histories = !details.live_splices;
  if (details.live_splices) {
    if (details.resolves_switches) revision.previous_histories.clear();
    if (!details.live_splices->empty()) {
      RecordSwitch(std::move(*details.live_splices),
                   context_.planner.EstimateProgress(id, context_.ledger_time()).splices,
                   revision.previous_histories);
    }
  }
  return pending;
}

void ChangePipeline::AwaitChange(StreamId id, Callback on_done) {
  pending_.at(id)->callbacks.push_back(std::move(on_done));
}

void ChangePipeline::ResetKeptConnection(StreamEntry& entry) {
  if (!entry.revision.parked_relay) return;
  sessions_.SendRelease(*entry.revision.parked_relay, entry.id, entry.revision.generation);
  if (entry.is_connected) viewers_.RecordDisconnection(entry, context_.now);
  StreamRevision revision = entry.revision;
  revision.parked_relay.reset();
  context_.state.SetRevision(entry.id, std::move(revision));
  LogStreamState(entry, [] {});
}

void ChangePipeline::LogStreamState(const StreamEntry& entry, LogWriter::Callback on_durable) {
  log_.AppendInPlace(
      [&](pb::LogRecord& record) {
        record.set_is_snapshot(true);
        WriteStreamRecord(context_.state, entry.id, entry.revision, *record.mutable_stream());
      },
      std::move(on_durable));
}

void ChangePipeline::ResolveSwitch(StreamEntry& entry) {
  const auto log_switch = [&](uint64_t generation) {
    log_.AppendInPlace([&](pb::LogRecord& record) {
      record.mutable_switch_applied()->set_stream_id(entry.id);
      record.mutable_switch_applied()->set_generation(generation);
    });
  };
  entry.revision.previous_histories.clear();
  log_switch(entry.revision.generation);
  // A change of only the path would restore the histories, and its relay reports no switch for it.
  const auto found = pending_.find(entry.id);
  if (found == pending_.end() || !found->second->inherits_histories) return;
  PendingChange& pending = *found->second;
  pending.revision.previous_histories.clear();
  if (pending.is_logged && !pending.is_ending) log_switch(pending.revision.generation);
}

void ChangePipeline::AwaitAcknowledgement(StreamId id, PendingChange& pending, NodeIndex node) {
  ++pending.missing_acknowledgement_count;
  pending.consenting_nodes.push_back(node);
  sessions_.AwaitAcknowledgement(
      node, [this, id, generation = pending.revision.generation](bool is_acknowledged) {
        PendingChange* change = FindUnloggedChange(id, generation);
        if (!change) return;
        if (!is_acknowledged) return AbortChange(id);
        if (--change->missing_acknowledgement_count == 0) acknowledged_ids_.push_back(id);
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

bool ChangePipeline::CanConfirmAdmission(const StreamEntry& entry) const {
  const bool is_committed = entry.revision.generation >> kGenerationCounterBits == context_.epoch ||
                            entry.last_seen_on_relay >= context_.start_time;
  return is_committed || !entry.relay ||
         FitsPresentCapacity(context_, entry.id, entry.revision.cause);
}

bool ChangePipeline::IsExpired(const PendingChange& pending) const {
  return !pending.consenting_nodes.empty() && context_.now - pending.submit_time > kMaxPlanAge;
}

bool ChangePipeline::IsAdmissionValid(StreamId id, const PendingChange& pending) const {
  const auto has_current_capacity = [&](NodeIndex node) {
    return sessions_.HasCurrentCapacity(node);
  };
  return !IsExpired(pending) &&
         std::ranges::all_of(pending.consenting_nodes, has_current_capacity) &&
         FitsPresentCapacity(context_, id, pending.revision.cause);
}

void ChangePipeline::LogChanges() {
  const bool is_wait_list_due = std::exchange(is_wait_list_due_, false);
  AbortExpiredChanges();
  LogReleasingChanges();
  for (const StreamId id : std::exchange(acknowledged_ids_, {})) {
    HandleAcknowledged(id);
    LogReleasingChanges();  // The callback of an aborted change can submit one.
  }
  if (!is_wait_list_due || wait_list_.empty()) return;
  wait_list_.ResolveChanges([this](StreamId id) { AppendToLog(id); },
                            [this](StreamId id) { AbortChange(id); });
  AbortReconnectsThatLostCapacity();
}

// A cheaper plan takes one round trip, and the next proof may not restore the measurement.
void ChangePipeline::AbortReconnectsThatLostCapacity() {
  const auto has_lost_capacity = [this](StreamId id) {
    return pending_.at(id)->is_measured_reconnect &&
           !context_.planner.FitsAfterPendingChanges(id, context_.ledger_time());
  };
  for (const StreamId id : wait_list_.RemoveChanges(has_lost_capacity)) AbortChange(id);
}

// The ledger does not hold their backup loads, so they precede every change that it checks.
void ChangePipeline::LogReleasingChanges() {
  for (const StreamId id : std::exchange(releasing_ids_, {})) HandleAcknowledged(id);
}

// An abort restores the former reservation, so it precedes the capacity checks of other changes.
void ChangePipeline::AbortExpiredChanges() {
  const auto is_expired = [this](StreamId id) { return IsExpired(*pending_.at(id)); };
  std::vector<StreamId> ids = wait_list_.RemoveChanges(is_expired);
  std::ranges::copy_if(acknowledged_ids_, std::back_inserter(ids), is_expired);
  if (ids.empty()) return;
  std::erase_if(acknowledged_ids_, is_expired);
  for (const StreamId id : std::views::reverse(ids)) AbortChange(id);
}

void ChangePipeline::HandleAcknowledged(StreamId id) {
  const PendingChange& pending = *pending_.at(id);
  if (pending.is_admission) {
    return IsAdmissionValid(id, pending) ? AppendToLog(id) : AbortChange(id);
  }
  if (context_.planner.FitsWithHolds(id, context_.ledger_time())) {
    return AppendToLog(id);
  }
  wait_list_.AddChange(id);
}

void ChangePipeline::AppendToLog(StreamId id) {
  PendingChange& pending = *pending_.at(id);
  pending.is_logged = true;
  const StreamId replaced_id = pending.change.replaced_stream_id;
  if (replaced_id != 0) AppendToLog(replaced_id);
  context_.planner.RecordLoggedChange(id);
  const auto write_record = [&](pb::LogRecord& record) {
    pb::StreamRecord& stream = *record.mutable_stream();
    WriteStreamRecord(context_.state, id, pending.revision, stream);
    stream.mutable_reservation()->mutable_request()->set_title_id(
        context_.planner.SummarizeStream(id).title->title->id());
    const StreamChange& change = pending.change;
    if (const auto resource =
            FindCausingResource(change, *context_.state.FindStream(id), context_.nodes)) {
      stream.set_resource(context_.planner.FormatResource(*resource));
    }
    if (!change.plan_option.empty()) stream.set_plan_option(std::string(change.plan_option));
    stream.set_replaced_stream_id(replaced_id);
  };
  log_.AppendInPlace(write_record, [this, id] { CommitChange(id); }, replaced_id != 0);
}

void ChangePipeline::CommitChange(StreamId id) {
  if (const PendingChange& change = *pending_.at(id);
      change.is_admission && !IsAdmissionValid(id, change)) {
    return RollBackAdmission(id);
  }
  const std::unique_ptr<PendingChange> pending = ExtractChange(id);
  if (pending->is_admission) {
    context_.commit_delay.AddSample(context_.now - pending->submit_time, context_.now);
  }
  StreamEntry& entry = *context_.state.FindStream(id);
  const uint64_t generation = pending->revision.generation;
  const bool needs_new_connection = pending->revision.min_token_generation == generation;
  if (needs_new_connection && entry.is_connected) viewers_.RecordDisconnection(entry, context_.now);

  const CapacityHold hold = context_.planner.ConfirmChange(id);
  if (pending->plan_relay) sessions_.SendCommit(*pending->plan_relay, id, generation);
  if (const auto former_relay = entry.GetViewerRelay();
      former_relay && former_relay != pending->relay &&
      former_relay != pending->revision.parked_relay) {
    sessions_.SendRelease(*former_relay, id, generation);
  }
  if (entry.relay) {
    sessions_.ReleaseHoldAfterNextCommand(*entry.relay, hold);
  } else {
    context_.planner.ReleaseHold(hold);
  }

  if (pending->is_ending) {
    context_.state.takedowns().RecordEnd(id, pending->revision.cause, context_.ledger_time());
    context_.state.ended_streams().RecordEnd(
        id, pending->revision.cause, pending->revision.call_sequence, context_.ledger_time());
    context_.state.EraseStream(id);
  } else {
    const pb::StreamState previous_state = entry.state;
    if (entry.revision.generation == 0 || pending->revision.cause == pb::CAUSE_SEEK) {
      entry.first_unlocated_offset = 0_B;
    }
    context_.state.SetRevision(id, std::move(pending->revision));
    if (needs_new_connection) {
      entry.unused_plan = pending->change.clock_mode;
      entry.last_seen_on_relay = context_.now;
    } else {
      entry.unused_plan.reset();
    }
    if (entry.state != previous_state) viewers_.HandleStateChange(entry, previous_state);
  }
  for (const Callback& callback : pending->callbacks) callback(true);
}

// Logs the stream's former state. An admission has released nothing that later records could use.
void ChangePipeline::RollBackAdmission(StreamId id) {
  const std::unique_ptr<PendingChange> pending = ExtractChange(id);
  StreamRevision revision = context_.state.FindStream(id)->revision;
  const bool is_new_stream = revision.generation == 0;
  revision.generation = ++last_generation_;
  revision.cause = pb::CAUSE_ROLLBACK;

  pb::LogRecord record;
  if (is_new_stream) {
    WriteStreamRecord(context_.state, id, revision, *record.mutable_stream());
    pb::Reservation ended;
    ended.set_state(pb::STREAM_ENDED);
    *ended.mutable_request() = record.stream().reservation().request();
    *record.mutable_stream()->mutable_reservation() = std::move(ended);
    context_.planner.AbortChange(id, context_.ledger_time());
    context_.state.EraseStream(id);
  } else {
    context_.planner.AbortChange(id, context_.ledger_time());
    WriteStreamRecord(context_.state, id, revision, *record.mutable_stream());
    context_.state.SetRevision(id, std::move(revision));
  }
  log_.Append(std::move(record));
  for (const Callback& callback : pending->callbacks) callback(false);
}

void ChangePipeline::AbortChange(StreamId id) {
  const std::unique_ptr<PendingChange> pending = ExtractChange(id);
  context_.planner.AbortChange(id, context_.ledger_time());
  if (context_.state.FindStream(id)->revision.generation == 0) context_.state.EraseStream(id);
  if (pending->change.replaced_stream_id != 0) AbortChange(pending->change.replaced_stream_id);
  for (const Callback& callback : pending->callbacks) callback(false);
}

std::unique_ptr<ChangePipeline::PendingChange> ChangePipeline::ExtractChange(StreamId id) {
  const auto found = pending_.find(id);
  std::unique_ptr<PendingChange> pending = std::move(found->second);
  pending_.erase(found);
  return pending;
}

}  // namespace wavelength
