#include "base/parallel_for.h"

#include <algorithm>
#include <atomic>
#include <thread>
#include <tuple>
#include <vector>

namespace wavelength {

Status TryRunInParallel(size_t count, size_t thread_count,
                        const std::function<Status(size_t index)>& function) {
  std::atomic<size_t> next_index = 0;
  std::atomic<bool> has_failed = false;
  Status first_failure;
  const auto run_calls = [&] {
    for (size_t index = next_index++; index < count && !has_failed; index = next_index++) {
      Status status = function(index);
      if (!status && !has_failed.exchange(true)) first_failure = std::move(status);
    }
  };
  if (thread_count == 0) thread_count = std::max(1U, std::thread::hardware_concurrency());
  std::vector<std::jthread> threads(std::min(thread_count, count));
  for (std::jthread& thread : threads) thread = std::jthread(run_calls);
  threads.clear();
  return first_failure;
}

void RunInParallel(size_t count, size_t thread_count,
                   const std::function<void(size_t index)>& function) {
  std::ignore = TryRunInParallel(count, thread_count, [&](size_t index) {
    function(index);
    return Status();
  });
}

}  // namespace wavelength
