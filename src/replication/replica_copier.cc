#include "replication/replica_copier.h"

#include <spdlog/spdlog.h>

#include "base/periodic_thread.h"
#include "replication/title_manifest.h"

namespace wavelength {
namespace {

constexpr Duration kIdleInterval = 50ms;
// Attempts that cannot succeed, because no source is intact, take a tenth of the time at most.
constexpr int kRetryDelayFactor = 10;
constexpr Duration kMinRetryDelay = 1s;
constexpr Duration kMaxRetryDelay = 5min;

}  // namespace

ReplicaCopier::ReplicaCopier(ReplicationContext& context)
    : context_(context),
      copy_thread_(StartThread(/*is_repair=*/false)),
      repair_thread_(StartThread(/*is_repair=*/true)) {}

void ReplicaCopier::RequestCopy(const pb::VersionRecord& version, OriginAddressMap sources) {
  const bool is_repair = context_.directory.FindReplica(version.manifest().version()) != nullptr;
  const std::scoped_lock lock(mutex_);
  Request& request = requests_[version.manifest().version()];
  if (!std::ranges::equal(request.version.origins(), version.origins())) request.start_time = {};
  request.version = version;
  request.sources = std::move(sources);
  request.is_repair = is_repair;
}

void ReplicaCopier::CancelCopy(uint64_t version) {
  const std::scoped_lock lock(mutex_);
  requests_.erase(version);
}

size_t ReplicaCopier::GetPendingCount() const {
  const std::scoped_lock lock(mutex_);
  return requests_.size();
}

Duration ReplicaCopier::RunStep(bool is_repair, FailureLog& failures, const std::stop_token& stop) {
  const std::optional<Request> request = TakeRequest(is_repair);
  if (!request) return kIdleInterval;
  const std::string description = DescribeVersion(request->version.manifest());
  const Instant start = ReadClock();
  const bool is_done = failures.CheckStatus(
      context_.client.DownloadVersion(request->version, request->sources, context_.directory, stop),
      (is_repair ? "repair " : "copy ") + description);
  if (is_done) spdlog::info("{} {}", is_repair ? "Repaired" : "Copied", description);

  // The request remains after a success: the replica may have been damaged again meanwhile.
  const std::scoped_lock lock(mutex_);
  if (const auto entry = requests_.find(request->version.manifest().version());
      entry != requests_.end()) {
    const Duration delay = is_done ? 0s : (ReadClock() - start) * kRetryDelayFactor;
    entry->second.is_running = false;
    entry->second.start_time = ReadClock() + std::clamp(delay, kMinRetryDelay, kMaxRetryDelay);
  }
  return 0s;
}

std::optional<ReplicaCopier::Request> ReplicaCopier::TakeRequest(bool is_repair) {
  const Instant now = ReadClock();
  const std::scoped_lock lock(mutex_);
  Request* best = nullptr;
  // Requests that have failed follow the others; then the fewest copies come first.
  const auto get_rank = [](const Request& request) {
    return std::pair(request.start_time, request.version.origins_size());
  };
  for (auto& [version, request] : requests_) {
    if (request.is_repair != is_repair || request.is_running || request.start_time > now) continue;
    if (!best || get_rank(request) < get_rank(*best)) best = &request;
  }
  if (!best) return std::nullopt;
  best->is_running = true;
  return *best;
}

std::jthread ReplicaCopier::StartThread(bool is_repair) {
  return StartPeriodicThread(
      [this, is_repair, failures = FailureLog()](const std::stop_token& stop) mutable {
        return RunStep(is_repair, failures, stop);
      });
}

}  // namespace wavelength
