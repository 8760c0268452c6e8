#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

TEST(SnapshotTest, IsWrittenAlthoughNoLeaderLastsForOneInterval) {
  ScriptedShard shard;
  shard.controllers[1].core.reset();
  const auto get_epoch = [&] { return shard.log.rbegin()->second->epoch(); };
  while (get_epoch() < 40) {
    shard.RestartController(0);
    for (const uint64_t epoch = get_epoch(); get_epoch() == epoch;) shard.RunFor(50ms);
  }
  EXPECT_LT(shard.log.size(), 30);
}

}  // namespace
}  // namespace wavelength
