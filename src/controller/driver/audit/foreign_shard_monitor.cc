#include "controller/driver/audit/foreign_shard_monitor.h"

#include "store/shard_log.h"

namespace wavelength {
namespace {

constexpr Duration kPollInterval = 10s;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kPageInterval = 100ms;

}  // namespace

std::vector<uint32_t> ForeignShardMonitor::ListShardsSince(Duration unix_time) const {
  const std::scoped_lock lock(mutex_);
  std::vector<uint32_t> shards;
  for (const auto& [shard, end] : ends_by_shard_) {
    if (end.unix_time >= unix_time) shards.push_back(shard);
  }
  return shards;
}

// Shards are numbered consecutively, and a trim never deletes the last batch of a log.
Duration ForeignShardMonitor::RunStep() {
  Duration delay = kPollInterval;
  for (uint32_t shard = shard_count_;; ++shard) {
    const bool is_known = ends_by_shard_.contains(shard);
    ShardLog log(etcd_, shard);
    const Result<LogPage> page =
        RunBlocking(log.Read(is_known ? ends_by_shard_.at(shard).sequence : LogEnd().sequence));
    if (!page) return kRetryDelay;
    if (page->batches.empty()) {
      if (is_known) continue;
      return delay;
    }
    const pb::LogBatch& last = *page->batches.back();
    if (page->has_more) delay = kPageInterval;
    const std::scoped_lock lock(mutex_);
    ends_by_shard_[shard] = {last.sequence() + 1, Duration(last.unix_time_us())};
  }
}

}  // namespace wavelength
