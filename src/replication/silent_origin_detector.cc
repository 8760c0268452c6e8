#include "replication/silent_origin_detector.h"

#include "base/parallel_for.h"
#include "base/periodic_thread.h"

namespace wavelength {
namespace {

constexpr Duration kProbeInterval = 2s;
// A restart takes less, and so causes no copies.
constexpr Duration kSilenceTimeout = 10s;
constexpr size_t kProbeThreadCount = 32;

}  // namespace

SilentOriginDetector::SilentOriginDetector(ReplicaClient& client)
    : client_(client),
      thread_(StartPeriodicThread(std::bind_front(&SilentOriginDetector::ProbeOrigins, this))) {}

void SilentOriginDetector::SetOrigins(OriginAddressMap origins) {
  const std::scoped_lock lock(mutex_);
  origins_ = std::move(origins);
}

std::set<std::string> SilentOriginDetector::GetSilentOrigins() const {
  const std::scoped_lock lock(mutex_);
  return silent_origins_;
}

Duration SilentOriginDetector::ProbeOrigins(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const OriginAddressMap origins = origins_;
  lock.unlock();
  const Instant start = ReadClock();
  const std::set<std::string> failed_origins = SelectOriginsByProbe(
      origins, [&](const pb::OriginAddress& origin) { return !client_.IsReachable(origin, stop); });
  std::erase_if(first_failure_times_,
                [&](const auto& entry) { return !failed_origins.contains(entry.first); });
  lock.lock();
  silent_origins_.clear();
  for (const std::string& name : failed_origins) {
    // One failure is no evidence, because this process may have been paused during the probe.
    const auto [entry, is_first] = first_failure_times_.try_emplace(name, start);
    if (!is_first && ReadClock() - entry->second >= kSilenceTimeout) silent_origins_.insert(name);
  }
  return kProbeInterval;
}

std::set<std::string> SelectOriginsByProbe(
    const OriginAddressMap& origins, const std::function<bool(const pb::OriginAddress&)>& probe) {
  std::set<std::string> names;
  std::mutex mutex;
  RunInParallel(origins.size(), kProbeThreadCount, [&](size_t index) {
    const auto& [name, address] = *std::next(origins.begin(), static_cast<ptrdiff_t>(index));
    if (!probe(address)) return;
    const std::scoped_lock lock(mutex);
    names.insert(name);
  });
  return names;
}

}  // namespace wavelength
