#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "store/etcd_client.h"

namespace wavelength {

// Finds the shards that have a log in the store but are not in this controller's configuration, as
// after their removal. No query can return their events. Thread-safe.
class ForeignShardMonitor {
 public:
  ForeignShardMonitor(EtcdClient etcd, uint32_t shard_count)
      : etcd_(std::move(etcd)), shard_count_(shard_count) {}

  // Those whose log has a batch at or after `unix_time`.
  std::vector<uint32_t> ListShardsSince(Duration unix_time) const;

  // Blocks, and returns the delay before the next call. One call at a time.
  Duration RunStep();

 private:
  struct LogEnd {
    uint64_t sequence = 1;  // Follows the last batch that was read.
    Duration unix_time{};
  };

  const EtcdClient etcd_;
  const uint32_t shard_count_;
  mutable std::mutex mutex_;
  std::map<uint32_t, LogEnd> ends_by_shard_;  // Only RunStep modifies it.
};

}  // namespace wavelength
