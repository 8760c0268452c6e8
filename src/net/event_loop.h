#pragma once

#include <memory>
#include <string>
#include <thread>

#include "net/task.h"

namespace boost::asio {
class io_context;
}  // namespace boost::asio

namespace wavelength {

// A thread that runs tasks. Destruction stops it and then destroys the unfinished tasks, so declare
// it after the members that they use.
class EventLoop {
 public:
  explicit EventLoop(const std::string& thread_name);
  ~EventLoop();

  Executor executor() const;

  // Joins the thread; no task runs afterwards. Must be called from another thread.
  void Stop();

 private:
  std::unique_ptr<boost::asio::io_context> context_;
  std::thread thread_;
};

}  // namespace wavelength
