#include "relay/driver/relay_worker.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include "protocol/timing.h"

namespace wavelength {
namespace {

// An origin's tag is this plus its index; a viewer's tag is its ID.
constexpr uint64_t kFirstOriginTag = uint64_t{1} << 63;

}  // namespace

RelayWorker::RelayWorker(const RelayCoreOptions& options, DataNode& node, RelayResources& resources,
                         const PoolMemory& memory, StopHandler handle_stop)
    : node_(node),
      memory_(memory),
      ingress_pacer_(resources.ingress_pacer()),
      handle_stop_(std::move(handle_stop)),
      core_(options, resources, *this),
      thread_("relay-worker", *this) {
  thread_.Post([this](Instant) { node_.load_meter().AddCallingThread(); });
}

void RelayWorker::PostCommand(CommandHandle command) {
  thread_.Post([this, command = std::move(command)](Instant now) {
    core_.HandleCommand(*command, now);
    SendReports();
  });
}

void RelayWorker::PostRequest(std::shared_ptr<ViewerConnection> connection,
                              const MediaRequest& request) {
  thread_.Post([this, connection = std::move(connection), request](Instant now) {
    const ViewerConnectionId viewer = ++last_viewer_id_;
    viewers_.emplace(viewer, connection);
    core_.HandleMediaRequest(viewer, request, now);
  });
}

void RelayWorker::PostHeartbeat(StreamId id) {
  thread_.Post([this, id](Instant now) { core_.HandleViewerHeartbeat(id, now); });
}

RelayWorkerStatus RelayWorker::GetStatus() const {
  const std::lock_guard lock(status_mutex_);
  return status_;
}

void RelayWorker::SendReport(pb::StreamReport report) { reports_.push_back(std::move(report)); }

void RelayWorker::AcceptViewer(ViewerConnectionId viewer, const MediaResponse& response) {
  ViewerConnection& connection = *viewers_.at(viewer);
  connection.BeginResponse(response, node_.name());
  // The first event writes the header, unless the next Flush has written it with the body.
  // Without events the stream still advances at each step, and ends by kViewerSilenceTimeout.
  const Status status = thread_.AddSocket(connection.descriptor(), EPOLLIN | EPOLLOUT, viewer);
  if (!status) spdlog::warn("cannot poll a viewer's socket: {}", status.error().message);
}

void RelayWorker::RefuseViewer(ViewerConnectionId viewer, MediaRefusal refusal) {
  TakeViewer(viewer)->RefuseRequest(refusal, node_.name());
}

Bytes RelayWorker::WriteToViewer(ViewerConnectionId viewer, const MediaWrite& write) {
  ViewerConnection& connection = *viewers_.at(viewer);
  const Bytes size = connection.WriteBody(memory_, write.range, write.is_last);
  ScheduleWindowPoll(viewer, connection);
  return size;
}

void RelayWorker::ScheduleWindowPoll(ViewerConnectionId viewer,
                                     const ViewerConnection& connection) {
  if (connection.awaits_window() && polled_viewers_.insert(viewer).second) {
    window_polls_.Push(connection.GetWindowPollTime(), viewer);
  }
}

ViewerBacklog RelayWorker::GetViewerBacklog(ViewerConnectionId viewer) {
  return viewers_.at(viewer)->PollBacklog();
}

void RelayWorker::CloseViewer(ViewerConnectionId viewer, bool is_complete) {
  std::shared_ptr<ViewerConnection> connection = TakeViewer(viewer);
  if (!is_complete) return;
  // Only the HTTP server writes output that waits for the viewer's window.
  if (!connection->awaits_next_request() || connection->awaits_window())
    return EndResponse(*connection);
  idle_viewers_.emplace(viewer, std::move(connection));
  idle_deadlines_.Push(ReadClock() + kViewerSilenceTimeout, viewer);
}

std::shared_ptr<ViewerConnection> RelayWorker::TakeViewer(ViewerConnectionId viewer) {
  const auto entry = viewers_.find(viewer);
  if (entry == viewers_.end()) return nullptr;
  std::shared_ptr<ViewerConnection> connection = std::move(entry->second);
  viewers_.erase(entry);
  return connection;
}

void RelayWorker::HandleIdleViewerEvents(ViewerConnectionId viewer, uint32_t events) {
  const auto entry = idle_viewers_.find(viewer);
  if (entry == idle_viewers_.end()) return;
  entry->second->WritePendingOutput();
  if (events == EPOLLOUT && !entry->second->awaits_window()) return;
  EndResponse(*entry->second);
  idle_viewers_.erase(entry);
}

void RelayWorker::EndResponse(ViewerConnection& connection) {
  if (connection.is_persistent()) thread_.RemoveSocket(connection.descriptor());
  connection.EndResponse();
}

void RelayWorker::SendRead(const std::string& origin, const RangeRead& read) {
  const size_t index = GetOriginIndex(origin);
  Origin& entry = origins_[index];
  entry.connection.QueueRequest(read, ingress_pacer_.GetRate());
  MarkOriginActive(entry);
  if (!entry.connection.is_connected() && !std::exchange(entry.is_connecting, true)) {
    SpawnTask(node_.link().executor(), ConnectOrigin(index, origin));
  }
}

void RelayWorker::CloseOrigin(const std::string& origin) {
  OriginConnection& connection = origins_[GetOriginIndex(origin)].connection;
  if (connection.is_connected()) spdlog::warn("the connection to origin {} failed", origin);
  connection.Close();
}

void RelayWorker::HandleSocketEvents(uint64_t tag, uint32_t events, Instant now) {
  if (tag < kFirstOriginTag) return HandleViewerEvents(tag, events, now);
  HandleOriginEvents(origins_[tag - kFirstOriginTag], events, now);
}

Instant RelayWorker::Flush(Instant now) {
  while (window_polls_.GetEarliestDeadline() <= now) {
    const ViewerConnectionId viewer = window_polls_.Pop();
    polled_viewers_.erase(viewer);
    HandleViewerEvents(viewer, EPOLLOUT, now);
  }
  // By index, because the core can activate further origins.
  for (size_t index = 0; index < active_origins_.size(); ++index) {
    Origin& origin = *active_origins_[index];
    if (origin.connection.poll_time() <= now) HandleOriginEvents(origin, EPOLLIN, now);
  }
  Instant flush_time = core_.Flush(now);
  while (idle_deadlines_.GetEarliestDeadline() <= now) {
    HandleIdleViewerEvents(idle_deadlines_.Pop(), EPOLLIN);
  }
  flush_time = std::min({flush_time, FlushOrigins(now), window_polls_.GetEarliestDeadline(),
                         idle_deadlines_.GetEarliestDeadline()});
  SendReports();
  const std::lock_guard lock(status_mutex_);
  status_ = {core_.counters(), static_cast<int64_t>(core_.stream_count()),
             static_cast<int64_t>(core_.viewer_count())};
  return flush_time;
}

void RelayWorker::HandleViewerEvents(ViewerConnectionId viewer, uint32_t events, Instant now) {
  const auto entry = viewers_.find(viewer);
  if (entry == viewers_.end()) return HandleIdleViewerEvents(viewer, events);
  if ((events & EPOLLHUP) != 0 || ((events & EPOLLRDHUP) != 0 && !entry->second->IsHalfClosed())) {
    return core_.HandleViewerClosed(viewer, now, entry->second->PollBacklog().acknowledgement_age);
  }
  // OpenSSL ends a session that reads a FIN without a close_notify.
  if ((events & (EPOLLIN | EPOLLRDHUP)) == EPOLLIN) {
    if (const std::optional<HttpRequest> stop = entry->second->ReadInput()) {
      const std::shared_ptr<ViewerConnection> connection = entry->second;
      core_.HandleViewerClosed(viewer, now);
      return handle_stop_(*stop, connection);
    }
    if (entry->second->has_pipelined_call()) return ReturnConnection(viewer, now);
  }
  entry->second->WritePendingOutput();
  ScheduleWindowPoll(viewer, *entry->second);
  core_.HandleViewerWritable(viewer, now);
}

void RelayWorker::ReturnConnection(ViewerConnectionId viewer, Instant now) {
  const std::shared_ptr<ViewerConnection> connection = viewers_.at(viewer);
  core_.HandleViewerClosed(viewer, now);
  thread_.RemoveSocket(connection->descriptor());
  auto [socket, unsent_output] = connection->AbandonResponse();
  node_.ResumeConnection(std::move(socket), std::move(unsent_output));
}

void RelayWorker::MarkOriginActive(Origin& origin) {
  if (!std::exchange(origin.is_active, true)) active_origins_.push_back(&origin);
}

Instant RelayWorker::FlushOrigins(Instant now) {
  Instant flush_time = Instant::max();
  for (size_t index = 0; index < active_origins_.size(); ++index) {
    OriginConnection& connection = active_origins_[index]->connection;
    flush_time = std::min(flush_time, connection.poll_time());
    if (connection.SendRequests()) continue;
    core_.HandleOriginFailure(connection.origin(), now);
    return now;
  }
  // An event of its socket, or its connection, activates an origin with unsent requests again.
  std::erase_if(active_origins_, [](Origin* origin) {
    origin->is_active = origin->connection.poll_time() != Instant::max();
    return !origin->is_active;
  });
  return flush_time;
}

void RelayWorker::HandleOriginEvents(Origin& origin, uint32_t events, Instant now) {
  OriginConnection& connection = origin.connection;
  if (!connection.is_connected()) return;
  MarkOriginActive(origin);
  const bool has_failed = (events & EPOLLIN) != 0 && !connection.ReceiveReplies(now);
  if (has_failed || (events & kSocketClosedEvents) != 0) {
    core_.HandleOriginFailure(connection.origin(), now);
  }
}

size_t RelayWorker::GetOriginIndex(const std::string& name) {
  const auto [entry, is_new] = origin_indexes_.try_emplace(name, origins_.size());
  if (is_new) origins_.emplace_back(name, *this);
  return entry->second;
}

Task<> RelayWorker::ConnectOrigin(size_t index, std::string name) {
  auto socket = std::make_shared<Result<StreamSocket>>(co_await node_.ConnectToOrigin(name));
  thread_.Post([this, index, socket](Instant now) { HandleOriginConnect(index, *socket, now); });
}

void RelayWorker::HandleOriginConnect(size_t index, Result<StreamSocket>& socket, Instant now) {
  Origin& origin = origins_[index];
  origin.is_connecting = false;
  const Status status =
      socket ? thread_.AddSocket(socket->descriptor(), EPOLLIN | EPOLLOUT, kFirstOriginTag + index)
             : socket.error();
  const std::string& name = origin.connection.origin();
  if (status) {
    core_.HandleOriginConnection(name, socket->GetMinRoundTrip());
    MarkOriginActive(origin);
    return origin.connection.AttachSocket(std::move(*socket));
  }
  spdlog::debug("cannot connect to origin {}: {}", name, status.error().message);
  core_.HandleOriginFailure(name, now);
}

void RelayWorker::SendReports() {
  if (!reports_.empty()) node_.link().SendReports(std::exchange(reports_, {}));
}

}  // namespace wavelength
