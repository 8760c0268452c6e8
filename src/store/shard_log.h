#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <memory>
#include <string_view>

#include "protocol/log_page.h"
#include "store/etcd_client.h"

namespace wavelength {

inline constexpr std::string_view kLogKeyPrefix = "/wavelength/log/";

// The log of one shard: consecutive batches, one etcd key each; see docs/store.md. Thread-safe and
// tied to no executor; it must outlive its calls.
class ShardLog {
 public:
  ShardLog(EtcdClient etcd, uint32_t shard);

  // Appends `batch` if and only if the log ends at batch->sequence() - 1, and otherwise returns
  // kConflict. After any other error the outcome is unknown: repeat the call, which also succeeds
  // if this very batch is already in the log.
  Task<Status> Append(std::shared_ptr<const pb::LogBatch> batch);

  // Reads one page from `sequence`, or from the first retained batch if that is later.
  Task<Result<LogPage>> Read(uint64_t sequence);
  // The same for the batches in [begin, end); the page may continue past `end`. Unlike that of
  // Read, its cost does not grow with the number of later batches.
  Task<Result<LogPage>> ReadRange(uint64_t begin, uint64_t end);

  // A random name that tells this log from one that a lost store had. The first call creates it.
  // Empty if the store is too full for that.
  Task<Result<std::string>> ReadId();

  // Records that replay may start at `sequence`, the first batch of a complete snapshot.
  Task<Status> SetReplayStart(uint64_t sequence);
  // Like Read, but a reader that starts or is far behind skips the batches before that snapshot.
  // While the log has further pages, other threads read and decode the next ones, so a page may
  // have `has_more` at the log's end. For one reader, with one call at a time.
  Task<Result<LogPage>> ReadForReplay(uint64_t sequence);

  // Deletes the batches before `sequence`. Does nothing unless that batch is in the log, so the
  // last batch, which fences former leaders, always remains.
  Task<Status> TrimBefore(uint64_t sequence);

  const EtcdClient& etcd() const { return etcd_; }

 private:
  // The batches in [begin, end).
  struct PrefetchedPage {
    uint64_t begin = 0;
    uint64_t end = 0;
    std::future<Result<LogPage>> page;
  };

  void StartPrefetches(uint64_t sequence);
  // Empty unless the prefetches have all batches of at least one page from `sequence` on.
  Task<LogPage> TakePrefetchedBatches(uint64_t sequence);
  Task<Result<LogPage>> ReadPage(EtcdKeyRange keys, size_t page_size);
  Task<Result<LogPage>> ReadKeys(EtcdKeyRange keys);
  Task<Result<bool>> HasBatch(uint64_t sequence) const;
  // The first batch in [begin, last], or nothing if the log does not have batch `last`.
  Task<Result<std::optional<uint64_t>>> FindFirstBatch(uint64_t begin, uint64_t last) const;
  std::string FormatKey(uint64_t sequence) const;
  Result<LogPage> DecodePage(const EtcdPage& page) const;

  const EtcdClient etcd_;
  const EtcdKeyRange keys_;
  const std::string replay_start_key_;
  const std::string id_key_;
  std::atomic<bool> is_replay_current_ = false;
  std::atomic<size_t> page_size_;          // Follows the size of the batches last read.
  std::deque<PrefetchedPage> prefetches_;  // Consecutive. Last, because their threads use the rest.
};

}  // namespace wavelength
