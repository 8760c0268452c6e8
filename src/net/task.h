#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/this_coro.hpp>
#include <functional>
#include <optional>
#include <utility>

#include "base/units.h"

namespace wavelength {

// A lazily started coroutine. Its reference and view parameters must outlive it, which they do if
// the caller awaits it at once. Every executor of this module runs on exactly one thread.
template <typename T = void>
using Task = boost::asio::awaitable<T>;
using Executor = boost::asio::any_io_executor;

// `co_await kCurrentExecutor` returns the executor of the calling task.
inline constexpr auto kCurrentExecutor = boost::asio::this_coro::executor;

// Both are thread-safe and return at once. An exception that escapes terminates the process.
void SpawnTask(const Executor& executor, Task<> task);
void PostFunction(const Executor& executor, std::function<void()> function);

Task<> SleepFor(Duration duration);

// Runs blocking work, such as fsync, on a new thread while the executor serves other tasks. Its
// exception, or the failure to start a thread, is thrown to the caller.
Task<> RunInBackground(const std::function<void()>& function);

// Runs `task` to completion on the calling thread, which must not be an event loop's.
void RunBlocking(Task<> task);

template <typename T>
T RunBlocking(Task<T> task) {
  std::optional<T> result;
  const auto store_result = [&]() -> Task<> { result.emplace(co_await std::move(task)); };
  RunBlocking(store_result());
  return std::move(*result);
}

}  // namespace wavelength
