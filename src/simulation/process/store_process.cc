#include "simulation/process/store_process.h"

namespace wavelength {
namespace {

constexpr Duration kElectionDuration = 600ms;
constexpr Duration kProposalRetryInterval = 100ms;
// For each interval without a quorum. A proposal that survives can commit long after its timeout.
constexpr double kProposalLossProbability = 0.03;
constexpr double kMeanExtraLatencySeconds = 0.003;
constexpr size_t kMaxPageSize = 64;

}  // namespace

StoreProcess::StoreProcess(SimulatedWorld& world, SimulatedHost& host, const ModelOptions& options)
    : SimulatedProcess(world, host),
      min_latency_(options.store_latency),
      error_probability_(options.store_error_probability),
      leader_name_(world.cluster.stores.front().name) {}

void StoreProcess::SetMemberFailed(const std::string& member, bool has_failed) {
  const bool had_quorum = HasQuorum();
  failed_members_.erase(member);
  if (has_failed) failed_members_.insert(member);
  if (had_quorum && !failed_members_.contains(leader_name_)) return;
  election_end_time_ = now() + kElectionDuration;
  for (const StoreConfig& store : world().cluster.stores) {
    if (!failed_members_.contains(store.name)) leader_name_ = store.name;
  }
}

void StoreProcess::HandleMessage(SocketId socket, const SimulatedMessage& message) {
  const Duration latency =
      min_latency_ + FromSeconds(world().random.DrawExponential(kMeanExtraLatencySeconds));
  host().RunAfter(latency, [this, socket, message] { ExecuteRequest(socket, message); });
}

void StoreProcess::ExecuteRequest(SocketId socket, const SimulatedMessage& operation) {
  Random& random = world().random;
  if (!HasQuorum() || now() < election_end_time_) {
    if (!HasQuorum() && random.DrawBernoulli(kProposalLossProbability)) return;
    return host().RunAfter(kProposalRetryInterval,
                           [this, socket, operation] { ExecuteRequest(socket, operation); });
  }
  const Error unknown_outcome{ErrorCode::kTimeout, "injected store error"};
  const bool is_request_lost = random.DrawBernoulli(error_probability_ / 2);
  Result<LogPage> result = is_request_lost ? unknown_outcome : ApplyRequest(operation);
  if (random.DrawBernoulli(error_probability_ / 2)) result = unknown_outcome;
  Send(socket, std::move(result));
  Close(socket);
}

Result<LogPage> StoreProcess::ApplyRequest(const SimulatedMessage& operation) {
  if (const auto* read = std::get_if<LogReadMessage>(&operation)) {
    return world().log.Read(read->shard, read->sequence,
                            1 + world().random.DrawIndex(kMaxPageSize));
  }
  WL_RETURN_IF_ERROR(world().log.Append(std::get<LogAppendMessage>(operation).batch));
  return LogPage();
}

}  // namespace wavelength
