#include "net/event_loop.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>

namespace wavelength {
namespace {

std::unique_ptr<boost::asio::io_context> CreateContext() {
  // ThreadSanitizer cannot see the guard of libspdlog's static registry, so no loop may create it.
  spdlog::default_logger_raw();
  return std::make_unique<boost::asio::io_context>(1);
}

}  // namespace

EventLoop::EventLoop(const std::string& thread_name)
    : context_(CreateContext()), thread_([this, thread_name] {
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
