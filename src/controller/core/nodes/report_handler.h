#pragma once

#include "controller/core/replanner.h"

namespace wavelength {

// Reconciles what relays report about their streams with what the log says.
class ReportHandler {
 public:
  ReportHandler(LeaderContext& context, LogWriter& log, NodeSessions& sessions,
                ViewerMonitor& viewers, ChangePipeline& changes, ProgressQueries& queries,
                Replanner& replanner)
      : context_(context),
        log_(log),
        sessions_(sessions),
        viewers_(viewers),
        changes_(changes),
        queries_(queries),
        replanner_(replanner) {}

  // `delay` is the time for which the network has held `report`, as in a partition.
  void HandleReport(NodeIndex relay, const pb::StreamReport& report, Duration delay = {});
  // For the reports of a relay that reaches this controller only through a peer.
  void HandleViewerlessStreams(const pb::ForwardedCapacity& forwarded);

 private:
  void HandleParkedReport(StreamEntry& entry, const pb::StreamReport& report);
  // A stock player can close its connection just before its relay executes the change that
  // replaces it. The player has then left, as if the report had preceded that change.
  void HandleReplacedConnection(StreamEntry& entry, const pb::StreamReport& report);
  void UpdateConnection(StreamEntry& entry, const pb::StreamReport& report);
  void ResolveSwitch(StreamEntry& entry, const pb::StreamReport& report);
  void HandleInitialReport(NodeIndex relay, const StreamEntry& entry,
                           const pb::StreamReport& report);

  LeaderContext& context_;
  LogWriter& log_;
  NodeSessions& sessions_;
  ViewerMonitor& viewers_;
  ChangePipeline& changes_;
  ProgressQueries& queries_;
  Replanner& replanner_;
};

}  // namespace wavelength
