#pragma once

#include <fmt/format.h>

#include <ctime>
#include <deque>
#include <map>

#include "base/random.h"
#include "benchmarks/controller/modeled_nodes.h"
#include "catalog/title_registry.h"
#include "controller/core/controller_core.h"
#include "controller/driver/core_queue.h"

namespace wavelength {

// A real controller core and its queue among modeled nodes, on a virtual clock. That advances by
// the CPU time of the core's turns, divided by `cpu_fraction`, so other processes do not disturb
// it.
class ModeledShard final : public ControllerEffects {
 public:
  using ReplyHandler = std::function<void(const StreamReply&)>;

  static constexpr size_t kOriginCount = 40;
  static constexpr size_t kRelayCount = 300;
  static constexpr size_t kSiteCount = 4;
  static constexpr size_t kRegionCount = 10;

  // If a title's replicas are adjacent, an origin's backups go to few others, whose spare then
  // leaves them full.
  ModeledShard(const TitleList& catalog, bool has_adjacent_replicas) {
    options_.name = "controller";
    options_.admission.default_queue_wait = 0s;
    options_.admission.max_cache_fraction = 0;
    options_.has_ledger_worker = true;
    AddNodes();
    AddSharedLinks();
    Random random(1);
    for (const auto& title : catalog) {
      PlacedTitle placed{title};
      for (size_t i = 0; i < 3; ++i) {
        size_t origin = (titles_.GetTitleCount() + i) % kOriginCount;
        if (!has_adjacent_replicas) {
          origin = origin % kSiteCount + kSiteCount * random.DrawIndex(kOriginCount / kSiteCount);
        }
        placed.origins.push_back(nodes[origin].hello.name());
      }
      titles_.Put(std::move(placed));
    }
    RestartController();
  }

  // The new controller has replayed the log, and then learns that the nodes have lost their leader.
  // Returns the CPU time of that replay.
  Duration RestartController() {
    for (auto& [id, handler] : std::exchange(reply_handlers_, {})) {
      handler({.problem = Problem{ProblemReason::kNotLeader}});
    }
    ++incarnation_;
    queue_.emplace();
    core_.reset();
    core_ = std::make_unique<ControllerCore>(options_, titles_, *this, now);
    const Duration start_time = ReadCpuTime();
    for (const auto& batch : log_) {
      core_->HandleReadResult(LogPage{.batches = {batch}, .has_more = batch != log_.back()}, now);
    }
    const Duration replay_time = ReadCpuTime() - start_time;
    for (size_t index = 0; index < nodes.size(); ++index) {
      pb::NodeMessage message;
      *message.mutable_hello() = nodes[index].hello;
      message.set_epoch(core_->GetLeaderEpoch());
      message.set_has_lost_leader(true);
      if (nodes[index].is_alive) SendNodeMessage(index, std::move(message));
    }
    return replay_time;
  }

  void Schedule(Duration delay, std::function<void()> event) {
    events_.emplace(now + delay, std::move(event));
  }

  void RunFor(Duration duration) {
    for (const Instant end_time = now + duration; now < end_time;) {
      Instant turn_time = std::max(now, last_turn_time_ + kMinTurnInterval);
      if (queue_->IsEmpty()) {
        const Instant event_time = events_.empty() ? Instant::max() : events_.begin()->first;
        turn_time = std::max(turn_time, std::min(event_time, now + kMaxFlushInterval));
      }
      while (!events_.empty() && events_.begin()->first <= turn_time) {
        const auto event = events_.extract(events_.begin());
        now = event.key();
        event.mapped()();
      }
      now = last_turn_time_ = turn_time;
      RunTurn();
    }
  }

  // The call crosses the backbone in both directions.
  void SendCall(StreamCall call, size_t region, ReplyHandler handler) {
    const CallId id = ++last_call_id_;
    reply_handlers_.emplace(id, std::move(handler));
    const CorePriority priority = GetCallPriority(call);
    CoreQueue::Job job{.stream_id = call.stream_id, .flow_index = region};
    job.run = [this, id, call = std::move(call), deadline = now + kMaxCallQueueTime]() mutable {
      const Instant time = ReadTurnTime();
      time > deadline ? ShedCall(id) : core_->HandleCall(id, std::move(call), time);
    };
    if (!queue_->TryPush(priority, std::move(job), now)) {
      ShedCall(id);
    }
  }

  void SendNodeMessage(size_t index, pb::NodeMessage message) {
    PushJob(CorePriority::kNodeMessage, kBackboneDelay,
            [this, index, input = std::make_shared<pb::NodeMessage>(std::move(message))] {
              core_->HandleNodeMessage(index + 1, *input, ReadTurnTime());
            });
  }

  void KillNode(size_t index) {
    nodes[index].is_alive = false;
    PushJob(CorePriority::kNodeMessage, kBackboneDelay,
            [this, index] { core_->HandleDisconnect(index + 1, ReadTurnTime()); });
  }

  void CapLink(const std::string& name, Rate rate) {
    pb::OperatorRecord command;
    command.set_kind(pb::OperatorRecord::CAP_LINK);
    command.set_target(name);
    command.set_is_enabled(true);
    command.set_rate_bps(rate.count());
    core_->HandleOperatorCommand(++last_call_id_, command, now);
  }

  ShardStatus GetStatus() { return core_->GetStatus(now, nodes.size()); }

  Instant now{1000s};
  double cpu_fraction = 1;
  Duration store_time = 4ms;
  std::deque<ModeledNode> nodes;  // The origins, and then the relays.
  Duration busy_time{};
  Duration max_append_interval{};                // A standby takes over after 600 ms.
  std::map<std::string, int64_t> change_counts;  // By plan option, or else by cause.

 private:
  struct Command {
    size_t node_index;
    std::string data;
    size_t plan_count;
  };

  // As in CoreRunner.
  static constexpr Duration kMaxFlushInterval = 5ms;
  static constexpr Duration kMinTurnInterval = 500us;
  static constexpr Duration kMaxCallQueueTime = 1500ms;

  static constexpr Duration kBackboneDelay = 5ms;

  static Duration ReadCpuTime() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1s + time.tv_nsec / 1000 * 1us;
  }

  Instant ReadTurnTime() const {
    return now + FromSeconds(ToSeconds(ReadCpuTime() - turn_cpu_time_) / cpu_fraction);
  }

  void AddNodes() {
    for (size_t i = 0; i < kOriginCount; ++i) {
      pb::NodeHello hello;
      hello.set_name(fmt::format("origin-{}", i));
      hello.set_role(pb::ROLE_ORIGIN);
      hello.set_site(fmt::format("site-{}", i % kSiteCount));
      options_.layout.origins.push_back({hello.name(), 9280_Mbps, hello.site()});
      nodes.emplace_back(std::move(hello), 9280_Mbps, Rate());
    }
    for (size_t i = 0; i < kRelayCount; ++i) {
      pb::NodeHello hello;
      hello.set_name(fmt::format("relay-{}", i));
      hello.set_region(fmt::format("region-{}", i % kRegionCount));
      hello.set_buffer_bytes((4_GiB).count());
      nodes.emplace_back(std::move(hello), 2320_Mbps, 1856_Mbps);
    }
  }

  // The implicit links that a leader measures, at rates that their nodes cannot fill.
  void AddSharedLinks() {
    NetworkLayout& layout = options_.layout;
    for (size_t region = 0; region < kRegionCount; ++region) {
      const std::string name = fmt::format("region-{}", region);
      layout.regions.push_back({name, 0, 55_Gbps, kRelayCount / kRegionCount});
      layout.links.push_back({name + "/downlink", {ListIndexes(kOriginCount), {region}}, 110_Gbps});
    }
    for (size_t site = 0; site < kSiteCount; ++site) {
      PathSet paths{{}, ListIndexes(kRegionCount)};
      for (size_t i = site; i < kOriginCount; i += kSiteCount) paths.origins.push_back(i);
      layout.links.push_back({fmt::format("site-{}/uplink", site), paths, 185_Gbps});
    }
    layout.links.push_back(
        {"all/backbone", {ListIndexes(kOriginCount), ListIndexes(kRegionCount)}, 520_Gbps});
  }

  void PushJob(CorePriority priority, Duration delay, std::function<void()> run) {
    Schedule(delay, [this, priority, run = std::move(run), incarnation = incarnation_]() mutable {
      if (incarnation == incarnation_) queue_->TryPush(priority, {std::move(run)}, now);
    });
  }

  void ShedCall(CallId id) { SendReply(id, {.problem = Problem{ProblemReason::kOverloaded}}); }

  // A separate function, so that a profile shows the core's time apart from the model's.
  [[gnu::noinline]] Instant RunCore(std::vector<CoreQueue::Job>& jobs) {
    turn_cpu_time_ = ReadCpuTime();
    queue_->RunTurn(jobs, flush_duration_, core_->HasLateFailovers(now),
                    std::bind_front(RunJobs, std::cref(*core_)), [this] { return ReadTurnTime(); });
    const Instant flush_time = ReadTurnTime();
    core_->Flush(flush_time, flush_time - Instant());
    flush_duration_ = ReadTurnTime() - flush_time;
    return flush_time + flush_duration_;
  }

  void RunTurn() {
    std::vector<CoreQueue::Job> jobs = queue_->TakeJobs(0s);
    const Instant end_time = RunCore(jobs);
    busy_time += end_time - std::exchange(now, end_time);
    DeliverCommands();
    for (auto& event : std::exchange(replies_, {})) {
      Schedule(output_end_time_ - now + 2 * kBackboneDelay, std::move(event));
    }
    for (auto& event : std::exchange(appends_, {})) Schedule(0s, std::move(event));
  }

  void SendReply(CallId call, StreamReply reply) override {
    replies_.emplace_back([this, call, reply = std::move(reply)] {
      if (const auto handler = reply_handlers_.extract(call)) handler.mapped()(reply);
    });
  }

  void SendCommand(ConnectionId connection, pb::NodeCommand& command,
                   std::span<PlanSource> plans) override {
    commands_.push_back({connection - 1, command.SerializeAsString(), plans.size()});
    std::ranges::move(plans, std::back_inserter(plans_));
  }

  // The work of a controller's output thread, which has the same share of CPU time.
  void DeliverCommands() {
    const Duration start_time = ReadCpuTime();
    std::span<const PlanSource> plans = plans_;
    for (Command& command : commands_) {
      received_command_.ParseFromString(command.data);
      plan_encoder_.AppendPlans(plans.first(command.plan_count), received_command_);
      received_command_.SerializeToString(&command.data);
      plans = plans.subspan(command.plan_count);
    }
    plans_.clear();
    output_end_time_ = std::max(output_end_time_, now) +
                       FromSeconds(ToSeconds(ReadCpuTime() - start_time) / cpu_fraction);
    for (Command& command : commands_) DeliverCommand(command.node_index, std::move(command.data));
    commands_.clear();
  }

  void DeliverCommand(size_t index, std::string data) {
    Schedule(output_end_time_ - now + kBackboneDelay,
             [this, index, incarnation = incarnation_, data = std::move(data)] {
               if (!nodes[index].is_alive || incarnation != incarnation_) return;
               received_command_.ParseFromString(data);
               SendNodeMessage(index, nodes[index].ExecuteCommand(received_command_, now));
             });
  }

  void AppendBatch(std::shared_ptr<const pb::LogBatch> batch) override {
    appends_.emplace_back([this, batch = std::move(batch), incarnation = incarnation_] {
      if (incarnation != incarnation_) return;
      if (!log_.empty()) {
        max_append_interval = std::max(max_append_interval, now - last_append_time_);
      }
      last_append_time_ = now;
      log_.push_back(batch);
      while (log_.front()->sequence() < batch->snapshot_start_sequence()) log_.pop_front();
      for (const pb::LogRecord& record : batch->records()) {
        if (!record.has_stream() || record.is_snapshot()) continue;
        const std::string& option = record.stream().plan_option();
        ++change_counts[option.empty() ? pb::ChangeCause_Name(record.stream().cause()) : option];
      }
      PushJob(CorePriority::kStoreResult, store_time,
              [this] { core_->HandleAppendResult({}, ReadTurnTime()); });
    });
  }

  // RestartController has delivered all batches.
  void ReadBatches(uint64_t /*sequence*/) override {
    PushJob(CorePriority::kStoreResult, store_time,
            [this] { core_->HandleReadResult(LogPage(), ReadTurnTime()); });
  }

  void PublishBatch(std::shared_ptr<const pb::LogBatch> /*batch*/) override {}

  ControllerOptions options_;
  TitleRegistry titles_;
  std::unique_ptr<ControllerCore> core_;
  std::optional<CoreQueue> queue_;
  int incarnation_ = 0;
  std::multimap<Instant, std::function<void()>> events_;
  // The output of the present turn.
  std::vector<std::function<void()>> replies_;
  std::vector<std::function<void()>> appends_;
  std::vector<Command> commands_;
  std::vector<PlanSource> plans_;
  PlanEncoder plan_encoder_;
  Instant output_end_time_;
  std::unordered_map<CallId, ReplyHandler> reply_handlers_;
  CallId last_call_id_ = 0;
  std::deque<std::shared_ptr<const pb::LogBatch>> log_;
  pb::NodeCommand received_command_;
  Instant last_turn_time_;
  Instant last_append_time_;
  Duration turn_cpu_time_{};
  Duration flush_duration_{};
};

}  // namespace wavelength
