#pragma once

#include <fmt/format.h>

#include <array>
#include <functional>
#include <map>

#include "catalog/generated_catalog.h"
#include "catalog/title_registry.h"
#include "controller/core/controller_core.h"

namespace wavelength {

// A data node that acknowledges commands and keeps them for inspection, but executes none.
struct ScriptedNode {
  pb::NodeHello hello;
  Rate link_rate;
  Duration round_trip{};  // From a command to its acknowledgement.
  std::function<void(const pb::NodeCommand&, pb::NodeMessage&)> amend_acknowledgement;
  bool is_responsive = true;
  bool is_seen_by_peers = true;
  uint64_t epoch = 0;
  std::vector<pb::NodeCommand> commands;
  std::vector<pb::NodeCommand> unanswered_commands;
  std::vector<pb::StreamReport> next_reports;
  std::vector<pb::ShareNotice> share_notices;  // Of other shards; the answer to each notice.
};

// A controller core whose effects wait until ScriptedShard delivers them.
class ScriptedController final : public ControllerEffects {
 public:
  void SendReply(CallId call, StreamReply reply) override { replies[call] = std::move(reply); }
  void SendCommand(ConnectionId connection, pb::NodeCommand& command,
                   std::span<PlanSource> plans) override {
    plan_encoder.AppendPlans(plans, command);
    commands.emplace_back(connection, command);
  }
  void AppendBatch(std::shared_ptr<const pb::LogBatch> batch) override { append = batch; }
  void ReadBatches(uint64_t sequence) override { read_sequence = sequence; }
  void PublishBatch(std::shared_ptr<const pb::LogBatch> batch) override {
    for (const pb::LogRecord& record : batch->records()) {
      if (!record.is_snapshot()) records.push_back(record);
    }
  }

  // The number of durable stream records with `cause`.
  int64_t CountChanges(pb::ChangeCause cause) const {
    return std::ranges::count_if(records, [cause](const pb::LogRecord& record) {
      return record.has_stream() && record.stream().cause() == cause;
    });
  }

  std::unique_ptr<ControllerCore> core;
  PlanEncoder plan_encoder;
  bool is_paused = false;
  Duration clock_error{};  // Of its Unix time.
  std::map<CallId, StreamReply> replies;
  std::vector<pb::LogRecord> records;  // The durable ones, without those of snapshots.
  std::vector<std::pair<ConnectionId, pb::NodeCommand>> commands;
  std::multimap<Instant, std::pair<ConnectionId, pb::NodeCommand>> delayed_commands;
  std::map<ConnectionId, Instant> last_delivery_times;
  std::optional<Instant> store_reply_time;  // Of the pending append or read.
  std::shared_ptr<const pb::LogBatch> append;
  std::optional<uint64_t> read_sequence;
};

// Two controllers, an in-memory log, two origins and the relays of "region-0" on a virtual clock.
// Controller 0 leads at first.
class ScriptedShard {
 public:
  explicit ScriptedShard(int relay_count = 3, Rate relay_rate = 1_Gbps,
                         ControllerOptions options = {})
      : options_(std::move(options)) {
    GeneratedCatalogSpec spec;
    spec.min_duration = spec.max_duration = 300s;
    titles_.Put({GenerateTitles(spec).value().front(), {"origin-0", "origin-1"}});
    for (int index = 0; index < 2; ++index) AddNode(pb::ROLE_ORIGIN, index, 10_Gbps);
    for (int index = 0; index < relay_count; ++index) AddNode(pb::ROLE_RELAY, index, relay_rate);
    for (size_t index = 0; index < controllers.size(); ++index) {
      RestartController(index);
      RunFor(100ms);
    }
  }

  void RestartController(size_t index) {
    ControllerOptions options = options_;
    options.name = fmt::format("controller-{}", index);
    options.admission.default_queue_wait = 0s;
    options.admission.pause_timeout = 20s;
    options.min_snapshot_interval = 20;
    ScriptedController& controller = controllers[index] = ScriptedController();
    controller.core = std::make_unique<ControllerCore>(options, titles_, controller, now);
    for (size_t node = 0; node < nodes.size(); ++node) {
      pb::NodeMessage message;
      *message.mutable_hello() = nodes[node].hello;
      controller.core->HandleNodeMessage(node + 1, message, now);
    }
  }

  void RunFor(Duration duration) {
    for (const Instant end = now + duration; now < end; now += 1ms) {
      for (ScriptedController& controller : controllers) {
        if (!controller.core || controller.is_paused) continue;
        if (has_quorum) DeliverLogRequests(controller);
        DeliverCommands(controller);
        controller.core->Flush(now, GetUnixTime() + controller.clock_error);
      }
    }
  }

  Duration GetUnixTime() const { return now - Instant(); }

  CallId StartCall(StreamCall call, size_t controller = 0) {
    controllers[controller].core->HandleCall(++last_call_id_, std::move(call), now);
    return last_call_id_;
  }

  // Throws if there is no reply within 5 s.
  StreamReply WaitForReply(CallId id, size_t controller = 0) {
    const auto& replies = controllers[controller].replies;
    for (const Instant end = now + 5s; !replies.contains(id) && now < end;) RunFor(1ms);
    return replies.at(id);
  }

  StreamReply ExecuteCall(StreamCall call, size_t controller = 0) {
    return WaitForReply(StartCall(std::move(call), controller), controller);
  }

  // Those of the controllers that start from now on.
  ControllerOptions& options() { return options_; }

  // A command of an operator to the leader `controller`.
  StreamReply ExecuteCommand(pb::OperatorRecord::Kind kind, const std::string& target,
                             bool is_enabled = true, size_t controller = 0) {
    pb::OperatorRecord command;
    command.set_kind(kind);
    command.set_target(target);
    command.set_is_enabled(is_enabled);
    controllers[controller].core->HandleOperatorCommand(++last_call_id_, command, now);
    return WaitForReply(last_call_id_, controller);
  }

  // Whether controller 0 has reserved anything on any node.
  bool HasReservations() {
    const auto is_reserved = [](const ResourceStatus& resource) {
      const ResourceUsage& usage = resource.usage;
      return usage.reserved != 0 || usage.backup_spare != 0 || usage.floor_sum != 0;
    };
    return std::ranges::any_of(controllers[0].core->GetStatus(now).nodes, [&](const auto& node) {
      return std::ranges::any_of(node.resources, is_reserved);
    });
  }

  TitleRegistry& titles() { return titles_; }  // Of both controllers.

  ScriptedNode& GetNode(const std::string& name) {
    return *std::ranges::find(nodes, name, [](const auto& node) { return node.hello.name(); });
  }

  // The node answers again, beginning with the commands of `controller` that it has missed.
  void ResumeNode(ScriptedNode& node, size_t controller = 0) {
    node.is_responsive = true;
    for (const pb::NodeCommand& command : std::exchange(node.unanswered_commands, {})) {
      controllers[controller].commands.emplace_back(&node - nodes.data() + 1, command);
    }
  }

  Instant now{1000s};
  bool has_quorum = true;
  Duration store_latency{};
  size_t max_page_size = SIZE_MAX;  // In batches.
  std::array<ScriptedController, 2> controllers;
  std::vector<ScriptedNode> nodes;
  std::map<uint64_t, std::shared_ptr<const pb::LogBatch>> log;  // Trimmed after each snapshot.

 private:
  void AddNode(pb::NodeRole role, int index, Rate link_rate) {
    ScriptedNode& node = nodes.emplace_back();
    node.link_rate = link_rate;
    node.hello.set_name(fmt::format("{}-{}", role == pb::ROLE_RELAY ? "relay" : "origin", index));
    node.hello.set_role(role);
    if (role != pb::ROLE_RELAY) return;
    node.hello.set_region("region-0");
    node.hello.set_buffer_bytes((4_GiB).count());
  }

  void DeliverLogRequests(ScriptedController& controller) {
    if (!controller.append && !controller.read_sequence) return;
    if (!controller.store_reply_time) controller.store_reply_time = now + store_latency;
    if (now < *controller.store_reply_time) return;
    controller.store_reply_time.reset();
    if (const auto batch = std::exchange(controller.append, nullptr)) {
      const bool is_next = batch->sequence() == (log.empty() ? 1 : log.rbegin()->first + 1);
      if (is_next) {
        log[batch->sequence()] = batch;
        log.erase(log.begin(), log.lower_bound(batch->snapshot_start_sequence()));
      }
      controller.core->HandleAppendResult(is_next ? Status() : Error{ErrorCode::kConflict}, now);
    }
    if (const auto sequence = std::exchange(controller.read_sequence, std::nullopt)) {
      LogPage page;
      for (auto entry = log.lower_bound(*sequence); entry != log.end(); ++entry) {
        page.has_more = page.batches.size() == max_page_size;
        if (page.has_more) break;
        page.batches.push_back(entry->second);
      }
      controller.core->HandleReadResult(page, now);
    }
  }

  void DeliverCommands(ScriptedController& controller) {
    auto& delayed = controller.delayed_commands;
    for (auto& [connection, command] : std::exchange(controller.commands, {})) {
      Instant& time = controller.last_delivery_times[connection];
      time = std::max(time, now + nodes[connection - 1].round_trip);
      delayed.emplace(time, std::pair(connection, std::move(command)));
    }
    while (!delayed.empty() && delayed.begin()->first <= now) {
      const auto [connection, command] = std::move(delayed.extract(delayed.begin()).mapped());
      ScriptedNode& node = nodes[connection - 1];
      if (!node.is_responsive) {
        node.unanswered_commands.push_back(command);
        continue;
      }
      pb::NodeMessage message;
      node.epoch = std::max(node.epoch, command.epoch());
      message.set_epoch(node.epoch);
      if (command.epoch() == node.epoch) AcknowledgeCommand(node, command, message);
      controller.core->HandleNodeMessage(connection, message, now);
    }
  }

  void AcknowledgeCommand(ScriptedNode& node, const pb::NodeCommand& command,
                          pb::NodeMessage& message) {
    node.commands.push_back(command);
    message.set_acknowledged_sequence(command.sequence());
    pb::NodeCapacity& capacity = *message.mutable_capacity();
    for (pb::LinkCapacity* link : {capacity.mutable_egress(), capacity.mutable_ingress()}) {
      link->set_measured_bps(node.link_rate.count());
      link->set_limit_bps(node.link_rate.count());
    }
    for (const auto& report : std::exchange(node.next_reports, {})) *message.add_reports() = report;
    if (command.has_share_notice()) {
      message.mutable_share_notices()->Add(node.share_notices.begin(), node.share_notices.end());
    }
    for (const std::string& peer : command.unreachable_peers()) {
      if (GetNode(peer).is_seen_by_peers) message.add_reachable_peers(peer);
    }
    if (node.amend_acknowledgement) node.amend_acknowledgement(command, message);
  }

  ControllerOptions options_;
  TitleRegistry titles_;
  CallId last_call_id_ = 0;
};

inline StreamCall MakePlayCall(StreamId id) {
  return {.kind = StreamCallKind::kPlay,
          .stream_id = id,
          .title = "title-0",
          .region = "region-0",
          .buffer_size = 4_MiB};
}

inline std::optional<ProblemReason> GetReason(const StreamReply& reply) {
  return reply.problem ? std::optional(reply.problem->reason) : std::nullopt;
}

}  // namespace wavelength
