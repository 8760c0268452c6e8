#pragma once

#include <mutex>
#include <thread>

#include "replication/replica_client.h"

namespace wavelength {

// Finds the origins that have stopped answering, long before their registrations expire. It probes
// them on a thread of its own. Thread-safe.
class SilentOriginDetector {
 public:
  // `client` must outlive this.
  explicit SilentOriginDetector(ReplicaClient& client);

  void SetOrigins(OriginAddressMap origins);
  // Those that have answered no probe for 10 s.
  std::set<std::string> GetSilentOrigins() const;

 private:
  Duration ProbeOrigins(const std::stop_token& stop);

  ReplicaClient& client_;
  std::map<std::string, Instant> first_failure_times_;  // By name. Only for thread_.
  mutable std::mutex mutex_;                            // Guards the next two members.
  OriginAddressMap origins_;
  std::set<std::string> silent_origins_;
  std::jthread thread_;
};

// The names of the `origins` for which `probe` is true. Calls it in parallel.
std::set<std::string> SelectOriginsByProbe(
    const OriginAddressMap& origins, const std::function<bool(const pb::OriginAddress&)>& probe);

}  // namespace wavelength
