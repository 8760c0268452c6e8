#include "node/driver/worker_thread.h"

#include <pthread.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/check.h"

namespace wavelength {
namespace {

constexpr uint64_t kWakeupTag = 0;

int GetTimeoutMilliseconds(Instant deadline) {
  if (deadline == Instant::max()) return -1;
  const Duration timeout = std::clamp<Duration>(deadline - ReadClock(), 0s, 1h);
  return static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
}

}  // namespace

WorkerThread::WorkerThread(const std::string& name, Handler& handler)
    : handler_(handler),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wakeup_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  WL_CHECK(AddSocket(wakeup_event_.get(), EPOLLIN, kWakeupTag));
  thread_ = std::thread([this] { Run(); });
  pthread_setname_np(thread_.native_handle(), name.c_str());
}

WorkerThread::~WorkerThread() {
  Post([this](Instant) { is_stopped_ = true; });
  thread_.join();
}

void WorkerThread::Post(std::function<void(Instant)> function) {
  std::unique_lock lock(mutex_);
  const bool needs_wakeup = posted_functions_.empty();
  posted_functions_.push_back(std::move(function));
  lock.unlock();
  // Each write is an edge, so the counter is never read.
  if (needs_wakeup) eventfd_write(wakeup_event_.get(), 1);
}

Status WorkerThread::AddSocket(int descriptor, uint32_t events, uint64_t tag) {
  epoll_event event{events | kSocketClosedEvents | EPOLLET, {.u64 = tag}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0) return {};
  return MakeSystemError("epoll_ctl");
}

void WorkerThread::RemoveSocket(int descriptor) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

void WorkerThread::Run() {
  std::array<epoll_event, 1024> events{};
  Instant flush_time = Instant::max();
  while (!is_stopped_) {
    const int count =
        epoll_wait(epoll_.get(), events.data(), events.size(), GetTimeoutMilliseconds(flush_time));
    // After SIGCONT, the input that arrived meanwhile must be read before any timeout is judged.
    if (count < 0) continue;
    Instant now = ReadClock();
    due_time_.store(std::min(GetDueTime(), now), std::memory_order_relaxed);
    for (const epoll_event& event : std::span(events).first(count)) {
      if (event.data.u64 == kWakeupTag) {
        RunPostedFunctions();
        now = ReadClock();
      } else {
        handler_.HandleSocketEvents(event.data.u64, event.events, now);
      }
    }
    flush_time = handler_.Flush(now);
    due_time_.store(std::max(flush_time, now), std::memory_order_relaxed);
  }
}

void WorkerThread::RunPostedFunctions() {
  std::unique_lock lock(mutex_);
  auto functions = std::exchange(posted_functions_, {});
  lock.unlock();
  for (auto& function : functions) std::exchange(function, nullptr)(ReadClock());
}

}  // namespace wavelength
