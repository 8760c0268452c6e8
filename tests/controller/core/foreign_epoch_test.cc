#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

TEST(ForeignEpochTest, OneTakeoverExceedsTheEpochOfALostLog) {
  ScriptedShard shard;
  shard.RunFor(1s);
  shard.nodes[0].epoch = 500;
  shard.RunFor(5s);
  const uint64_t epoch = shard.log.rbegin()->second->epoch();
  EXPECT_GT(epoch, 500);
  shard.RunFor(5s);
  EXPECT_EQ(shard.log.rbegin()->second->epoch(), epoch);
}

}  // namespace
}  // namespace wavelength
