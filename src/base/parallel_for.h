#pragma once

#include <cstddef>
#include <functional>

#include "base/result.h"

namespace wavelength {

// Calls `function` for each index below `count`, on at most `thread_count` new threads, and waits
// for them. A `thread_count` of 0 means one for each core. Calls start in the order of their
// indexes. After the first error, which is returned, no further call starts.
Status TryRunInParallel(size_t count, size_t thread_count,
                        const std::function<Status(size_t index)>& function);

// The same, for a function that cannot fail.
void RunInParallel(size_t count, size_t thread_count,
                   const std::function<void(size_t index)>& function);

}  // namespace wavelength
