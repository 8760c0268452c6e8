#include "origin/core/disk_scheduler.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

namespace wavelength {
namespace {

// The disk's queue holds at least this much, and two loads for each of its devices. So it stays
// busy through a wakeup that is kMaxWakeupDelay late, and an urgent read waits about this long.
constexpr Duration kQueueTime = 60ms;
constexpr double kLoadsPerDevice = 2;
constexpr Duration kMaxWakeupDelay = kQueueTime / 3;
constexpr Duration kSaturatedFlushInterval = kMaxWakeupDelay / 2;
// A rotating disk takes about as long for a seek as for the rest of a load of this duration.
constexpr Duration kLoadTime = 20ms;
constexpr Bytes kMinLoadSize = 256_KiB;  // Both times byte_scale.
constexpr Bytes kMaxLoadSize = 2_MiB;
// Three saturated samples, a probe interval and a busy sample fit P3's second.
constexpr Duration kSampleTime = 100ms;
constexpr Duration kProbeInterval = 200ms;
// The relays' batches are 240 ms apart, so the intervals of one sample are at most this far apart.
constexpr Duration kMaxSampleGap = 300ms;
// Of the loads' time. The queue holds over twice what the disk needs, so less leaves it busy.
constexpr double kMaxCpuFraction = 0.25;
// After this a read is refused, so that a failing disk sends its streams to their backups.
constexpr Duration kLoadTimeout = 1s;
// One batch of a full disk waits this long.
constexpr Duration kMaxRoutineBacklogTime = 240ms;
constexpr Duration kReportInterval = 100ms;
constexpr int kServedRateReportCount = 10;  // The reported use is the mean of about 1 s.

}  // namespace

DiskScheduler::DiskScheduler(Rate max_rate, double byte_scale, DiskEffects& effects)
    : effects_(effects),
      min_load_size_(
          std::max(std::min(kMinLoadSize.ScaleBy(byte_scale), max_rate * (kLoadTime / 4)), 1_KiB)),
      max_load_size_(std::max(kMaxLoadSize.ScaleBy(byte_scale), min_load_size_)),
      estimator_(max_rate) {}

std::optional<DiskLoadId> DiskScheduler::AddLoad(const DiskLoad& load) {
  if (waiting_.size() >= kMaxWaitingCount) return std::nullopt;
  waiting_.emplace(++last_id_, load);
  waiting_by_deadline_.emplace(load.deadline, last_id_);
  if (load.served_size > 0_B) waiting_size_ += load.size;
  return last_id_;
}

bool DiskScheduler::CancelLoad(DiskLoadId id) {
  if (!waiting_.contains(id)) return false;
  RemoveWaitingLoad(id);
  return true;
}

DiskLoad DiskScheduler::RemoveWaitingLoad(DiskLoadId id) {
  const DiskLoad load = waiting_.extract(id).mapped();
  waiting_by_deadline_.erase({load.deadline, id});
  if (load.served_size > 0_B) waiting_size_ -= load.size;
  return load;
}

void DiskScheduler::AddCacheHit(Bytes size) {
  served_size_ += size;
  estimator_.AddServedBytes(size, 0_B, GetBacklogTime() > kMaxRoutineBacklogTime);
}

void DiskScheduler::FinishLoad(DiskLoadId id, const DiskLoadResult& result, Instant now) {
  DetectLateWakeup(now);
  const RunningLoad finished = running_.extract(id).mapped();
  const auto remove_from_queue = [&](const RunningLoad& running) {
    --queued_count_;
    queued_size_ -= running.load.size;
  };
  for (RunningLoad& running : running_ | std::views::values) {
    if (running.is_overdue && running.start_time < finished.start_time &&
        !std::exchange(running.is_stuck, true)) {
      remove_from_queue(running);
    }
  }
  progress_time_ = now;
  if (finished.load.served_size > 0_B) {
    served_size_ += finished.load.served_size;
    estimator_.AddServedBytes(finished.load.served_size, result.read_size,
                              GetBacklogTime() > kMaxRoutineBacklogTime);
  }
  if (finished.is_stuck) return;
  remove_from_queue(finished);
  if (result.read_size > 0_B) return MeasureLoad(finished, result, now);
  if (finished.is_probe) estimator_.HandleCachedProbe(now);
  // It has held a place in the queue without occupying the disk.
  is_interval_saturated_ = false;
}

void DiskScheduler::MeasureLoad(const RunningLoad& running, const DiskLoadResult& result,
                                Instant now) {
  const Duration interval = now - std::exchange(interval_start_time_, now);
  const Duration load_time = now - running.start_time;
  const auto add_load = [&](Sample& sample) {
    sample.size += result.read_size;
    sample.duration += interval;
    sample.load_time += load_time;
    sample.cpu_time += result.cpu_time;
    sample.has_late_wakeup |= running.start_time <= late_wakeup_time_;
  };
  has_completion_ = true;
  probe_time_ = now + kProbeInterval;
  if (running.found_idle_disk && running.start_time > late_wakeup_time_) {
    const double count = rate() / (result.read_size / std::max(load_time, 1us));
    // Too short a queue would understate the rate, so the count rises at once.
    device_count_ = std::clamp(std::max(count, std::lerp(device_count_, count, 0.25)), 1.0,
                               kMaxRunningCount / kLoadsPerDevice);
  }

  if (is_interval_saturated_) {
    if (now - interval - std::exchange(saturated_time_, now) > kMaxSampleGap)
      saturated_sample_ = {};
    add_load(saturated_sample_);
    if (saturated_sample_.duration >= kSampleTime ||
        saturated_sample_.size >= estimator_.max_rate() * kSampleTime) {
      const Sample sample = std::exchange(saturated_sample_, {});
      const bool lacks_cpu_time =
          ToSeconds(sample.cpu_time) > kMaxCpuFraction * ToSeconds(sample.load_time);
      estimator_.AddSaturatedSample(sample.size / std::max(sample.duration, 1us),
                                    sample.has_late_wakeup || lacks_cpu_time, now);
    }
  }

  add_load(busy_sample_);
  if (now - busy_sample_time_ < kSampleTime) return;
  busy_sample_time_ = now;
  const Sample sample = std::exchange(busy_sample_, {});
  if (sample.has_late_wakeup) return estimator_.HandleLateWakeup(now);
  const double cpu_fraction =
      ToSeconds(sample.cpu_time) / ToSeconds(std::max(sample.load_time, 1us));
  const Duration disk_time = FromSeconds(ToSeconds(sample.duration) * (1 - cpu_fraction));
  busy_rate_ = sample.size / std::max(disk_time, 1us);
  estimator_.AddBusySample(busy_rate_, now);
}

void DiskScheduler::DetectLateWakeup(Instant now) {
  if (now - kMaxWakeupDelay <= flush_time_) return;
  flush_time_ = late_wakeup_time_ = now;
  estimator_.HandleLateWakeup(now);
}

Instant DiskScheduler::Flush(Instant now) {
  DetectLateWakeup(now);
  RefuseOverdueLoads(now);
  StartLoads(now);
  if (std::exchange(has_completion_, false)) is_interval_saturated_ = IsQueueFull();
  ReportCapacity(now);
  flush_time_ = report_time_ + kReportInterval;
  if (IsQueueFull()) flush_time_ = std::min(flush_time_, now + kSaturatedFlushInterval);
  if (queued_count_ == 0) flush_time_ = std::min(flush_time_, probe_time_);
  return flush_time_;
}

void DiskScheduler::RefuseOverdueLoads(Instant now) {
  const Instant overdue_time = now - kLoadTimeout;
  // The loads of a process that was stopped have finished, and their threads are about to say so.
  if (late_wakeup_time_ > now - kQueueTime) return;
  for (auto& [id, running] : running_) {
    if (running.start_time > overdue_time || std::exchange(running.is_overdue, true)) continue;
    if (running.load.served_size > 0_B) effects_.RefuseLoad(id);
  }
  if (running_.empty() || progress_time_ > overdue_time) return;
  progress_time_ = now;
  while (IsQueueFull() && waiting_size_ > 0_B) {
    const DiskLoadId id = waiting_by_deadline_.begin()->second;
    RemoveWaitingLoad(id);
    effects_.RefuseLoad(id);
  }
  // If it finishes, only the files of the overdue loads are blocked.
  if (running_.size() < kMaxRunningCount) StartProbe(now);
}

void DiskScheduler::StartLoads(Instant now) {
  while (!waiting_.empty() && !IsQueueFull()) {
    const DiskLoadId id = waiting_by_deadline_.begin()->second;
    AddRunningLoad(id, RemoveWaitingLoad(id), now);
    effects_.StartLoad(id);
  }
  while (!IsQueueFull() &&
         (estimator_.is_testing() || (queued_count_ == 0 && now >= probe_time_))) {
    StartProbe(now);
  }
}

void DiskScheduler::StartProbe(Instant now) {
  const Bytes size = GetLoadSize();
  probe_time_ = now + kProbeInterval;
  AddRunningLoad(++last_id_, {.size = size}, now).is_probe = true;
  effects_.StartProbe(last_id_, size);
}

auto DiskScheduler::AddRunningLoad(DiskLoadId id, const DiskLoad& load, Instant now)
    -> RunningLoad& {
  // Loads that start together with the first one share the devices with it.
  for (RunningLoad& running : running_ | std::views::values) running.found_idle_disk = false;
  const bool is_idle = queued_count_++ == 0;
  if (is_idle) {
    interval_start_time_ = progress_time_ = now;
    is_interval_saturated_ = has_completion_ = false;
  }
  queued_size_ += load.size;
  return running_[id] = {.load = load, .start_time = now, .found_idle_disk = is_idle};
}

bool DiskScheduler::IsQueueFull() const {
  return running_.size() >= kMaxRunningCount ||
         (static_cast<double>(queued_count_) >= std::round(kLoadsPerDevice * device_count_) &&
          queued_size_ >= rate() * kQueueTime);
}

Bytes DiskScheduler::GetLoadSize() const {
  return std::clamp(std::min(rate(), busy_rate_) * kLoadTime, min_load_size_, max_load_size_);
}

Duration DiskScheduler::GetBacklogTime() const { return waiting_size_ / rate(); }

void DiskScheduler::ReportCapacity(Instant now) {
  pb::LinkCapacity capacity = estimator_.GetCapacity(now);
  if (now >= report_time_ + kReportInterval) {
    const Rate rate = std::exchange(served_size_, 0_B) / (now - std::exchange(report_time_, now));
    served_rate_ += (rate - served_rate_) / kServedRateReportCount;
  } else if (capacity.measured_bps() == reported_capacity_.measured_bps() &&
             capacity.limit_bps() == reported_capacity_.limit_bps()) {
    return;
  }
  capacity.set_used_bps(served_rate_.count());
  capacity.set_queue_delay_us(GetBacklogTime().count());
  reported_capacity_ = capacity;
  effects_.ReportCapacity(capacity);
}

}  // namespace wavelength
