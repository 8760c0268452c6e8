#include "simulation/process/simulated_call_forwarder.h"

#include <algorithm>

namespace wavelength {
namespace {

constexpr Duration kReconnectDelay = 200ms;
constexpr Duration kExpiryInterval = 100ms;

// As in kViewerRoutes.
CallClass GetCallClass(StreamCallKind kind) {
  if (kind == StreamCallKind::kPlay) return CallClass::kPlay;
  return kind == StreamCallKind::kGet ? CallClass::kLongPoll : CallClass::kStream;
}

}  // namespace

SimulatedCallForwarder::SimulatedCallForwarder(SimulatedWorld& world, SimulatedHost& host,
                                               uint32_t shard, MediaHandler media_handler)
    : SimulatedProcess(world, host),
      media_handler_(std::move(media_handler)),
      forwarder_(world.ListControllers(shard).size(), *this) {
  for (std::string& name : world.ListControllers(shard)) {
    controllers_.push_back({std::move(name)});
    ConnectToController(controllers_.size() - 1);
  }
}

void SimulatedCallForwarder::ConnectToController(size_t index) {
  Controller& controller = controllers_[index];
  controller.socket = Connect(controller.name);
  controller_sockets_.RecordActivity(controller.socket);
  Send(controller.socket, RelayedCallMessage());
}

std::optional<size_t> SimulatedCallForwarder::FindController(SocketId socket) const {
  const auto controller = std::ranges::find(controllers_, socket, &Controller::socket);
  if (controller == controllers_.end()) return std::nullopt;
  return controller - controllers_.begin();
}

bool SimulatedCallForwarder::OwnsSocket(SocketId socket) const {
  return FindController(socket) || call_ids_by_socket_.contains(socket);
}

void SimulatedCallForwarder::HandleMessage(SocketId socket, const SimulatedMessage& message) {
  if (const auto* call = std::get_if<ViewerCallMessage>(&message)) return AddCall(socket, *call);
  const size_t index = FindController(socket).value();
  controller_sockets_.RecordActivity(socket);
  if (!std::exchange(controllers_[index].has_answered, true)) forwarder_.HandleConnect(index);
  const auto* relayed = std::get_if<RelayedReplyMessage>(&message);
  if (relayed == nullptr) return;
  const std::optional<Problem>& problem = relayed->reply.problem;
  const auto reason = problem ? std::optional(problem->reason) : std::nullopt;
  if (forwarder_.HandleReply(index, relayed->id, reason, now())) {
    AnswerViewer(relayed->id, relayed->reply);
  }
}

void SimulatedCallForwarder::HandleClose(SocketId socket) {
  if (const auto entry = call_ids_by_socket_.extract(socket)) {
    forwarder_.RemoveCall(entry.mapped(), now());
    calls_.erase(entry.mapped());
    return;
  }
  const size_t index = FindController(socket).value();
  controller_sockets_.RemoveSocket(socket);
  controllers_[index].socket = 0;
  if (std::exchange(controllers_[index].has_answered, false)) {
    forwarder_.HandleDisconnect(index, now());
  }
  host().RunAfter(kReconnectDelay, [this, index] { ConnectToController(index); });
}

Instant SimulatedCallForwarder::Flush() {
  if (calls_.empty()) return Instant::max();
  forwarder_.ExpireCalls(now());
  return now() + kExpiryInterval;
}

void SimulatedCallForwarder::HandleLeaderCommand(const std::string& controller_name,
                                                 bool is_unreachable) {
  const auto leader = std::ranges::find(controllers_, controller_name, &Controller::name);
  forwarder_.HandleLeaderCommand(leader - controllers_.begin(), now(), is_unreachable);
}

void SimulatedCallForwarder::AddCall(SocketId socket, ViewerCallMessage message) {
  if (message.position_index) {
    // The request for a playlist, which is not simulated, has added the player.
    segment_router_.AddPlayer(message.call.stream_id, now())
        .RecordPositionRequest(*message.position_index, now());
    Send(socket, StreamReply());
    return Close(socket);
  }
  if (const auto index = message.call.segment_index) {
    if (auto route = segment_router_.RouteRequest(message.call.stream_id, *index, now(),
                                                  message.client_data)) {
      Send(socket, *std::move(route));
      return Close(socket);
    }
    const PlayerMonitor* player = segment_router_.FindPlayer(message.call.stream_id);
    message.call.has_skipped = player && player->has_skipped();
  }
  message.call.asked_relay = host().name();
  message.call.round_trip = world().topology.profile().access_round_trip;
  const CallClass call_class = GetCallClass(message.call.kind);
  const Duration arrival_time = world().clock.now() - world().network.GetReceiveIdleTime(socket);
  calls_.emplace(++last_call_id_, ViewerCall{socket, std::move(message), arrival_time});
  call_ids_by_socket_[socket] = last_call_id_;
  forwarder_.AddCall(last_call_id_, call_class, now());
}

void SimulatedCallForwarder::SendCall(size_t controller_index, ForwardedCallId id) {
  const ViewerCall& call = calls_.at(id);
  Send(controllers_[controller_index].socket,
       RelayedCallMessage{id, call.message.call, call.arrival_time});
}

void SimulatedCallForwarder::CancelCall(size_t controller_index, ForwardedCallId id) {
  Send(controllers_[controller_index].socket, RelayedCallMessage{id});
}

void SimulatedCallForwarder::RefuseCall(ForwardedCallId id, const Problem& problem) {
  AnswerViewer(id, {.problem = problem});
}

void SimulatedCallForwarder::AnswerViewer(ForwardedCallId id, StreamReply reply) {
  const ViewerCall viewer = std::move(calls_.extract(id).mapped());
  call_ids_by_socket_.erase(viewer.socket);
  const StreamCall& call = viewer.message.call;
  if (call.segment_index && !reply.problem) {
    segment_router_.SetRoute(call.stream_id, *call.segment_index, reply, now());
  }
  const bool is_locate = call.kind == StreamCallKind::kLocate;
  if (viewer.message.requests_media && !reply.problem && (is_locate || reply.is_located) &&
      reply.relay == host().name()) {
    const MediaRequest request{.stream_id = reply.stream_id,
                               .generation = reply.generation,
                               .offset = is_locate ? call.client_position->offset : 0_B,
                               .arrival_time = now()};
    return media_handler_(viewer.socket, request,
                          {std::move(reply), world().clock.now() - viewer.arrival_time});
  }
  Send(viewer.socket, std::move(reply));
  Close(viewer.socket);
}

}  // namespace wavelength
