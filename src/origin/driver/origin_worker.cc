#include "origin/driver/origin_worker.h"

#include <sys/epoll.h>

namespace wavelength {

OriginWorker::OriginWorker(DataNode& node, MediaLibrary& library, OriginDisk& disk,
                           LinkPacer& pacer, OriginCounters& counters)
    : node_(node),
      library_(library),
      disk_(disk),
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
  if (read.size == 0_B) return QueueReply(id, read, nullptr);
  const Instant now = ReadClock();
  // The page cache may have evicted the range while the read waited for the link.
  if (library_.LocateRange(read, now) == MediaLibrary::RangeLocation::kDisk) {
    StartLoad(id, read, now);
    // The core has counted the read as output, and waits until a reply has left.
    return QueueReply(id, RangeRead(), nullptr);
  }
  QueueReply(id, read, library_.FindSource(read, now));
}

void OriginWorker::HandleSocketEvents(RelayConnectionId id, uint32_t events, Instant now) {
  const auto entry = relays_.find(id);
  if (entry == relays_.end()) return;
  if ((events & kSocketClosedEvents) != 0) return CloseConnection(id);
  if ((events & EPOLLOUT) != 0 && entry->second.connection.is_blocked()) {
    writable_connections_.push_back(id);
  }
  if ((events & EPOLLIN) != 0 && !ReceiveReads(id, entry->second, now)) CloseConnection(id);
}

Instant OriginWorker::Flush(Instant now) {
  while (true) {
    const Instant flush_time = core_.Flush(now);
    if (writable_connections_.empty()) return flush_time;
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
    const auto load = relay.loads.find(GetCancelledReadId(read));
    if (load != relay.loads.end() && disk_.CancelLoad(load->second)) relay.loads.erase(load);
    using enum MediaLibrary::RangeLocation;
    const auto location = read.size > 0_B ? library_.LocateRange(read, now) : kNoFile;
    if (location == kDisk || (read.size > 0_B && disk_.IsEmulated())) {
      StartLoad(id, read, now);
      continue;
    }
    if (location == kPageCache) disk_.AddCacheHit(read.size);
    if (!QueueRead(id, relay, read, now)) return false;
  }
  return true;
}

bool OriginWorker::QueueRead(RelayConnectionId id, Relay& relay, const RangeRead& read,
                             Instant now) {
  if (relay.connection.BlockIfBacklogged()) core_.HandleBlocked(id);
  return core_.HandleRead(id, read, now);
}

void OriginWorker::StartLoad(RelayConnectionId id, const RangeRead& read, Instant now) {
  ++counters_.disk_read_count;
  const Instant deadline = now + read.time_to_deadline;
  const auto load_range = [&library = library_, read](Bytes load_size) {
    const std::optional<Bytes> read_size = library.LoadRange(read, load_size);
    return OriginDisk::ReadResult{read_size.has_value(), read_size.value_or(0_B)};
  };
  const auto load_id = disk_.AddLoad(read.size, deadline, load_range, [=, this](bool is_loaded) {
    thread_.Post([=, this](Instant time) { FinishLoad(id, read, deadline, is_loaded, time); });
  });
  if (!load_id) return QueueReply(id, read, nullptr);
  relays_.at(id).loads[read.id] = *load_id;
}

void OriginWorker::FinishLoad(RelayConnectionId id, RangeRead read, Instant deadline,
                              bool is_loaded, Instant now) {
  const auto relay = relays_.find(id);
  if (relay == relays_.end()) return;
  relay->second.loads.erase(read.id);
  if (!is_loaded) return QueueReply(id, read, nullptr);
  read.time_to_deadline = deadline - now;
  if (!QueueRead(id, relay->second, read, now)) CloseConnection(id);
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
  if (connection.is_blocked() || (core_.HasReads(id) && connection.BlockIfBacklogged())) {
    return core_.HandleBlocked(id);
  }
  core_.HandleDrained(id);
}

void OriginWorker::CloseConnection(RelayConnectionId id) {
  core_.HandleDisconnect(id);
  for (const auto& [read_id, load_id] : relays_.at(id).loads) disk_.CancelLoad(load_id);
  relays_.erase(id);
}

}  // namespace wavelength
