#include "controller/driver/relayed/peer_clock.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

TEST(PeerClockTest, AMessageThatWaitedInTheSocketIsOld) {
  PeerClock clock;
  clock.AddReading(100s, Instant(7s + 20ms));
  clock.AddReading(101s, Instant(8s + 5ms));
  clock.AddReading(102s, Instant(14s + 5ms));
  const Duration age = Instant(14s + 5ms) - clock.ToLocalTime(102s);
  EXPECT_GT(age, 4990ms);
  EXPECT_LE(age, 5s);
}

TEST(PeerClockTest, FollowsAFasterAndASlowerClock) {
  for (const Duration peer_second : {1s - 900us, 1s + 900us}) {
    PeerClock clock;
    for (int count = 0; count <= 100'000; ++count) {
      clock.AddReading(count * peer_second, Instant(count * 1s));
    }
    EXPECT_EQ(clock.ToLocalTime(100'000 * peer_second), Instant(100'000s));
  }
}

}  // namespace
}  // namespace wavelength
