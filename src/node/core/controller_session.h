#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "protocol/node.pb.h"

namespace wavelength {

// Chosen by the driver, not 0, never reused.
using ControllerConnectionId = uint64_t;

// While a node has an unreported capacity, it sends that this often to this many origins and
// relays.
inline constexpr Duration kForwardingInterval = 100ms;
inline constexpr int kForwardingPeersPerRole = 2;

// A data node's side of node.proto, without the streams: epoch fencing, acknowledgements, capacity
// and ledger time. Pure and single-threaded.
//
// For each command the caller calls AcceptCommand and, if that returns true, executes the command
// and calls Acknowledge, in the order of arrival.
class ControllerSession {
 public:
  // Must not call back into the session.
  using MessageSender = std::function<void(ControllerConnectionId, const pb::NodeMessage&)>;

  ControllerSession(pb::NodeHello hello, pb::NodeCapacity capacity, MessageSender send_message);

  // Sends the hello to a controller of `shard`.
  void HandleConnect(ControllerConnectionId connection, uint32_t shard);
  // If `connection` was to a shard's leader, tells the shard's other controllers.
  void HandleDisconnect(ControllerConnectionId connection);

  // Returns false for a command of a fenced epoch, and tells its sender the current one. Also
  // returns false for one of a store that a restored store supersedes.
  bool AcceptCommand(ControllerConnectionId connection, const pb::NodeCommand& command,
                     Instant now);
  void AcknowledgeBatch(ControllerConnectionId connection, const pb::NodeCommand& command,
                        std::vector<pb::StreamReport> reports, Instant now);

  // Sends to the connection of the last accepted command. If that is closed, the reports are
  // dropped: a leader queries all streams after it connects. A REPORT_NO_VIEWER goes into
  // GetUnreportedCapacity instead.
  void SendReports(std::vector<pb::StreamReport> reports, Instant now);

  // Sends `capacity` to every controller, unless its version is the current one.
  void SetCapacity(const pb::NodeCapacity& capacity);
  // Likewise. SetCapacity keeps it.
  void SetDiskCapacity(const pb::LinkCapacity& disk);

  // To the sender of each shard's last command.
  void SendToLeaders(pb::NodeMessage message);

  // Present while a shard's leader is silent, if a link's limit is below its demand or a stream
  // has no viewer.
  std::optional<pb::ForwardedCapacity> GetUnreportedCapacity(Instant now) const;
  // Sends a peer's `capacity` to the controllers. Returns whether one of its shards has a leader.
  bool ForwardCapacity(const pb::ForwardedCapacity& capacity, Instant now);

  // Later acknowledgements carry `load`.
  void SetCpuLoad(double load) { cpu_load_ = load; }

  // Records that data from `peer` arrived at `time`.
  void RecordPeerActivity(const std::string& peer, Instant time);

  // Absent before the first command of `shard`.
  std::optional<Duration> GetLedgerTime(uint32_t shard, Instant now) const;

 private:
  struct Shard {
    int64_t store_time_us = 0;  // The creation time of the store that has `epoch`, if it is known.
    uint64_t epoch = 0;
    ControllerConnectionId leader_connection = 0;
    Instant command_time;
    int64_t egress_demand_bps = 0;
    int64_t ingress_demand_bps = 0;
    Instant ledger_origin = Instant::max();  // When the ledger time was 0.
    std::optional<Instant> ahead_since;      // Of the present leader's ledger time.
    std::optional<pb::ShareNotice> share_notice;
    std::vector<pb::ShareNotice> shared_link_notices;
    Instant share_notice_time;
  };

  struct TimedReport {
    pb::StreamReport report;
    Instant time;
  };

  // Returns false if `store` is superseded, and forgets the epochs of the stores that it
  // supersedes.
  bool AcceptStore(const pb::StoreIdentity& store);
  void AddViewerlessStreams(Instant now, pb::ForwardedCapacity& message) const;
  static void UpdateLedgerOrigin(Shard& shard, Instant origin, Instant now);
  void ExchangeShareNotices(const pb::NodeCommand& command, Instant now, pb::NodeMessage& message);
  // Sends `message` to every controller.
  void BroadcastMessage(pb::NodeMessage message);
  void BroadcastCapacity();
  // Adds the epoch. Does nothing if `connection` is closed.
  void SendMessage(ControllerConnectionId connection, pb::NodeMessage& message);

  pb::NodeHello hello_;
  pb::NodeCapacity capacity_;
  double cpu_load_ = 0;
  MessageSender send_message_;
  pb::StoreIdentity restored_store_;  // The one that supersedes the others that it has met.
  std::map<uint32_t, Shard> shards_;
  std::map<ControllerConnectionId, uint32_t> shard_by_connection_;
  ControllerConnectionId leader_connection_ = 0;
  std::map<std::string, Instant> peer_activity_times_;
  std::map<uint64_t, TimedReport> viewerless_streams_;  // By stream ID.
};

}  // namespace wavelength
