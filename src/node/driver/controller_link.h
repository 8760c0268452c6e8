#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/cluster_config.h"
#include "net/authentication.h"
#include "net/event_loop.h"
#include "net/rpc_connection.h"
#include "node/core/controller_session.h"

namespace wavelength {

// An accepted command. It is acknowledged when its last reference is destroyed.
using CommandHandle = std::shared_ptr<const pb::NodeCommand>;

// Drives a ControllerSession: keeps connections to controllers, on a thread of its own.
// Thread-safe. It must outlive its CommandHandles.
class ControllerLink {
 public:
  // Called on the link's thread. Handles must be released in the order of their arrival.
  using CommandHandler = std::function<void(const CommandHandle&)>;

  // Links may share a `loop`, which must then be stopped before the first is destroyed.
  ControllerLink(pb::NodeHello hello, NodeCredentials credentials,
                 std::shared_ptr<EventLoop> loop = std::make_shared<EventLoop>("control"));

  // Connects, and reconnects after each failure.
  void Connect(const ControllerConfig& controller, CommandHandler handler);
  // Joins the thread, so that no handler and no task of executor() runs afterwards.
  void Stop() { loop_->Stop(); }
  const pb::NodeHello& hello() const { return hello_; }
  Executor executor() const { return loop_->executor(); }

  // ControllerSession documents these.
  void SendReports(std::vector<pb::StreamReport> reports);
  void SetCapacity(const pb::NodeCapacity& capacity);
  void SetDiskCapacity(const pb::LinkCapacity& disk);
  void SendToLeaders(pb::NodeMessage message);
  std::optional<pb::ForwardedCapacity> GetUnreportedCapacity();
  bool ForwardCapacity(const pb::ForwardedCapacity& capacity);
  void SetCpuLoad(double load);
  void RecordPeerActivity(const std::string& peer, Instant time);
  std::optional<Duration> GetLedgerTime(uint32_t shard, Instant now);

 private:
  Task<> MaintainConnection(ControllerConfig controller, CommandHandler handler);
  Task<Error> RunConnection(StreamSocket socket, uint32_t shard, const CommandHandler& handler);
  // Null if the command is fenced.
  CommandHandle AcceptCommand(ControllerConnectionId id, std::unique_ptr<pb::NodeCommand> command);

  const pb::NodeHello hello_;
  const NodeCredentials credentials_;
  std::mutex mutex_;  // Guards the next three members.
  ControllerSession session_;
  std::map<ControllerConnectionId, std::weak_ptr<RpcConnection>> connections_;
  ControllerConnectionId last_connection_id_ = 0;
  std::shared_ptr<EventLoop> loop_;
};

}  // namespace wavelength
