#include "controller/core/calls/call_table.h"

#include "controller/core/calls/locate_policy.h"

namespace wavelength {
namespace {

StreamReply DescribeStream(LeaderContext& context, StreamId id) {
  const StreamEntry& entry = *context.state.FindStream(id);
  const StreamRevision& revision = entry.revision;
  const StreamSummary summary = context.planner.SummarizeStream(id);
  const Title& title = *summary.title->title;
  StreamReply reply;
  reply.stream_id = id;
  reply.state = summary.state;
  reply.title_version = title.version();
  reply.playback_index = revision.playback_index;
  reply.generation = revision.generation;
  reply.ledger_time = context.ledger_time();
  reply.rendition = summary.rendition;
  reply.is_protected = summary.is_protected;
  reply.is_segmented = summary.is_segmented;
  reply.is_dash = summary.is_dash;
  reply.is_connected = IsViewerConnected(context, entry);
  reply.startup_delay = summary.startup_delay;
  reply.first_frame_index = summary.first_frame_index;
  reply.first_frame_time = summary.first_frame_time;
  reply.is_synthetic = title.is_synthetic();
  reply.frame_count = title.frame_count();
  reply.title_duration = title.duration();
  if (summary.state == pb::STREAM_QUEUED) {
    reply.wait = std::max(summary.queue_deadline - reply.ledger_time, Duration::zero());
  }
  if (summary.path) {
    const NodeEntry& relay = context.nodes[summary.path->relay];
    reply.relay = relay.name();
    reply.relay_url = relay.record.hello().url();
    if (const std::optional<NodeIndex> backup = summary.path->backup_relay) {
      reply.backup_relay_url = context.nodes[*backup].record.hello().url();
    }
    reply.origin = context.nodes[summary.path->origin].name();
  }
  return reply;
}

}  // namespace

void CallTable::Add(CallId id, StreamCall call) {
  calls_.emplace(id, std::make_unique<OpenCall>(OpenCall{std::move(call), context_.now}));
}

const OpenCall* CallTable::Find(CallId id) const {
  const auto found = calls_.find(id);
  return found == calls_.end() ? nullptr : found->second.get();
}

void CallTable::SendReply(CallId id, StreamReply reply) {
  if (calls_.erase(id) > 0) context_.effects.SendReply(id, std::move(reply));
}

void CallTable::FailCall(CallId id, Problem problem) {
  SendReply(id, {.problem = std::move(problem)});
}

void CallTable::ReplyWithStream(CallId id) {
  const OpenCall* open = Find(id);
  if (!open) return;
  StreamReply reply = DescribeStream(context_, open->call.stream_id);
  reply.is_located =
      CanOmitLocate(context_, *context_.state.FindStream(reply.stream_id), open->call);
  if (IsFailover(open->call)) {
    context_.failover_delay.AddSample(context_.now - open->arrival_time, context_.now);
  }
  const std::string& title_id =
      context_.planner.SummarizeStream(reply.stream_id).title->title->id();
  if (const auto rights = context_.state.titles().FindRights(title_id)) {
    // The rights can have changed since the call was checked. Relays then refuse its address.
    reply.territory = rights->territories.empty()
                          ? ""
                          : rights->MatchTerritory(open->call.viewer_scope.territories)
                                .value_or(rights->territories.front());
  }
  if (open->call.kind == StreamCallKind::kGet) {
    context_.planner.WriteReservation(reply.stream_id, reply.reservation.emplace());
  }
  SendReply(id, std::move(reply));
}

void CallTable::FailAll(const Problem& problem) {
  for (const auto& [id, open] : calls_) context_.effects.SendReply(id, {.problem = problem});
  calls_.clear();
}

}  // namespace wavelength
