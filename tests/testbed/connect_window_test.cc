#include "testbed/load/connect_window.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

TEST(ConnectWindowTest, GrowsOnlyWhilePlaysWaitAndConnectionsDoNotQueue) {
  ConnectWindow window;
  window.AddSample(200ms, /*has_waiting_plays=*/false);
  EXPECT_EQ(window.size(), 32);
  for (int count = 0; count < 32; ++count) window.AddSample(250ms, /*has_waiting_plays=*/true);
  EXPECT_EQ(window.size(), 64);
  for (int count = 0; count < 64; ++count) window.AddSample(251ms, /*has_waiting_plays=*/true);
  EXPECT_EQ(window.size(), 32);
}

TEST(ConnectWindowTest, StaysOpenWhileEveryConnectionTimesOut) {
  ConnectWindow window;
  for (int count = 0; count < 1000; ++count) window.AddTimeout();
  EXPECT_EQ(window.size(), 4);
}

}  // namespace
}  // namespace wavelength
