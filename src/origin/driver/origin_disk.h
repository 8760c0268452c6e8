#pragma once

#include <boost/asio/thread_pool.hpp>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "origin/core/disk_scheduler.h"
#include "origin/driver/emulated_disk.h"
#include "replication/replica_file.h"

namespace wavelength {

// Runs a DiskScheduler, and its loads on threads of their own. Thread-safe.
class OriginDisk final : DiskEffects {
 public:
  struct Callbacks {
    // May block. Returns no file if the origin stores no media.
    std::function<std::shared_ptr<ReplicaFile>()> draw_media_file = [] { return nullptr; };
    // Must not block.
    std::function<void(const pb::LinkCapacity&)> report_capacity = [](const auto&) {};
  };

  struct ReadResult {
    bool is_loaded = false;
    Bytes read_size;  // What was not in the page cache.
  };
  // Reads a range into the page cache, and continues up to `load_size` bytes from its start.
  using ReadFunction = std::function<ReadResult(Bytes load_size)>;
  // Called at most once, on any thread. It must neither block nor use the disk.
  using DoneCallback = std::function<void(bool is_loaded)>;

  // `max_rate` is the goodput of the origin's egress.
  OriginDisk(Rate max_rate, double byte_scale) : scheduler_(max_rate, byte_scale, *this) {}
  ~OriginDisk() override { Stop(); }

  Status Start(Callbacks callbacks);
  // Waits for the running loads. The others, and later ones, fail.
  void Stop();

  // Loads the `size` bytes of a relay's read. Empty if the load has failed at once.
  std::optional<DiskLoadId> AddLoad(Bytes size, Instant deadline, ReadFunction read,
                                    DoneCallback on_done);
  // Unless the load has started, this discards it without its callback, and returns true.
  bool CancelLoad(DiskLoadId id);
  void AddCacheHit(Bytes size);
  // Blocks until the disk has had time for the range, after every read of a relay.
  void LoadInBackground(const ReplicaFile& file, Bytes offset, Bytes size);

  // Whether every read needs a load, also one of a generated title.
  bool IsEmulated() const { return emulated_disk_.IsActive(); }

 private:
  struct Job {
    Bytes size;
    ReadFunction read;
    DoneCallback on_done;
  };

  // DiskEffects. The caller holds mutex_.
  void StartLoad(DiskLoadId id) override;
  void StartProbe(DiskLoadId id, Bytes size) override;
  void RefuseLoad(DiskLoadId id) override { CompleteJob(id, /*is_loaded=*/false); }
  void ReportCapacity(const pb::LinkCapacity& capacity) override;

  // The caller of these three holds mutex_.
  std::optional<DiskLoadId> AddJob(const DiskLoad& load, ReadFunction read, DoneCallback on_done);
  void CompleteJob(DiskLoadId id, bool is_loaded);
  void FlushScheduler();

  void RunTimer(const std::stop_token& stop);
  void RunLoad(DiskLoadId id, Bytes size, const ReadFunction& read, Instant post_time);
  ReadResult ReadUncachedRange(Bytes size) const;

  EmulatedDisk emulated_disk_;
  Callbacks callbacks_;
  std::mutex mutex_;  // Guards the members down to is_running_.
  DiskScheduler scheduler_;
  std::unordered_map<DiskLoadId, Job> jobs_;
  Instant flush_time_{};
  bool is_running_ = false;
  std::condition_variable_any flush_time_change_;
  std::optional<boost::asio::thread_pool> load_threads_;
  std::jthread timer_thread_;
};

}  // namespace wavelength
