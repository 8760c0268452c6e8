#include "controller/driver/core_runner.h"

#include <future>

#include "base/check.h"
#include "controller/core/calls/problems.h"
#include "net/async_event.h"

namespace wavelength {
namespace {

constexpr Duration kMaxFlushInterval = 5ms;
// Lets jobs accumulate, so that they share wakeups and commands.
constexpr Duration kMinIdleTurnTime = 500us;
constexpr std::string_view kOverloadMessage = "the controller is overloaded";

}  // namespace

struct CoreRunner::PendingCall {
  std::function<void(CallId)> start;
  std::optional<StreamReply> reply;
  AsyncEvent replied;
};

CoreRunner::CoreRunner(ControllerOptions options, const ControllerTitles& titles, ShardLog& log,
                       BatchListener listener)
    : titles_(titles),
      log_(log),
      listener_(std::move(listener)),
      core_(std::move(options), titles.registry(), *this, ReadClock()),
      core_thread_([this](const std::stop_token& stop) { RunCore(stop); }) {}

CoreRunner::~CoreRunner() = default;

Task<StreamReply> CoreRunner::ExecuteCall(StreamCall call) {
  const auto priority =
      call.kind == StreamCallKind::kPlay ? CorePriority::kPlay : CorePriority::kCall;
  return AwaitReply(priority, [this, call = std::move(call)](CallId id) mutable {
    core_.HandleCall(id, std::move(call), ReadClock());
  });
}

Task<StreamReply> CoreRunner::ExecuteOperatorCommand(pb::OperatorRecord command) {
  return AwaitReply(CorePriority::kCall, [this, command = std::move(command)](CallId id) {
    core_.HandleOperatorCommand(id, command, ReadClock());
  });
}

Status CoreRunner::InspectCore(const std::function<void(ControllerCore&)>& function) {
  const auto task = std::make_shared<std::packaged_task<void(ControllerCore&)>>(function);
  std::future<void> completion = task->get_future();
  if (!queue_.TryPush(CorePriority::kCall, [this, task] { (*task)(core_); }, ReadClock())) {
    return MakeError(ErrorCode::kUnavailable, kOverloadMessage);
  }
  completion.get();
  return {};
}

Task<> CoreRunner::ServeNode(StreamSocket socket) {
  const NodeConnections::MessageHandler push_message = [this](ConnectionId id,
                                                              pb::NodeMessage message) -> Status {
    CoreQueue::Job job = [this, id, message = std::move(message)] {
      core_.HandleNodeMessage(id, message, ReadClock());
    };
    if (queue_.TryPush(CorePriority::kNodeMessage, std::move(job), ReadClock())) return {};
    return MakeError(ErrorCode::kUnavailable, kOverloadMessage);
  };
  const ConnectionId id = co_await nodes_.ServeConnection(std::move(socket), push_message);
  const CoreQueue::Job disconnect = [this, id] { core_.HandleDisconnect(id, ReadClock()); };
  while (!queue_.TryPush(CorePriority::kNodeMessage, disconnect, ReadClock())) {
    co_await SleepFor(kMaxFlushInterval);
  }
}

Task<StreamReply> CoreRunner::AwaitReply(CorePriority priority,
                                         std::function<void(CallId)> start_call) {
  const auto call = std::make_shared<PendingCall>();
  call->start = std::move(start_call);
  CoreQueue::Job job = [this, call] {
    pending_calls_.emplace(++last_call_id_, call);
    call->start(last_call_id_);
  };
  if (!queue_.TryPush(priority, std::move(job), ReadClock())) {
    call->reply.emplace().problem =
        MakeTransientProblem(ProblemReason::kOverloaded, std::string(kOverloadMessage));
  } else {
    co_await call->replied.WaitIndefinitely();
  }
  co_return std::move(*call->reply);
}

void CoreRunner::RunCore(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "core");
  while (!stop.stop_requested()) {
    std::vector<CoreQueue::Job> jobs = queue_.TakeJobs(kMaxFlushInterval);
    const Instant start_time = ReadClock();
    for (const CoreQueue::Job& job : jobs) job();
    if (has_dropped_call_.exchange(false) || queue_.CheckForMissedInput(start_time)) {
      core_.HandleDroppedCalls();
    }
    core_.Flush(ReadClock(), ReadUnixTime());
    if (!jobs.empty() || !output_.replied_calls.empty() || !output_.command_sizes.empty()) {
      TurnOutput output{std::exchange(output_.replied_calls, {}), output_.command_sizes,
                        output_.command_data};
      output_.command_sizes.clear();
      output_.command_data.clear();
      // The other thread wakes the receivers and frees the jobs' messages.
      PostFunction(
          output_loop_.executor(),
          [this, jobs = std::move(jobs), output = std::move(output)] { DeliverOutput(output); });
    }
    if (queue_.IsEmpty()) std::this_thread::sleep_until(start_time + kMinIdleTurnTime);
  }
}

void CoreRunner::DeliverOutput(const TurnOutput& output) {
  std::string_view data = output.command_data;
  for (const auto& [connection, size] : output.command_sizes) {
    nodes_.SendCommand(connection, data.substr(0, size));
    data.remove_prefix(size);
  }
  for (const auto& call : output.replied_calls) call->replied.Notify();
}

Task<> CoreRunner::RunAppend(std::shared_ptr<const pb::LogBatch> batch) {
  Status status = co_await log_.Append(std::move(batch));
  PushStoreResult(
      [this, status = std::move(status)] { core_.HandleAppendResult(status, ReadClock()); });
}

Task<> CoreRunner::RunRead(uint64_t sequence) {
  // Until it has read the log, the core cannot lead, and so cannot refuse a title that exists.
  while (!titles_.CheckReady()) co_await SleepFor(kMaxFlushInterval);
  Result<LogPage> page = co_await log_.Read(sequence);
  PushStoreResult([this, page = std::move(page)] { core_.HandleReadResult(page, ReadClock()); });
}

void CoreRunner::PushStoreResult(CoreQueue::Job job) {
  // The core has one request to the store pending at a time.
  WL_CHECK(queue_.TryPush(CorePriority::kStoreResult, std::move(job), ReadClock()));
}

void CoreRunner::SendReply(CallId call, StreamReply reply) {
  const auto pending = pending_calls_.find(call);
  WL_CHECK(pending != pending_calls_.end());
  pending->second->reply.emplace(std::move(reply));
  output_.replied_calls.push_back(std::move(pending->second));
  pending_calls_.erase(pending);
}

void CoreRunner::SendCommand(ConnectionId connection, const pb::NodeCommand& command) {
  command.AppendToString(&output_.command_data);
  output_.command_sizes.emplace_back(connection, command.GetCachedSize());
}

void CoreRunner::AppendBatch(std::shared_ptr<const pb::LogBatch> batch) {
  SpawnTask(output_loop_.executor(), RunAppend(std::move(batch)));
}

void CoreRunner::ReadBatches(uint64_t sequence) {
  SpawnTask(output_loop_.executor(), RunRead(sequence));
}

void CoreRunner::PublishBatch(std::shared_ptr<const pb::LogBatch> batch) {
  listener_(std::move(batch));
}

}  // namespace wavelength
