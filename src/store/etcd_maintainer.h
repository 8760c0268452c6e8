#pragma once

#include <atomic>
#include <deque>
#include <functional>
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
  // `member` reaches only that member. `is_other_defragmenting` asks the maintainers of the other
  // members for is_defragmenting().
  EtcdMaintainer(EtcdGateway member, Bytes quota, std::function<bool()> is_other_defragmenting = {})
      : member_(std::move(member)),
        quota_(quota),
        is_other_defragmenting_(std::move(is_other_defragmenting)) {}

  // Also while it is about to. Thread-safe.
  bool is_defragmenting() const { return is_defragmenting_; }

  // Call about once a second while the member has a quorum.
  Status RunMaintenance(const EtcdStatus& status, Instant now);

  Result<EtcdStatus> ReadStatus() const;

 private:
  Status CompactHistory(const EtcdStatus& status, Instant now);
  // Returns once the member has finished this compaction and all earlier ones.
  Status CompactToRevision(EtcdRevision revision) const;
  Status ShrinkDatabaseInTurn(const EtcdStatus& status, Instant now);
  Status ShrinkDatabase(const EtcdStatus& status) const;
  Status ClearSpaceAlarms() const;

  const EtcdGateway member_;
  const Bytes quota_;
  const std::function<bool()> is_other_defragmenting_;
  std::atomic<bool> is_defragmenting_ = false;
  std::deque<std::pair<Instant, EtcdRevision>> revisions_;  // Oldest first.
  Instant next_shrink_time_;
  Instant next_compaction_time_;
  std::future<Result<Duration>> pending_compaction_;  // Yields its duration.
};

}  // namespace wavelength
