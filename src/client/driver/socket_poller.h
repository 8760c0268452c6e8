#pragma once

#include <sys/epoll.h>

#include <array>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <span>

#include "base/file_descriptor.h"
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
  // With a `poll_interval` of 0, each delivery wakes the thread. Otherwise deliveries wait for up
  // to that long, so that thousands of sockets share few wakeups. The executor must be stopped
  // before the poller is destroyed.
  SocketPoller(const Executor& executor, Duration poll_interval);

  // `listener` must outlive the registration, and have only one.
  Status AddSocket(int descriptor, SocketListener& listener);
  void RemoveSocket(int descriptor, SocketListener& listener);

 private:
  void WaitForEvents();
  Task<> PollPeriodically(Duration interval);
  // Returns false if events may remain.
  bool DispatchEvents();

  FileDescriptor epoll_;
  boost::asio::posix::stream_descriptor notifier_;  // A duplicate of epoll_, unless it is polled.
  std::array<epoll_event, 128> events_{};
  std::span<epoll_event> pending_events_;
};

}  // namespace wavelength
