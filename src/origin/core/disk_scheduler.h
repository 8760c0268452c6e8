#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "origin/core/disk_estimator.h"

namespace wavelength {

// One read from the disk. Chosen by the scheduler, never reused.
using DiskLoadId = uint64_t;

// The actions of a DiskScheduler. No method may call back into the scheduler.
class DiskEffects {
 public:
  virtual ~DiskEffects() = default;

  // Call FinishLoad after each of these two.
  virtual void StartLoad(DiskLoadId id) = 0;
  // Reads `size` bytes of any title that are not in the page cache.
  virtual void StartProbe(DiskLoadId id, Bytes size) = 0;
  // The relay must not wait for the load any longer. One that has started must still finish.
  virtual void RefuseLoad(DiskLoadId id) = 0;
  virtual void ReportCapacity(const pb::LinkCapacity& capacity) = 0;
};

struct DiskLoad {
  Bytes size;         // The most that it reads.
  Bytes served_size;  // What a relay has requested. 0 for the scrub, a copy or a probe.
  Instant deadline = Instant::max();
};

struct DiskLoadResult {
  Bytes read_size;      // What was not in the page cache.
  Duration cpu_time{};  // For how long its thread ran or waited for a CPU.
};

// Hands an origin's reads to its disk, earliest deadline first, and measures the disk with them.
// The disk gets only as many as keep it busy, because its own queue knows no deadlines. Pure and
// single-threaded.
class DiskScheduler {
 public:
  // The most loads in progress, so the driver needs this many threads.
  static constexpr size_t kMaxRunningCount = 32;
  static constexpr size_t kMaxWaitingCount = 65'536;

  // `max_rate` is the goodput of the origin's egress. `effects` must outlive the scheduler.
  DiskScheduler(Rate max_rate, double byte_scale, DiskEffects& effects);

  // Empty if kMaxWaitingCount loads wait.
  std::optional<DiskLoadId> AddLoad(const DiskLoad& load);
  // Returns false, and does nothing, unless the load waits.
  bool CancelLoad(DiskLoadId id);
  void FinishLoad(DiskLoadId id, const DiskLoadResult& result, Instant now);
  // A relay's read of a stored file has needed no load.
  void AddCacheHit(Bytes size);

  // Call after each of the above except AddCacheHit, and at the returned time.
  Instant Flush(Instant now);

  // What a load should read at least, so that the disk spends little of its time on seeks.
  Bytes GetLoadSize() const;
  Rate rate() const { return estimator_.rate(); }

 private:
  struct RunningLoad {
    DiskLoad load;
    Instant start_time;
    bool is_probe = false;
    bool found_idle_disk = false;
    bool is_overdue = false;
    bool is_stuck = false;  // It is overdue and a later load has finished, so it delays no other.
  };

  // Sums over the intervals that end with the completion of a load.
  struct Sample {
    Bytes size;
    Duration duration{};
    Duration load_time{};
    Duration cpu_time{};
    bool has_late_wakeup = false;
  };

  void DetectLateWakeup(Instant now);
  void MeasureLoad(const RunningLoad& running, const DiskLoadResult& result, Instant now);
  void RefuseOverdueLoads(Instant now);
  void StartLoads(Instant now);
  void StartProbe(Instant now);
  RunningLoad& AddRunningLoad(DiskLoadId id, const DiskLoad& load, Instant now);
  DiskLoad RemoveWaitingLoad(DiskLoadId id);
  bool IsQueueFull() const;
  Duration GetBacklogTime() const;
  void ReportCapacity(Instant now);

  DiskEffects& effects_;
  const Bytes min_load_size_;
  const Bytes max_load_size_;
  DiskEstimator estimator_;

  DiskLoadId last_id_ = 0;
  std::unordered_map<DiskLoadId, DiskLoad> waiting_;
  std::set<std::pair<Instant, DiskLoadId>> waiting_by_deadline_;
  Bytes waiting_size_;  // Of the loads for relays.
  std::map<DiskLoadId, RunningLoad> running_;
  size_t queued_count_ = 0;  // Of the running loads that are not stuck.
  Bytes queued_size_;

  Instant interval_start_time_{};  // The last completion, or the start of a load on an idle disk.
  bool is_interval_saturated_ = false;
  bool has_completion_ = false;  // Since the last Flush.
  Instant progress_time_{};      // The timeout of the waiting loads counts from it.
  Sample saturated_sample_;
  Instant saturated_time_{};  // When saturated_sample_ last grew.
  Sample busy_sample_;
  Instant busy_sample_time_{};
  Rate busy_rate_;           // Of the last busy sample.
  double device_count_ = 1;  // rate() divided by the rate of a load that has the disk to itself.
  Instant probe_time_{};
  Instant flush_time_ = Instant::max();  // The last result of Flush.
  Instant late_wakeup_time_ = Instant::min();

  Bytes served_size_;  // Since report_time_.
  Rate served_rate_;
  Instant report_time_{};
  pb::LinkCapacity reported_capacity_;
};

}  // namespace wavelength
