#pragma once

#include <deque>
#include <future>

#include "store/etcd_client.h"

namespace wavelength {

struct EtcdStatus {
  bool is_leader = false;
  bool has_space_alarm = false;
  EtcdRevision revision = 0;
  Bytes database_size;
};

// Bounds the database of one etcd member: discards the history of deleted keys, and recovers from
// an exceeded quota. Its methods block, and so does its destructor while the member compacts. Not
// thread-safe.
class EtcdMaintainer {
 public:
  // `member` reaches only that member.
  EtcdMaintainer(EtcdGateway member, Bytes quota) : member_(std::move(member)), quota_(quota) {}

  // Call about once a second while the member has a quorum.
  Status RunMaintenance(const EtcdStatus& status, Instant now);

  Result<EtcdStatus> ReadStatus() const;

 private:
  Status CompactHistory(const EtcdStatus& status, Instant now);
  // Returns once the member has finished this compaction and all earlier ones.
  Status CompactToRevision(EtcdRevision revision) const;
  Status ShrinkDatabase(const EtcdStatus& status) const;
  Status ClearSpaceAlarms() const;

  const EtcdGateway member_;
  const Bytes quota_;
  std::deque<std::pair<Instant, EtcdRevision>> revisions_;  // Oldest first.
  Instant next_shrink_time_;
  Instant next_compaction_time_;
  std::future<Result<Duration>> pending_compaction_;  // Yields its duration.
};

}  // namespace wavelength
