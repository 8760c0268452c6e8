#include "net/event_loop.h"

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>

namespace wavelength {

EventLoop::EventLoop(const std::string& thread_name)
    : context_(std::make_unique<boost::asio::io_context>(1)), thread_([this, thread_name] {
        constexpr size_t kMaxNameLength = 15;
        pthread_setname_np(pthread_self(), thread_name.substr(0, kMaxNameLength).c_str());
        const auto work = boost::asio::make_work_guard(*context_);
        context_->run();
      }) {}

EventLoop::~EventLoop() { Stop(); }

Executor EventLoop::executor() const { return context_->get_executor(); }

void EventLoop::Stop() {
  context_->stop();
  if (thread_.joinable()) thread_.join();
}

}  // namespace wavelength
