#pragma once

#include <sys/epoll.h>

#include <array>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <span>

#include "base/result.h"
#include "net/task.h"

namespace wavelength {

class SocketListener {
 public:
  virtual ~SocketListener() = default;
  virtual void HandleReadable() = 0;
};

// Level-triggered read notifications for many sockets, on the thread of one executor. A socket is
// registered once, so that a delivery costs one system call: its read.
class SocketPoller {
 public:
  explicit SocketPoller(const Executor& executor);

  // `listener` must outlive the registration, and have only one.
  Status AddSocket(int descriptor, SocketListener& listener);
  void RemoveSocket(int descriptor, SocketListener& listener);

 private:
  void WaitForEvents();
  void DispatchEvents();

  boost::asio::posix::stream_descriptor epoll_;
  std::array<epoll_event, 128> events_{};
  std::span<epoll_event> pending_events_;
};

}  // namespace wavelength
