#include "net/task.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <thread>

#include "net/async_event.h"

namespace wavelength {

void SpawnTask(const Executor& executor, Task<> task) {
  // co_spawn alone would start the task inside this call if the caller runs on `executor`.
  boost::asio::post(executor, [executor, task = std::move(task)]() mutable {
    boost::asio::co_spawn(executor, std::move(task), [](const std::exception_ptr& exception) {
      if (exception) std::rethrow_exception(exception);
    });
  });
}

void PostFunction(const Executor& executor, std::function<void()> function) {
  boost::asio::post(executor, std::move(function));
}

Task<> SleepFor(Duration duration) {
  const Executor executor = co_await kCurrentExecutor;
  // Asio arms an expired timer with an absolute time, which libfaketime can move into the future.
  if (duration <= 0s) co_return co_await boost::asio::post(executor, boost::asio::use_awaitable);
  boost::asio::steady_timer timer(executor, duration);
  co_await timer.async_wait(boost::asio::use_awaitable);
}

Task<> RunInBackground(const std::function<void()>& function) {
  AsyncEvent completion;
  std::exception_ptr exception;
  const std::jthread worker([&] {
    try {
      function();
    } catch (...) {
      exception = std::current_exception();
    }
    completion.Notify();
  });
  co_await completion.WaitIndefinitely();
  if (exception) std::rethrow_exception(exception);
}

void RunBlocking(Task<> task) {
  boost::asio::io_context context(1);
  boost::asio::co_spawn(context, std::move(task), [&](const std::exception_ptr& exception) {
    if (exception) std::rethrow_exception(exception);
    context.stop();
  });
  context.run();
}

}  // namespace wavelength
