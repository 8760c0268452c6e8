#include "client/driver/socket_poller.h"

#include <algorithm>

namespace wavelength {

SocketPoller::SocketPoller(const Executor& executor)
    : epoll_(executor, epoll_create1(EPOLL_CLOEXEC)) {
  WaitForEvents();
}

Status SocketPoller::AddSocket(int descriptor, SocketListener& listener) {
  epoll_event event{EPOLLIN, {.ptr = &listener}};
  if (epoll_ctl(epoll_.native_handle(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
    return MakeSystemError("epoll_ctl");
  }
  return {};
}

void SocketPoller::RemoveSocket(int descriptor, SocketListener& listener) {
  epoll_ctl(epoll_.native_handle(), EPOLL_CTL_DEL, descriptor, nullptr);
  for (epoll_event& event : pending_events_) {
    if (event.data.ptr == &listener) event.data.ptr = nullptr;
  }
}

// async_wait completes at once if events remain, after the executor's other handlers have run.
void SocketPoller::WaitForEvents() {
  epoll_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                    [this](const boost::system::error_code& error) {
                      if (error) return;
                      DispatchEvents();
                      WaitForEvents();
                    });
}

void SocketPoller::DispatchEvents() {
  const int count = epoll_wait(epoll_.native_handle(), events_.data(), events_.size(), 0);
  pending_events_ = std::span(events_).first(std::max(count, 0));
  for (const epoll_event& event : pending_events_) {
    if (event.data.ptr != nullptr) static_cast<SocketListener*>(event.data.ptr)->HandleReadable();
  }
  pending_events_ = {};
}

}  // namespace wavelength
