#include "relay/driver/call_gateway.h"

#include "net/async_event.h"
#include "protocol/api_codec.h"
#include "protocol/relayed_call_codec.h"

namespace wavelength {
namespace {

constexpr Duration kConnectTimeout = 2s;
constexpr Duration kReconnectDelay = 200ms;
// A controller refuses a revoked relay, which connects only to learn of an undo.
constexpr Duration kRefusedReconnectDelay = 1s;
// Ends the calls at a silent controller soon after a takeover would have.
constexpr RpcLimits kConnectionLimits{.silence_timeout = 3s};
constexpr Duration kClockReadingInterval = 1s;
// Bounds how late a call notices its deadline in the queue, or that its viewer has left.
constexpr Duration kPollInterval = 100ms;

int64_t ToMicroseconds(Instant time) { return time.time_since_epoch() / 1us; }

void SendMessage(pb::RelayedCall& message, RpcConnection& connection) {
  message.set_send_time_us(ToMicroseconds(ReadClock()));
  connection.Send(message.SerializeAsString());
}

// Absent unless the status is 503.
std::optional<ProblemReason> DecodeRefusalReason(const HttpResponse& response) {
  if (response.status != 503) return std::nullopt;
  const Result<ApiReply> reply = DecodeStreamReply(response);
  if (!reply || !reply->stream.problem) return std::nullopt;
  return reply->stream.problem->reason;
}

}  // namespace

// Registered with its gateway from its construction to its destruction.
struct CallGateway::PendingCall {
  PendingCall(CallGateway& gateway, CallClass call_class, pb::RelayedRequest request)
      : gateway(gateway) {
    *message.mutable_request() = std::move(request);
    const std::lock_guard lock(gateway.mutex_);
    message.set_id(++gateway.last_id_);
    gateway.calls_.emplace(message.id(), this);
    gateway.forwarder_.AddCall(message.id(), call_class, ReadClock());
  }
  PendingCall(PendingCall&&) = delete;

  ~PendingCall() {
    const std::lock_guard lock(gateway.mutex_);
    gateway.forwarder_.RemoveCall(message.id(), ReadClock());
    gateway.calls_.erase(message.id());
  }

  CallGateway& gateway;
  pb::RelayedCall message;
  HttpResponse response;  // Set before `completed` is notified.
  AsyncEvent completed;
};

CallGateway::CallGateway(pb::NodeHello hello, NodeCredentials credentials,
                         std::vector<ControllerConfig> controllers)
    : hello_(std::move(hello)),
      credentials_(std::move(credentials)),
      controllers_(std::move(controllers)) {
  for (size_t index = 0; index < controllers_.size(); ++index) {
    SpawnTask(loop_.executor(), MaintainConnection(index));
  }
  SpawnTask(loop_.executor(), SendClockReadings());
}

CallGateway::~CallGateway() = default;

Task<HttpResponse> CallGateway::ForwardCall(CallClass call_class, ServerRequest& request) {
  const auto make_abandonment_response = [] {
    return MakeOverloadResponse("the client has closed its connection");
  };
  if (!IsFreshWrite(request)) {
    const bool has_left = co_await request.CheckAbandonment();
    if (has_left) co_return make_abandonment_response();
  }
  // A request that can start a stream needs a key, because it may be sent to two leaders.
  if (call_class != CallClass::kStream && request.headers.Get("Idempotency-Key").empty()) {
    request.headers.Remove("Idempotency-Key");
    request.headers.Add("Idempotency-Key", GenerateSecret());
  }
  pb::RelayedRequest message = EncodeRelayedRequest(request);
  message.set_peer_ip(request.peer_ip);
  message.set_round_trip_us(request.GetRoundTrip() / 1us);
  message.set_arrival_time_us(ToMicroseconds(ReadClock() - request.GetAge()));
  std::function<bool()> is_abandoned = [&request] { return request.IsAbandoned(); };
  std::optional<HttpResponse> response =
      co_await ExecuteCall(call_class, std::move(message), std::move(is_abandoned));
  if (!response) co_return make_abandonment_response();
  co_return *std::move(response);
}

void CallGateway::PostStreamCall(const HttpRequest& request, const std::string& peer_ip,
                                 ResponseHandler handler) {
  pb::RelayedRequest message = EncodeRelayedRequest(request);
  message.set_peer_ip(peer_ip);
  message.set_arrival_time_us(ToMicroseconds(ReadClock()));
  SpawnTask(loop_.executor(), ExecuteStreamCall(std::move(message), std::move(handler)));
}

Task<> CallGateway::ExecuteStreamCall(pb::RelayedRequest message, ResponseHandler handler) {
  const std::optional<HttpResponse> response =
      co_await ExecuteCall(CallClass::kStream, std::move(message), nullptr);
  handler(*response);
}

Task<std::optional<HttpResponse>> CallGateway::ExecuteCall(CallClass call_class,
                                                           pb::RelayedRequest message,
                                                           std::function<bool()> is_abandoned) {
  PendingCall call(*this, call_class, std::move(message));
  while (true) {
    const bool is_complete = co_await call.completed.Wait(kPollInterval);
    if (is_complete) co_return std::move(call.response);
    if (is_abandoned && is_abandoned()) co_return std::nullopt;
    const std::lock_guard lock(mutex_);
    forwarder_.ExpireCalls(ReadClock());
  }
}

void CallGateway::HandleLeaderCommand(const ControllerConfig& controller, bool is_unreachable) {
  const auto entry = std::ranges::find(controllers_, controller.name, &ControllerConfig::name);
  const std::lock_guard lock(mutex_);
  forwarder_.HandleLeaderCommand(entry - controllers_.begin(), ReadClock(), is_unreachable);
}

// The node's control connection logs why a controller cannot be reached.
Task<> CallGateway::MaintainConnection(size_t controller_index) {
  const ControllerConfig& controller = controllers_[controller_index];
  const std::string address = controller.FormatAddress(controller.control_port);
  const std::string key_path = FormatNodeKeyPath(controller.shard, hello_);
  while (true) {
    Result<StreamSocket> socket =
        co_await ConnectAuthenticated(address, credentials_, key_path, kConnectTimeout);
    bool is_refused = false;
    if (socket) {
      const bool was_accepted = co_await RunConnection(controller_index, std::move(*socket));
      is_refused = !was_accepted;
    }
    co_await SleepFor(is_refused ? kRefusedReconnectDelay : kReconnectDelay);
  }
}

Task<bool> CallGateway::RunConnection(size_t controller_index, StreamSocket socket) {
  const auto connection = std::make_shared<RpcConnection>(kConnectionLimits);
  pb::NodeMessage opening;
  *opening.mutable_hello() = hello_;
  opening.set_opens_call_connection(true);
  connection->Send(opening.SerializeAsString());
  pb::RelayedCall clock_reading;
  SendMessage(clock_reading, *connection);

  bool is_accepted = false;
  const RpcConnection::MessageHandler handle_message = [&](std::string_view data) -> Status {
    if (std::exchange(is_accepted, true)) return HandleResponse(controller_index, data);
    const std::lock_guard lock(mutex_);
    connections_[controller_index] = connection;
    forwarder_.HandleConnect(controller_index);
    return {};
  };
  std::ignore = co_await connection->Run(std::move(socket), handle_message);

  const std::lock_guard lock(mutex_);
  connections_[controller_index] = nullptr;
  forwarder_.HandleDisconnect(controller_index, ReadClock());
  co_return is_accepted;
}

Task<> CallGateway::SendClockReadings() {
  while (true) {
    co_await SleepFor(kClockReadingInterval);
    pb::RelayedCall clock_reading;
    const std::lock_guard lock(mutex_);
    for (const auto& connection : connections_) {
      if (connection) SendMessage(clock_reading, *connection);
    }
  }
}

Status CallGateway::HandleResponse(size_t controller_index, std::string_view data) {
  pb::RelayedResponse message;
  if (!message.ParseFromArray(data.data(), static_cast<int>(data.size()))) {
    return MakeInvalidArgument("a message of {} bytes is not a RelayedResponse", data.size());
  }
  const ForwardedCallId id = message.id();
  if (id == 0) {
    viewer_addresses_.Add(message.viewer_ip());
    return {};
  }
  HttpResponse response = DecodeRelayedResponse(std::move(message));
  const std::optional<ProblemReason> reason = DecodeRefusalReason(response);
  const std::lock_guard lock(mutex_);
  if (forwarder_.HandleReply(controller_index, id, reason, ReadClock())) {
    CompleteCall(id, std::move(response));
  }
  return {};
}

void CallGateway::CompleteCall(ForwardedCallId id, HttpResponse response) {
  PendingCall& call = *calls_.at(id);
  call.response = std::move(response);
  call.completed.Notify();
}

void CallGateway::SendCall(size_t controller_index, ForwardedCallId id) {
  ++forwarded_call_count_;
  SendMessage(calls_.at(id)->message, *connections_[controller_index]);
}

void CallGateway::CancelCall(size_t controller_index, ForwardedCallId id) {
  pb::RelayedCall cancellation;
  cancellation.set_id(id);
  SendMessage(cancellation, *connections_[controller_index]);
}

void CallGateway::RefuseCall(ForwardedCallId id, const Problem& problem) {
  if (problem.reason != ProblemReason::kNotLeader) ++shed_call_count_;
  CompleteCall(id, EncodeProblem(problem));
}

}  // namespace wavelength
