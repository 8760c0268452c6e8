#pragma once

#include <map>
#include <mutex>
#include <stop_token>
#include <thread>

#include "replication/replication_context.h"

namespace wavelength {

// Copies and repairs an origin's replicas on two threads of its own, so that a repair never waits
// for the copy of a whole title. Repeats each until it succeeds or is cancelled. Thread-safe.
// `context` must outlive it.
class ReplicaCopier {
 public:
  explicit ReplicaCopier(ReplicationContext& context);

  // Replaces the sources of an earlier request for the version.
  void RequestCopy(const pb::VersionRecord& version, OriginAddressMap sources);
  // A copy in progress continues.
  void CancelCopy(uint64_t version);

  size_t GetPendingCount() const;

 private:
  struct Request {
    pb::VersionRecord version;
    OriginAddressMap sources;
    bool is_repair = false;
    bool is_running = false;
    Instant start_time{};  // The earliest time of the next attempt.
  };

  // Makes at most one attempt. Returns the delay before the next call.
  Duration RunStep(bool is_repair, FailureLog& failures, const std::stop_token& stop);
  // Marks the most urgent request as running, and returns a copy of it.
  std::optional<Request> TakeRequest(bool is_repair);
  std::jthread StartThread(bool is_repair);

  ReplicationContext& context_;
  mutable std::mutex mutex_;
  std::map<uint64_t, Request> requests_;  // By version. Guarded by mutex_.
  std::jthread copy_thread_;
  std::jthread repair_thread_;
};

}  // namespace wavelength
