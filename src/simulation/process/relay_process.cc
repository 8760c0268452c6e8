#include "simulation/process/relay_process.h"

#include <algorithm>

namespace wavelength {
namespace {

constexpr Duration kMaxMessageTransferTime = 20ms;  // On the viewer's own link.
constexpr Bytes kSendBufferSize = 512_KiB;
constexpr Duration kTcpKeepaliveInterval = 4s;
constexpr Duration kWritablePollInterval = 20ms;

pb::NodeHello MakeHello(const RelayConfig& config) {
  pb::NodeHello hello;
  hello.set_name(config.name);
  hello.set_url(config.name);
  hello.set_role(pb::ROLE_RELAY);
  hello.set_region(config.region);
  hello.set_buffer_bytes(config.buffer_size.count());
  return hello;
}

bool IsEndOfTitle(const TitleRegistry& titles, const MediaDataMessage& data) {
  const auto placed = titles.FindByVersion(data.title_version);
  return placed && data.source.offset + data.size ==
                       placed->title->renditions()[data.source.rendition].size();
}

}  // namespace

RelayProcess::RelayProcess(SimulatedWorld& world, SimulatedHost& host, const RelayConfig& config)
    : DataNodeProcess(world, host, MakeHello(config),
                      world.cluster.GetShardOfRegion(config.region)),
      resources_(config.buffer_size, host.ingress.goodput(), host.egress.goodput(),
                 world.cluster.byte_scale),
      core_({.seed = world.random.DrawBits()}, resources_, *this),
      call_forwarder_(
          world, host, world.cluster.GetShardOfRegion(config.region),
          [this](SocketId socket, const MediaRequest& request, MediaReplyMessage reply) {
            media_replies_.emplace(socket, std::move(reply));
            HandleMediaRequest(socket, request);
          }) {
  StartMeasurement(
      {&resources_.egress_pacer(), &resources_.ingress_pacer(), &resources_.batch_clock()});
}

void RelayProcess::HandleMessage(SocketId socket, const SimulatedMessage& message) {
  if (std::holds_alternative<ViewerCallMessage>(message) || call_forwarder_.OwnsSocket(socket)) {
    return call_forwarder_.HandleMessage(socket, message);
  }
  DataNodeProcess::HandleMessage(socket, message);
}

void RelayProcess::HandleClose(SocketId socket) {
  if (call_forwarder_.OwnsSocket(socket)) return call_forwarder_.HandleClose(socket);
  DataNodeProcess::HandleClose(socket);
}

void RelayProcess::HandleMediaRequest(SocketId socket, const MediaRequest& request) {
  stream_ids_by_viewer_[socket] = request.stream_id;
  core_.HandleMediaRequest(socket, request, now());
}

bool RelayProcess::SendMediaReply(ViewerConnectionId viewer,
                                  std::optional<MediaHeaderMessage> header) {
  const auto entry = media_replies_.extract(viewer);
  if (!entry) return false;
  entry.mapped().header = header;
  Send(viewer, std::move(entry.mapped()));
  return true;
}

Instant RelayProcess::FlushData() {
  const int64_t exhaustion_count = core_.counters().pool_exhaustion_count;
  const Instant next_time = core_.Flush(now());
  session().SendReports(std::exchange(reports_, {}), now());
  if (exhaustion_count == 0 && core_.counters().pool_exhaustion_count > 0) {
    world().ReportViolation(host().name() + " has exhausted its pool");
  }
  return std::min(next_time, call_forwarder_.Flush());
}

std::vector<pb::StreamReport> RelayProcess::ExecuteCommand(const pb::NodeCommand& command) {
  core_.HandleCommand(command, now());
  return std::exchange(reports_, {});
}

void RelayProcess::HandleDataMessage(SocketId socket, const SimulatedMessage& message) {
  if (std::holds_alternative<MediaRequest>(message)) {
    MediaRequest request = std::get<MediaRequest>(message);
    request.arrival_time = now();
    request.age = world().network.GetReceiveIdleTime(socket);
    return HandleMediaRequest(socket, request);
  }
  if (const auto* heartbeat = std::get_if<RelayHeartbeatMessage>(&message)) {
    core_.HandleViewerHeartbeat(heartbeat->stream_id, now());
    return Close(socket);
  }
  const auto& [read, status] = std::get<ReadReplyMessage>(message);
  const std::string& origin = world().network.FindPeer(socket)->name();
  if (const auto destination = core_.FindReadDestination(origin, read.id)) {
    pool_.Store(*destination, read);
  }
  core_.HandleOriginConnection(origin, world().topology.profile().backbone_round_trip);
  core_.HandleReadReply(origin, read.id, status, now());
}

void RelayProcess::HandleDataClose(SocketId socket) {
  const auto origin = std::ranges::find_if(
      origin_sockets_, [&](const auto& entry) { return entry.second == socket; });
  if (origin != origin_sockets_.end()) {
    return core_.HandleOriginFailure(std::string(origin->first), now());
  }
  RecordViewerClose(socket);
  core_.HandleViewerClosed(socket, now());
}

void RelayProcess::RecordViewerClose(ViewerConnectionId viewer) {
  const auto entry = stream_ids_by_viewer_.extract(viewer);
  if (!entry) return;
  auto& connection = world().last_media_connections[entry.mapped()];
  if (connection.socket == viewer) connection.close_time = world().clock.now();
}

void RelayProcess::AcceptViewer(ViewerConnectionId viewer, const MediaResponse& response) {
  if (const auto entry = stream_ids_by_viewer_.find(viewer); entry != stream_ids_by_viewer_.end()) {
    world().last_media_connections[entry->second] = {viewer};
  }
  const MediaHeaderMessage header{response.clock, response.burst_end_offset};
  if (!SendMediaReply(viewer, header)) Send(viewer, header);
  host().RunAfter(0s, [this, viewer] { ProbeViewerHost(viewer); });
}

// TCP keepalive.
void RelayProcess::ProbeViewerHost(ViewerConnectionId viewer) {
  const SimulatedHost* peer = world().network.FindPeer(viewer);
  if (peer == nullptr) return;
  if (!peer->has_power) return core_.HandleViewerClosed(viewer, now());
  host().RunAfter(kTcpKeepaliveInterval, [this, viewer] { ProbeViewerHost(viewer); });
}

void RelayProcess::RefuseViewer(ViewerConnectionId viewer, MediaRefusal refusal) {
  if (!SendMediaReply(viewer, std::nullopt)) Send(viewer, refusal);
  Close(viewer);
}

Bytes RelayProcess::WriteToViewer(ViewerConnectionId viewer, const MediaWrite& write) {
  BufferRange range = write.range;
  range.size =
      std::min(range.size, kSendBufferSize - world().network.GetUnacknowledgedSize(viewer));
  for (const MediaDataMessage& part : pool_.Load(range)) {
    // A message arrives whole, so a long one on a slow link would look like silence.
    const Bytes max_size = std::max(world().access_goodput * kMaxMessageTransferTime, 1_B);
    for (MediaDataMessage rest = part; rest.size > 0_B;) {
      MediaDataMessage piece = rest;
      piece.size = std::min(rest.size, max_size);
      rest.is_continuation = true;
      rest.size -= piece.size;
      rest.source.offset += piece.size;
      Send(viewer, piece);
    }
    // A player that gets the last byte may still seek, so its close does not show that it has left.
    if (IsEndOfTitle(world().titles, part)) stream_ids_by_viewer_.erase(viewer);
  }
  if (range.size < write.range.size && full_sockets_.insert(viewer).second) {
    host().RunAfter(kWritablePollInterval, [this, viewer] {
      full_sockets_.erase(viewer);
      core_.HandleViewerWritable(viewer, now());
    });
  }
  return range.size;
}

ViewerBacklog RelayProcess::GetViewerBacklog(ViewerConnectionId viewer) {
  const SimulatedHost* peer = world().network.FindPeer(viewer);
  const TcpFlow::Delivery delivery = world().network.TakeDelivery(viewer);
  return {
      world().network.GetUnacknowledgedSize(viewer),     peer != nullptr && peer->is_paused(),
      world().topology.profile().access_round_trip,      /*acknowledgement_age=*/0s,
      SocketDelivery{delivery.size, delivery.busy_time}, delivery.selectively_acknowledged_size};
}

void RelayProcess::CloseViewer(ViewerConnectionId viewer, bool is_complete) {
  stream_ids_by_viewer_.erase(viewer);
  if (!is_complete) return world().network.ResetSocket(viewer);
  Send(viewer, MediaEndMessage());
  Close(viewer);
}

void RelayProcess::SendRead(const std::string& origin, const RangeRead& read) {
  SocketId& socket = origin_sockets_[origin];
  if (socket == 0) socket = Connect(origin);
  Send(socket, read);
}

void RelayProcess::CloseOrigin(const std::string& origin) {
  if (const auto entry = origin_sockets_.extract(origin))
    world().network.ResetSocket(entry.mapped());
}

}  // namespace wavelength
