#include "net/async_event.h"

#include <boost/asio/execution_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace wavelength {
namespace {

// A context that is being destroyed empties its queue without a lock, so no other thread may post
// to it then. This service shuts down before that queue does.
class PostingService : public boost::asio::execution_context::service {
 public:
  static inline boost::asio::execution_context::id id;

  explicit PostingService(boost::asio::execution_context& context) : service(context) {}

  void PostUnlessShutDown(const Executor& executor, auto function) {
    const std::lock_guard lock(mutex_);
    if (!is_shut_down_) boost::asio::post(executor, std::move(function));
  }

 private:
  void shutdown() override {
    const std::lock_guard lock(mutex_);
    is_shut_down_ = true;
  }

  std::mutex mutex_;
  bool is_shut_down_ = false;
};

PostingService& GetPostingService(const Executor& executor) {
  return boost::asio::use_service<PostingService>(
      boost::asio::query(executor, boost::asio::execution::context));
}

}  // namespace

struct AsyncEvent::Waiter {
  boost::asio::steady_timer timer;
};

void AsyncEvent::Notify() {
  const std::lock_guard lock(mutex_);
  is_notified_ = true;
  if (!waiter_) return;
  const Executor executor = waiter_->timer.get_executor();
  GetPostingService(executor).PostUnlessShutDown(
      executor, [waiter = std::move(waiter_)] { waiter->timer.cancel(); });
}

Task<bool> AsyncEvent::Wait(Duration timeout) {
  const Executor executor = co_await kCurrentExecutor;
  GetPostingService(executor);  // Creates it while the context still runs.
  const auto waiter = std::make_shared<Waiter>(boost::asio::steady_timer(executor, timeout));
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(is_notified_, false)) co_return true;
    waiter_ = waiter;
  }
  // Also runs if the task is destroyed, so that Notify never posts to a destroyed executor.
  const auto deregister = [](AsyncEvent* event) {
    const std::lock_guard lock(event->mutex_);
    event->waiter_.reset();
  };
  const std::unique_ptr<AsyncEvent, void (*)(AsyncEvent*)> registration(this, deregister);

  boost::system::error_code cancellation;
  co_await waiter->timer.async_wait(redirect_error(boost::asio::use_awaitable, cancellation));
  const std::lock_guard lock(mutex_);
  co_return std::exchange(is_notified_, false);
}

Task<> AsyncEvent::WaitIndefinitely() {
  for (bool is_notified = false; !is_notified;) is_notified = co_await Wait(24h);
}

}  // namespace wavelength
