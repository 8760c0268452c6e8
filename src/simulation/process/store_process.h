#pragma once

#include <set>

#include "simulation/model/world.h"

namespace wavelength {

inline const std::string kStoreHostName = "store";

// A model of the three etcd members as one service. An operation may fail before or after it has
// taken effect, and takes effect only while there is a quorum and a leader.
class StoreProcess final : public SimulatedProcess {
 public:
  StoreProcess(SimulatedWorld& world, SimulatedHost& host, const ModelOptions& options);

  void SetMemberFailed(const std::string& member, bool has_failed);
  const std::string& leader_name() const { return leader_name_; }

  void HandleMessage(SocketId socket, const SimulatedMessage& message) override;
  void HandleClose(SocketId /*socket*/) override {}
  Instant Flush() override { return Instant::max(); }

 private:
  bool HasQuorum() const { return failed_members_.size() * 2 < world().cluster.stores.size(); }
  void ExecuteRequest(SocketId socket, const SimulatedMessage& operation);
  Result<LogPage> ApplyRequest(const SimulatedMessage& operation);

  const Duration min_latency_;
  const double error_probability_;
  std::set<std::string> failed_members_;
  std::string leader_name_;
  Instant election_end_time_;
};

}  // namespace wavelength
