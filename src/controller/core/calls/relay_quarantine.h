#pragma once

#include <map>
#include <set>

#include "controller/core/leader_context.h"

namespace wavelength {

// Drains, for a limited time, a relay that answers the controller but fails many of its viewers,
// because it is cut off from them or from the origins. It would otherwise be the emptiest relay of
// its region and get every new stream. A quarantine is not logged, and ends with a takeover.
class RelayQuarantine {
 public:
  explicit RelayQuarantine(LeaderContext& context) : context_(context) {}

  // The stream's client reports that entry.relay has failed.
  void RecordFailure(StreamId id, const StreamEntry& entry);
  // A message of the node has arrived.
  void RecordMessage(NodeIndex node);
  // The node has a new session, so its earlier failures have an explanation.
  void ResetNode(NodeIndex node);
  void RunTimers();

 private:
  struct FailureRecord {
    Instant window_end;
    size_t required_client_count = 0;
    std::set<uint64_t> clients;  // Those that reported a failure in the current window.
    Duration quarantine_duration{};
    Instant quarantine_end;
  };

  struct MessageTimes {
    std::optional<Instant> last_message_time;
    Instant silence_end = Instant::min();  // Of the last one that can make clients time out.
  };

  // Whether an outage or a pause of the relay explains the timeouts that clients report now.
  bool HasRecentOutage(NodeIndex relay) const;
  bool CanSpareRelay(NodeIndex relay) const;

  LeaderContext& context_;
  std::map<NodeIndex, FailureRecord> records_;
  std::map<NodeIndex, MessageTimes> message_times_;
};

}  // namespace wavelength
