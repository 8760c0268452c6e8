#pragma once

#include "controller/core/nodes/node_sessions.h"

namespace wavelength {

// Ends the streams that a new leader has inherited without their title versions. Their rates are
// unknown, so the links of each stay closed until its relay has executed the release or is down.
class UnloadedStreamReleaser {
 public:
  // Logs the end of each stream.
  UnloadedStreamReleaser(LeaderContext& context, LogWriter& log, NodeSessions& sessions);

  void RunTimers();

 private:
  // What remains to be done at one relay.
  struct RelayWork {
    std::vector<std::pair<StreamId, uint64_t>> releases;  // With their generations.
    std::set<NodeIndex> origins;
    bool awaits_acknowledgement = false;
  };

  void EndStream(const pb::StreamRecord& record);
  void SendReleases(NodeIndex relay, RelayWork& work);
  void CloseLinks(NodeIndex relay, const RelayWork& work);

  LeaderContext& context_;
  LogWriter& log_;
  NodeSessions& sessions_;
  std::map<NodeIndex, RelayWork> work_by_relay_;
};

}  // namespace wavelength
