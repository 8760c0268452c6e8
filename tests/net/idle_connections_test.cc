#include "net/idle_connections.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

int CountRemainingAfterBurst(Duration idle_time) {
  IdleConnections<int> connections;
  for (int id = 0; id < 100; ++id) connections.Add(id, Instant());
  connections.CloseExpired(Instant() + idle_time);
  int count = 0;
  while (const std::optional<int> id = connections.TakeNewest()) EXPECT_EQ(*id, 100 - ++count);
  return count;
}

TEST(IdleConnectionsTest, KeepsOnlyTheNewestConnectionSoonAfterABurst) {
  EXPECT_EQ(CountRemainingAfterBurst(1s), 100);
  EXPECT_EQ(CountRemainingAfterBurst(3s), 1);
  EXPECT_EQ(CountRemainingAfterBurst(21s), 0);
}

}  // namespace
}  // namespace wavelength
