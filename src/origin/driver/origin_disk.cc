#include "origin/driver/origin_disk.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <boost/asio/post.hpp>
#include <cstdlib>
#include <ctime>
#include <future>

#include "base/random.h"
#include "origin/driver/page_cache.h"

namespace wavelength {
namespace {

// A probe reads nothing in 3% of the cases if the page cache holds 80% of the media.
constexpr int kMaxProbeAttemptCount = 16;

// For how long the calling thread has run or waited for a CPU.
Duration ReadThreadCpuTime() {
  timespec run_time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &run_time);
  thread_local const FileDescriptor statistics(
      open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  // Its second number is the wait in nanoseconds. A kernel without the file yields 0.
  std::array<char, 96> text{};
  std::ignore = pread(statistics.get(), text.data(), text.size() - 1, 0);
  char* wait_text = nullptr;
  std::ignore = std::strtoll(text.data(), &wait_text, 10);
  const std::chrono::nanoseconds time(run_time.tv_nsec + std::strtoll(wait_text, nullptr, 10));
  return std::chrono::seconds(run_time.tv_sec) + std::chrono::duration_cast<Duration>(time);
}

}  // namespace

Status OriginDisk::Start(Callbacks callbacks) {
  WL_RETURN_IF_ERROR(emulated_disk_.MapRateFile());
  const std::lock_guard lock(mutex_);
  callbacks_ = std::move(callbacks);
  load_threads_.emplace(DiskScheduler::kMaxRunningCount);
  is_running_ = true;
  FlushScheduler();
  timer_thread_ = std::jthread(std::bind_front(&OriginDisk::RunTimer, this));
  return {};
}

void OriginDisk::Stop() {
  if (const std::lock_guard lock(mutex_); !std::exchange(is_running_, false)) return;
  timer_thread_ = {};
  load_threads_.reset();
  const std::lock_guard lock(mutex_);
  while (!jobs_.empty()) CompleteJob(jobs_.begin()->first, /*is_loaded=*/false);
}

std::optional<DiskLoadId> OriginDisk::AddLoad(Bytes size, Instant deadline, ReadFunction read,
                                              DoneCallback on_done) {
  const std::lock_guard lock(mutex_);
  // Without a page cache, nothing keeps what is read ahead.
  const Bytes load_size = IsEmulated() ? size : std::max(size, scheduler_.GetLoadSize());
  return AddJob({load_size, size, deadline}, std::move(read), std::move(on_done));
}

bool OriginDisk::CancelLoad(DiskLoadId id) {
  const std::lock_guard lock(mutex_);
  return scheduler_.CancelLoad(id) && jobs_.erase(id) > 0;
}

void OriginDisk::AddCacheHit(Bytes size) {
  const std::lock_guard lock(mutex_);
  scheduler_.AddCacheHit(size);
}

void OriginDisk::LoadInBackground(const ReplicaFile& file, Bytes offset, Bytes size) {
  const Bytes end = std::min(offset + size, Bytes(file.expected().size_bytes()));
  // A relay's read waits for the loads that have started, so none is longer than one of its own.
  while (offset < end) {
    const auto done = std::make_shared<std::promise<void>>();
    const auto read = [path = file.path(), offset](Bytes load_size) {
      return ReadResult{true, LoadFileRange(path, offset, load_size, PageRetention::kKeep)};
    };
    std::unique_lock lock(mutex_);
    const Bytes load_size = std::min(end - offset, scheduler_.GetLoadSize());
    if (!AddJob({.size = load_size}, read, [done](bool) { done->set_value(); })) return;
    lock.unlock();
    done->get_future().wait();
    offset += load_size;
  }
}

std::optional<DiskLoadId> OriginDisk::AddJob(const DiskLoad& load, ReadFunction read,
                                             DoneCallback on_done) {
  const std::optional<DiskLoadId> id = is_running_ ? scheduler_.AddLoad(load) : std::nullopt;
  if (!id) return std::nullopt;
  jobs_[*id] = {load.size, std::move(read), std::move(on_done)};
  FlushScheduler();
  return id;
}

void OriginDisk::CompleteJob(DiskLoadId id, bool is_loaded) {
  if (const auto job = jobs_.extract(id)) job.mapped().on_done(is_loaded);
}

void OriginDisk::FlushScheduler() {
  if (!is_running_) return;
  const Instant former_time = std::exchange(flush_time_, scheduler_.Flush(ReadClock()));
  if (flush_time_ < former_time) flush_time_change_.notify_one();
}

void OriginDisk::RunTimer(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (is_running_ && !stop.stop_requested()) {
    const Instant time = flush_time_;
    flush_time_change_.wait_until(lock, stop, time, [&] { return flush_time_ < time; });
    if (ReadClock() >= flush_time_) FlushScheduler();
  }
}

void OriginDisk::StartLoad(DiskLoadId id) {
  Job& job = jobs_.at(id);
  boost::asio::post(*load_threads_, std::bind_front(&OriginDisk::RunLoad, this, id, job.size,
                                                    std::move(job.read), ReadClock()));
}

void OriginDisk::StartProbe(DiskLoadId id, Bytes size) {
  const ReadFunction read = std::bind_front(&OriginDisk::ReadUncachedRange, this);
  boost::asio::post(*load_threads_,
                    std::bind_front(&OriginDisk::RunLoad, this, id, size, read, ReadClock()));
}

void OriginDisk::ReportCapacity(const pb::LinkCapacity& capacity) {
  callbacks_.report_capacity(capacity);
}

void OriginDisk::RunLoad(DiskLoadId id, Bytes size, const ReadFunction& read, Instant post_time) {
  const Duration start_delay = ReadClock() - post_time;
  const Duration start_cpu_time = ReadThreadCpuTime();
  ReadResult result = read(size);
  if (IsEmulated()) emulated_disk_.WaitForRead(result.read_size = size);
  const Duration cpu_time = ReadThreadCpuTime() - start_cpu_time;
  const Instant end_time = ReadClock();
  const std::lock_guard lock(mutex_);
  const Instant now = ReadClock();
  scheduler_.FinishLoad(id, {result.read_size, start_delay + cpu_time + (now - end_time)}, now);
  CompleteJob(id, result.is_loaded);
  FlushScheduler();
}

auto OriginDisk::ReadUncachedRange(Bytes size) const -> ReadResult {
  thread_local Random random(ReadClock().time_since_epoch().count());
  for (int attempt = 0; attempt < kMaxProbeAttemptCount && !IsEmulated(); ++attempt) {
    const std::shared_ptr<ReplicaFile> file = callbacks_.draw_media_file();
    if (!file) break;
    const uint64_t range_count = file->expected().size_bytes() / size.count();
    const Bytes offset = size * random.DrawIndex(range_count);
    const Bytes read_size = LoadFileRange(file->path(), offset, size, PageRetention::kEvict);
    if (read_size > 0_B) return {true, read_size};
  }
  return {};
}

}  // namespace wavelength
