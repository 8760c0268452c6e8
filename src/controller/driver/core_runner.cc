#include "controller/driver/core_runner.h"

#include <spdlog/spdlog.h>

#include <future>

#include "base/check.h"
#include "controller/core/calls/problems.h"
#include "net/async_event.h"

namespace wavelength {
namespace {

constexpr Duration kMaxFlushInterval = 5ms;
// Lets jobs accumulate, so that they share wakeups and commands.
constexpr Duration kMinIdleTurnTime = 500us;
// A client gives up an attempt after 2 s, of which the decision and the network need the rest. So
// the core never works for a caller that has left.
constexpr Duration kMaxCallQueueTime = 1500ms;
// The core waits while the output thread has more plans to encode. It excludes its own delays from
// the nodes' acknowledgement timeouts, but not that thread's: a plan takes 10 to 100 us.
constexpr size_t kMaxUnsentPlanCount = 256;
constexpr Duration kFirstReplayWarningDelay = 2s;
constexpr Duration kReplayWarningInterval = 10s;
constexpr Duration kMinLoggedReplayTime = 1s;
// A turn and an append that both take this long make the standby take over.
constexpr Duration kMinLoggedLeaderDelay = 300ms;
constexpr std::string_view kOverloadMessage = "the controller is overloaded";

StreamReply MakeOverloadReply() {
  return {.problem =
              MakeTransientProblem(ProblemReason::kOverloaded, std::string(kOverloadMessage))};
}

}  // namespace

struct CoreRunner::PendingCall : std::enable_shared_from_this<PendingCall> {
  StreamCall call;
  std::function<void(CallId)> start;  // Replaces `call` if it is not null.
  size_t flow_index = 0;
  std::atomic<bool> is_claimed = false;  // See CoreQueue::Job.
  std::optional<StreamReply> reply;
  AsyncEvent replied;
};

CoreRunner::CoreRunner(ControllerOptions options, ClusterSecret secret,
                       const ControllerTitles& titles, ShardLog& log, const StoreFence& fence,
                       BatchListener listener)
    : titles_(titles),
      log_(log),
      fence_(fence),
      listener_(std::move(listener)),
      core_(std::move(options), titles.registry(), *this, ReadClock()),
      read_tokens_(std::move(secret)),
      core_thread_([this](const std::stop_token& stop) { RunCore(stop); }) {}

CoreRunner::~CoreRunner() = default;

Task<StreamReply> CoreRunner::ExecuteCall(StreamCall call, size_t flow_index) {
  const CorePriority priority = GetCallPriority(call);
  auto pending = std::make_shared<PendingCall>();
  pending->call = std::move(call);
  pending->flow_index = flow_index;
  return AwaitReply(priority, std::move(pending));
}

Task<StreamReply> CoreRunner::AwaitNodes(pb::NodeRole role) {
  auto pending = std::make_shared<PendingCall>();
  pending->start = [this, role](CallId id) { core_.AwaitNodes(id, role, ReadClock()); };
  return AwaitReply(CorePriority::kCall, std::move(pending));
}

Task<StreamReply> CoreRunner::ApplySetting(pb::OperatorRecord command) {
  auto pending = std::make_shared<PendingCall>();
  pending->start = [this, command = std::move(command)](CallId id) {
    core_.ApplySetting(id, command, ReadClock());
  };
  return AwaitReply(CorePriority::kCall, std::move(pending));
}

Task<StreamReply> CoreRunner::LogEvents(pb::LogBatch events) {
  auto pending = std::make_shared<PendingCall>();
  pending->start = [this, events = std::move(events)](CallId id) {
    core_.HandleEvents(id, events, ReadClock());
  };
  return AwaitReply(CorePriority::kCall, std::move(pending));
}

Status CoreRunner::InspectCore(const std::function<void(ControllerCore&)>& function) {
  const auto task = std::make_shared<std::packaged_task<void(ControllerCore&)>>(function);
  std::future<void> completion = task->get_future();
  if (!queue_.TryPush(CorePriority::kCall, {[this, task] { (*task)(core_); }}, ReadClock())) {
    return MakeError(ErrorCode::kUnavailable, kOverloadMessage);
  }
  completion.get();
  return {};
}

Task<> CoreRunner::ServeNode(StreamSocket socket, NodeAuthorizer authorizer,
                             RelayedCallServer& call_server) {
  const NodeConnections::MessageHandler push_message =
      [this](std::shared_ptr<const ReceivedNodeMessage> received) -> Status {
    CoreQueue::Job job{[this, &input = *received] {
                         if (input.message->has_hello()) {
                           PostFunction(output_loop_.executor(), [this, id = input.connection,
                                                                  hello = input.message->hello()] {
                             read_tokens_.AddConnection(id, hello);
                           });
                         }
                         core_.HandleNodeMessage(input.connection, *input.message, ReadClock());
                       },
                       std::move(received), sizeof(ReceivedNodeMessage)};
    if (queue_.TryPush(CorePriority::kNodeMessage, std::move(job), ReadClock())) return {};
    return MakeError(ErrorCode::kUnavailable, kOverloadMessage);
  };
  const ConnectionId id = co_await nodes_.ServeConnection(std::move(socket), std::move(authorizer),
                                                          push_message, call_server);
  const CoreQueue::Job disconnect{[this, id] {
    core_.HandleDisconnect(id, ReadClock());
    PostFunction(output_loop_.executor(), [this, id] { read_tokens_.RemoveConnection(id); });
  }};
  while (!queue_.TryPush(CorePriority::kNodeMessage, disconnect, ReadClock())) {
    co_await SleepFor(kMaxFlushInterval);
  }
}

Task<StreamReply> CoreRunner::AwaitReply(CorePriority priority, std::shared_ptr<PendingCall> call) {
  CoreQueue::Job job{[this, &input = *call] { StartCall(input); },
                     call,
                     sizeof(PendingCall),
                     call->call.stream_id,
                     call->flow_index,
                     &call->is_claimed};
  if (!queue_.TryPush(priority, std::move(job), ReadClock())) co_return MakeOverloadReply();
  const bool has_reply = co_await call->replied.Wait(kMaxCallQueueTime);
  if (!has_reply && !call->start && !call->is_claimed.exchange(true)) {
    if (priority != CorePriority::kPlay) ReportDroppedCall();
    co_return MakeOverloadReply();
  }
  if (!has_reply) co_await call->replied.WaitIndefinitely();
  co_return std::move(*call->reply);
}

void CoreRunner::StartCall(PendingCall& call) {
  pending_calls_.emplace(++last_call_id_, call.shared_from_this());
  if (call.start) {
    call.start(last_call_id_);
  } else if (call.call.kind == StreamCallKind::kPlay && !are_settings_loaded_) {
    SendReply(last_call_id_,
              {.problem = MakeTransientProblem(ProblemReason::kNotLeader,
                                               "the operator's settings are not loaded yet")});
  } else {
    core_.HandleCall(last_call_id_, std::move(call.call), ReadClock());
  }
}

void CoreRunner::RunCore(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "core");
  Duration flush_duration{};
  while (!stop.stop_requested()) {
    std::vector<CoreQueue::Job> jobs = queue_.TakeJobs(kMaxFlushInterval);
    const Instant start_time = ReadClock();
    output_.command_suffix = fence_.GetCommandSuffix();
    queue_.RunTurn(jobs, flush_duration, core_.HasLateFailovers(start_time),
                   std::bind_front(RunJobs, std::cref(core_)), ReadClock);
    if (has_dropped_call_.exchange(false) || queue_.CheckForMissedInput(start_time)) {
      core_.HandleDroppedCalls();
    }
    const Instant flush_time = ReadClock();
    core_.Flush(flush_time, ReadUnixTime());
    flush_duration = ReadClock() - flush_time;
    if (const Duration duration = flush_time + flush_duration - start_time;
        duration >= kMinLoggedLeaderDelay && core_.is_leader()) {
      spdlog::warn("A turn of the core took {:.2f} s, with {} jobs and a flush of {:.2f} s",
                   ToSeconds(duration), jobs.size(), ToSeconds(flush_duration));
    }
    if (!jobs.empty() || !output_.replied_calls.empty() || !output_.commands.empty()) {
      PostOutput(std::move(jobs));
    }
    if (queue_.IsEmpty()) std::this_thread::sleep_until(start_time + kMinIdleTurnTime);
  }
}

void CoreRunner::PostOutput(std::vector<CoreQueue::Job> jobs) {
  for (size_t count = 0; (count = unsent_plan_count_) > kMaxUnsentPlanCount;) {
    unsent_plan_count_.wait(count);
  }
  unsent_plan_count_ += output_.plans.size();
  TurnOutput output{
      std::exchange(output_.replied_calls, {}),
      output_.commands,
      output_.command_data,
      {std::move_iterator(output_.plans.begin()), std::move_iterator(output_.plans.end())},
      std::move(output_.command_suffix)};
  output_.commands.clear();
  output_.command_data.clear();
  output_.plans.clear();
  // The other thread wakes the receivers and frees the jobs' messages.
  PostFunction(output_loop_.executor(), [this, jobs = std::move(jobs), output = std::move(output)] {
    DeliverOutput(output);
  });
}

void CoreRunner::DeliverOutput(const TurnOutput& output) {
  std::string_view data = output.command_data;
  std::span<const PlanSource> plans = output.plans;
  std::string message;
  for (const auto& [connection, size, plan_count] : output.commands) {
    WL_CHECK(command_.ParseFromArray(data.data(), static_cast<int>(size)));
    plan_encoder_.AppendPlans(plans.first(plan_count), command_);
    command_.SerializeToString(&message);
    message += output.command_suffix;
    read_tokens_.AppendTokens(connection, command_, message);
    nodes_.SendCommand(connection, message);
    data.remove_prefix(size);
    plans = plans.subspan(plan_count);
  }
  for (const auto& call : output.replied_calls) call->replied.Notify();
  if (output.plans.empty()) return;
  unsent_plan_count_ -= output.plans.size();
  unsent_plan_count_.notify_one();
}

Task<> CoreRunner::RunAppend(std::shared_ptr<const pb::LogBatch> batch) {
  const Instant start_time = ReadClock();
  Status status = co_await log_.Append(batch);
  if (const Duration duration = ReadClock() - start_time;
      duration >= kMinLoggedLeaderDelay &&
      (status || status.error().code == ErrorCode::kConflict)) {
    spdlog::warn("The append of batch {} with {} records took {:.2f} s", batch->sequence(),
                 batch->records_size(), ToSeconds(duration));
  }
  PushStoreResult([this, status = std::move(status)] {
    core_.HandleAppendResult(status, ReadClock());
    UpdateReplayStatus();  // The append may have been a claim.
  });
}

Task<> CoreRunner::RunRead(uint64_t sequence) {
  // Until it has read the log, the core cannot lead, and so cannot refuse a title that exists.
  // Nor does it send a command without the store's identity.
  while (!titles_.CheckReady() || !fence_.GetIdentity()) co_await SleepFor(kMaxFlushInterval);
  Result<LogPage> page = co_await log_.ReadForReplay(sequence);
  PushStoreResult([this, page = std::move(page)] {
    const Instant start_time = ReadClock();
    core_.HandleReadResult(page, start_time);
    if (const Duration duration = ReadClock() - start_time; duration >= kMinLoggedReplayTime) {
      spdlog::info("Restoring the log's streams took {:.1f} s", ToSeconds(duration));
    }
    UpdateReplayStatus();
  });
}

void CoreRunner::UpdateReplayStatus() {
  const Instant now = ReadClock();
  Status status = core_.CheckReplay(now);
  nodes_.SetLeaderEpoch(status ? core_.GetLeaderEpoch() : 0);
  if (!status && !replay_start_time_) replay_start_time_ = now;
  if (const auto start_time = status ? std::exchange(replay_start_time_, {}) : std::nullopt;
      start_time && now - *start_time >= kMinLoggedReplayTime) {
    spdlog::info("Reached the end of the log after {:.1f} s", ToSeconds(now - *start_time));
  }
  if (status) status = core_.CheckConnectivity(now);
  if (status) {
    next_replay_warning_time_ = Instant::max();
  } else if (next_replay_warning_time_ == Instant::max()) {
    next_replay_warning_time_ = now + kFirstReplayWarningDelay;
  } else if (now >= next_replay_warning_time_) {
    spdlog::warn("This controller cannot take over: {}", status.error().message);
    next_replay_warning_time_ = now + kReplayWarningInterval;
  }
  const std::scoped_lock lock(replay_mutex_);
  replay_status_ = status;
}

Status CoreRunner::CheckReplay() const {
  const std::scoped_lock lock(replay_mutex_);
  return replay_status_;
}

void CoreRunner::PushStoreResult(std::function<void()> handler) {
  // The core has one request to the store pending at a time.
  WL_CHECK(queue_.TryPush(CorePriority::kStoreResult, {std::move(handler)}, ReadClock()));
}

void CoreRunner::SendReply(CallId call, StreamReply reply) {
  const auto pending = pending_calls_.find(call);
  WL_CHECK(pending != pending_calls_.end());
  pending->second->reply.emplace(std::move(reply));
  output_.replied_calls.push_back(std::move(pending->second));
  pending_calls_.erase(pending);
}

void CoreRunner::SendCommand(ConnectionId connection, pb::NodeCommand& command,
                             std::span<PlanSource> plans) {
  const size_t offset = output_.command_data.size();
  command.AppendToString(&output_.command_data);
  output_.commands.push_back({connection, output_.command_data.size() - offset, plans.size()});
  std::ranges::move(plans, std::back_inserter(output_.plans));
}

void CoreRunner::AppendBatch(std::shared_ptr<const pb::LogBatch> batch) {
  SpawnTask(log_loop_.executor(), RunAppend(std::move(batch)));
}

void CoreRunner::ReadBatches(uint64_t sequence) {
  SpawnTask(log_loop_.executor(), RunRead(sequence));
}

void CoreRunner::PublishBatch(std::shared_ptr<const pb::LogBatch> batch) {
  listener_(std::move(batch));
}

}  // namespace wavelength
