#include "net/async_event.h"

#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace wavelength {

struct AsyncEvent::Waiter {
  boost::asio::steady_timer timer;
};

void AsyncEvent::Notify() {
  const std::lock_guard lock(mutex_);
  is_notified_ = true;
  if (!waiter_) return;
  const Executor executor = waiter_->timer.get_executor();
  boost::asio::post(executor, [waiter = std::move(waiter_)] { waiter->timer.cancel(); });
}

Task<bool> AsyncEvent::Wait(Duration timeout) {
  const Executor executor = co_await kCurrentExecutor;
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
