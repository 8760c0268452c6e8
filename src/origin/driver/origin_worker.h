#pragma once

#include <atomic>
#include <unordered_map>
#include <vector>

#include "node/driver/data_node.h"
#include "node/driver/denylist.h"
#include "node/driver/peer_activity_reporter.h"
#include "node/driver/worker_thread.h"
#include "origin/core/origin_core.h"
#include "origin/driver/media_library.h"
#include "origin/driver/origin_disk.h"
#include "origin/driver/relay_connection.h"

namespace wavelength {

// Totals of all workers of an origin.
struct OriginCounters {
  std::atomic<int64_t> sent_byte_count = 0;
  std::atomic<int64_t> read_count = 0;
  std::atomic<int64_t> disk_read_count = 0;
  std::atomic<int64_t> unavailable_read_count = 0;
};

// Runs one OriginCore on a thread of its own, with the connections assigned to it. The
// constructor's arguments must outlive it, and `disk` must be stopped before it is destroyed.
class OriginWorker final : OriginEffects, WorkerThread::Handler {
 public:
  OriginWorker(DataNode& node, MediaLibrary& library, OriginDisk& disk, LinkPacer& pacer,
               OriginCounters& counters);

  // Both are thread-safe. `revoked_nodes` must outlive the worker.
  void PostConnection(ReadConnection connection, const Denylist& revoked_nodes);
  void CloseRevokedConnections(const Denylist& revoked_nodes);

 private:
  struct Relay {
    Relay(ReadConnection& accepted, DataNode& node, Bytes max_unsent_size)
        : name(accepted.relay_name),
          connection(std::move(accepted.socket), node.GetMeter(LinkDirection::kEgress),
                     max_unsent_size, accepted.region),
          activity_reporter(node.link(), accepted.relay_name) {}

    std::string name;
    RelayConnection connection;
    PeerActivityReporter activity_reporter;
    std::unordered_map<ReadId, DiskLoadId> loads;  // Of the reads that wait for the disk.
  };

  // OriginEffects.
  void SendReply(RelayConnectionId id, const RangeRead& read) override;

  // WorkerThread::Handler.
  void HandleSocketEvents(RelayConnectionId id, uint32_t events, Instant now) override;
  Instant Flush(Instant now) override;

  // These return false if the connection must be closed.
  bool ReceiveReads(RelayConnectionId id, Relay& relay, Instant now);
  bool QueueRead(RelayConnectionId id, Relay& relay, const RangeRead& read, Instant now);
  void StartLoad(RelayConnectionId id, const RangeRead& read, Instant now);
  void FinishLoad(RelayConnectionId id, RangeRead read, Instant deadline, bool is_loaded,
                  Instant now);
  void QueueReply(RelayConnectionId id, const RangeRead& read,
                  std::shared_ptr<const MediaSource> source);
  void SendReplies(RelayConnectionId id);
  void CloseConnection(RelayConnectionId id);

  DataNode& node_;
  MediaLibrary& library_;
  OriginDisk& disk_;
  OriginCounters& counters_;
  OriginCore core_;
  // For each socket. Urgent replies wait behind these bytes, so a slow link gets few.
  const Bytes max_unsent_size_;
  std::unordered_map<RelayConnectionId, Relay> relays_;
  RelayConnectionId last_connection_id_ = 0;
  std::vector<RelayConnectionId>
      writable_connections_;  // They have replies, and may have buffer space.
  std::vector<RangeRead> received_reads_;
  WorkerThread thread_;
};

}  // namespace wavelength
