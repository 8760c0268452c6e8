#include "origin/driver/origin_worker.h"

#include <sys/epoll.h>

namespace wavelength {

OriginWorker::OriginWorker(DataNode& node, MediaLibrary& library, LinkPacer& pacer,
                           OriginCounters& counters)
    : node_(node),
      library_(library),
      counters_(counters),
      core_(pacer, *this),
      max_unsent_size_(std::clamp(pacer.GetRate() * 250us, 16_KiB, 256_KiB)),
      thread_("origin-worker", *this) {
  thread_.Post([this](Instant) { node_.load_meter().AddCallingThread(); });
}

void OriginWorker::PostConnection(ReadConnection connection, const Denylist& revoked_nodes) {
  const auto accepted = std::make_shared<ReadConnection>(std::move(connection));
  thread_.Post([this, accepted, &revoked_nodes](Instant) {
    if (revoked_nodes.Contains(accepted->relay_name)) return;
    const RelayConnectionId id = ++last_connection_id_;
    if (thread_.AddSocket(accepted->socket.descriptor(), EPOLLIN | EPOLLOUT, id)) {
      relays_.try_emplace(id, *accepted, node_, max_unsent_size_);
    }
  });
}

void OriginWorker::CloseRevokedConnections(const Denylist& revoked_nodes) {
  thread_.Post([this, &revoked_nodes](Instant) {
    std::vector<RelayConnectionId> ids;
    for (const auto& [id, relay] : relays_) {
      if (revoked_nodes.Contains(relay.name)) ids.push_back(id);
    }
    for (const RelayConnectionId id : ids) CloseConnection(id);
  });
}

void OriginWorker::SendReply(RelayConnectionId id, const RangeRead& read) {
  QueueReply(id, read, read.size > 0_B ? library_.FindSource(read, ReadClock()) : nullptr);
}

void OriginWorker::HandleSocketEvents(RelayConnectionId id, uint32_t events, Instant now) {
  const auto entry = relays_.find(id);
  if (entry == relays_.end()) return;
  if ((events & kSocketClosedEvents) != 0) return CloseConnection(id);
  if ((events & EPOLLOUT) != 0 && entry->second.connection.reply_count() > 0) {
    writable_connections_.push_back(id);
  }
  if ((events & EPOLLIN) != 0 && !ReceiveReads(id, entry->second, now)) CloseConnection(id);
}

Instant OriginWorker::Flush(Instant now) {
  const Instant load_deadline = ExpireLoads(now);
  while (true) {
    const Instant flush_time = core_.Flush(now);
    if (writable_connections_.empty()) return std::min(flush_time, load_deadline);
    for (const RelayConnectionId id : writable_connections_) SendReplies(id);
    writable_connections_.clear();
  }
}

bool OriginWorker::ReceiveReads(RelayConnectionId id, Relay& relay, Instant now) {
  // Refusals bypass the core, so a relay that reads nothing could otherwise accumulate them.
  if (relay.connection.reply_count() > OriginCore::kMaxQueuedReadCount) return false;
  received_reads_.clear();
  if (!relay.connection.ReceiveReads(received_reads_)) return false;
  relay.activity_reporter.ReportActivity(now);
  for (const RangeRead& read : received_reads_) {
    if (library_.NeedsLoad(read, now)) {
      StartLoad(id, read, now);
    } else if (!core_.HandleRead(id, read, now)) {
      return false;
    }
  }
  return true;
}

void OriginWorker::StartLoad(RelayConnectionId id, const RangeRead& read, Instant now) {
  // After this the read is refused, so that a failing disk sends its streams to their backups.
  constexpr Duration kLoadTimeout = 1s;
  ++counters_.disk_read_count;
  const uint64_t load_id = ++last_load_id_;
  pending_loads_.emplace(load_id, PendingLoad{id, read, now + kLoadTimeout});
  library_.LoadRange(read, [this, load_id](bool is_loaded) {
    thread_.Post([=, this](Instant time) { FinishLoad(load_id, is_loaded, time); });
  });
}

Instant OriginWorker::ExpireLoads(Instant now) {
  while (!pending_loads_.empty()) {
    const auto& [load_id, load] = *pending_loads_.begin();
    if (load.deadline > now) return load.deadline;
    FinishLoad(load_id, /*is_loaded=*/false, now);
  }
  return Instant::max();
}

void OriginWorker::FinishLoad(uint64_t load_id, bool is_loaded, Instant now) {
  const auto load = pending_loads_.extract(load_id);
  if (!load) return;
  const auto& [id, read, deadline] = load.mapped();
  if (!relays_.contains(id)) return;
  if (!is_loaded) return QueueReply(id, read, nullptr);
  if (!core_.HandleRead(id, read, now)) CloseConnection(id);
}

void OriginWorker::QueueReply(RelayConnectionId id, const RangeRead& read,
                              std::shared_ptr<const MediaSource> source) {
  if (source) {
    ++counters_.read_count;
    counters_.sent_byte_count += read.size.count();
  } else if (read.size > 0_B) {
    ++counters_.unavailable_read_count;
  }
  RelayConnection& connection = relays_.at(id).connection;
  if (connection.reply_count() == 0) writable_connections_.push_back(id);
  connection.QueueReply(read, std::move(source));
}

void OriginWorker::SendReplies(RelayConnectionId id) {
  const auto entry = relays_.find(id);
  if (entry == relays_.end()) return;
  RelayConnection& connection = entry->second.connection;
  if (!connection.SendReplies()) return CloseConnection(id);
  if (connection.reply_count() > 0) return core_.HandleBlocked(id);
  core_.HandleDrained(id);
}

void OriginWorker::CloseConnection(RelayConnectionId id) {
  core_.HandleDisconnect(id);
  relays_.erase(id);
}

}  // namespace wavelength
