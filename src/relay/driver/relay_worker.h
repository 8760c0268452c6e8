#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "node/driver/data_node.h"
#include "node/driver/worker_thread.h"
#include "relay/core/relay_core.h"
#include "relay/driver/origin_connection.h"
#include "relay/driver/viewer_connection.h"

namespace wavelength {

struct RelayWorkerStatus {
  RelayCounters counters;
  int64_t stream_count = 0;
  int64_t viewer_count = 0;
};

// Runs one RelayCore on a thread of its own, with the sockets of its viewers and one connection to
// each origin. The public methods are thread-safe. The constructor's reference arguments must
// outlive it, and `node` must be stopped before it is destroyed.
class RelayWorker final : RelayEffects, WorkerThread::Handler {
 public:
  // Called on the worker's thread with a stop and its connection, which the worker has released.
  using StopHandler =
      std::function<void(const HttpRequest&, const std::shared_ptr<ViewerConnection>&)>;

  RelayWorker(const RelayCoreOptions& options, DataNode& node, RelayResources& resources,
              const PoolMemory& memory, StopHandler handle_stop);

  void PostCommand(CommandHandle command);
  void PostRequest(std::shared_ptr<ViewerConnection> connection, const MediaRequest& request);
  void PostHeartbeat(StreamId id);
  RelayWorkerStatus GetStatus() const;
  Instant GetDueTime() const { return thread_.GetDueTime(); }

 private:
  using ViewerTable =
      boost::unordered_flat_map<ViewerConnectionId, std::shared_ptr<ViewerConnection>>;

  struct Origin {
    Origin(const std::string& name, RelayWorker& worker)
        : connection(name, worker.node_, worker.memory_, worker.core_) {}

    OriginConnection connection;
    bool is_connecting = false;
    bool is_active = false;  // Whether it is in active_origins_.
  };

  // RelayEffects.
  void SendReport(pb::StreamReport report) override;
  void AcceptViewer(ViewerConnectionId viewer, const MediaResponse& response) override;
  void RefuseViewer(ViewerConnectionId viewer, MediaRefusal refusal) override;
  Bytes WriteToViewer(ViewerConnectionId viewer, const MediaWrite& write) override;
  ViewerBacklog GetViewerBacklog(ViewerConnectionId viewer) override;
  void CloseViewer(ViewerConnectionId viewer, bool is_complete) override;
  void SendRead(const std::string& origin, const RangeRead& read) override;
  void CloseOrigin(const std::string& origin) override;

  // WorkerThread::Handler.
  void HandleSocketEvents(uint64_t tag, uint32_t events, Instant now) override;
  Instant Flush(Instant now) override;

  std::shared_ptr<ViewerConnection> TakeViewer(ViewerConnectionId viewer);
  void HandleViewerEvents(ViewerConnectionId viewer, uint32_t events, Instant now);
  // Passes a connection with a pipelined call back to the HTTP server.
  void ReturnConnection(ViewerConnectionId viewer, Instant now);
  void EndResponse(ViewerConnection& connection);
  // Does nothing unless `viewer` is in idle_viewers_.
  void HandleIdleViewerEvents(ViewerConnectionId viewer, uint32_t events);
  void ScheduleWindowPoll(ViewerConnectionId viewer, const ViewerConnection& connection);
  void HandleOriginEvents(Origin& origin, uint32_t events, Instant now);
  void MarkOriginActive(Origin& origin);
  // Sends the queued requests, and returns when Flush must next run for the origins.
  Instant FlushOrigins(Instant now);
  size_t GetOriginIndex(const std::string& name);
  // Runs on the controller link's thread.
  Task<> ConnectOrigin(size_t index, std::string name);
  void HandleOriginConnect(size_t index, Result<StreamSocket>& socket, Instant now);
  void SendReports();

  DataNode& node_;
  const PoolMemory& memory_;
  const LinkPacer& ingress_pacer_;
  const StopHandler handle_stop_;
  RelayCore core_;
  ViewerTable viewers_;
  // Those whose response the core has completed, while they await their next request.
  ViewerTable idle_viewers_;
  DeadlineQueue<ViewerConnectionId> idle_deadlines_;
  DeadlineQueue<ViewerConnectionId> window_polls_;
  std::unordered_set<ViewerConnectionId> polled_viewers_;  // Those in window_polls_.
  ViewerConnectionId last_viewer_id_ = 0;
  std::deque<Origin> origins_;
  std::vector<Origin*> active_origins_;  // Those that may have unsent requests or a poll time.
  std::unordered_map<std::string, size_t> origin_indexes_;
  std::vector<pb::StreamReport> reports_;
  mutable std::mutex status_mutex_;
  RelayWorkerStatus status_;
  WorkerThread thread_;
};

}  // namespace wavelength
