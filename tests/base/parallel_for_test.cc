#include "base/parallel_for.h"

#include <gmock/gmock.h>

#include <vector>

namespace wavelength {
namespace {

TEST(ParallelFor, VisitsEachIndexOnce) {
  for (const size_t thread_count : {0, 1, 7}) {
    std::vector<int> visit_counts(1000);
    RunInParallel(visit_counts.size(), thread_count, [&](size_t index) { ++visit_counts[index]; });
    EXPECT_THAT(visit_counts, testing::Each(1));
  }
}

TEST(ParallelFor, StopsAtTheFirstError) {
  int call_count = 0;
  const Status status = TryRunInParallel(10, 1, [&](size_t index) {
    ++call_count;
    return index < 3 ? Status() : MakeInvalidArgument("index {}", index);
  });
  EXPECT_EQ(status.error().message, "index 3");
  EXPECT_EQ(call_count, 4);
}

}  // namespace

}  // namespace wavelength
