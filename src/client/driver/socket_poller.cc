#include "client/driver/socket_poller.h"

#include <fcntl.h>

#include <algorithm>

namespace wavelength {

SocketPoller::SocketPoller(const Executor& executor, Duration poll_interval)
    : epoll_(epoll_create1(EPOLL_CLOEXEC)), notifier_(executor) {
  if (poll_interval > 0s) {
    SpawnTask(executor, PollPeriodically(poll_interval));
    return;
  }
  notifier_.assign(fcntl(epoll_.get(), F_DUPFD_CLOEXEC, 0));
  WaitForEvents();
}

Status SocketPoller::AddSocket(int descriptor, SocketListener& listener) {
  epoll_event event{EPOLLIN, {.ptr = &listener}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
    return MakeSystemError("epoll_ctl");
  }
  return {};
}

void SocketPoller::RemoveSocket(int descriptor, SocketListener& listener) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  for (epoll_event& event : pending_events_) {
    if (event.data.ptr == &listener) event.data.ptr = nullptr;
  }
}

// async_wait completes at once if events remain, after the executor's other handlers have run.
void SocketPoller::WaitForEvents() {
  notifier_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                       [this](const boost::system::error_code& error) {
                         if (error) return;
                         DispatchEvents();
                         WaitForEvents();
                       });
}

Task<> SocketPoller::PollPeriodically(Duration interval) {
  while (true) {
    const Duration delay = DispatchEvents() ? interval : 0s;
    co_await SleepFor(delay);
  }
}

bool SocketPoller::DispatchEvents() {
  const int count = epoll_wait(epoll_.get(), events_.data(), events_.size(), 0);
  pending_events_ = std::span(events_).first(std::max(count, 0));
  for (const epoll_event& event : pending_events_) {
    if (event.data.ptr != nullptr) static_cast<SocketListener*>(event.data.ptr)->HandleReadable();
  }
  return std::exchange(pending_events_, {}).size() < events_.size();
}

}  // namespace wavelength
