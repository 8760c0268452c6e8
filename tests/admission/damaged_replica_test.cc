#include <gmock/gmock.h>

#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

TEST(DamagedReplicaTest, StreamsLeaveDamagedReplicasAndRegainTheirBackups) {
  TitleRegistry registry;
  TestNetwork network({});
  const PlacedTitle intact = *network.titles[0];
  registry.Put(intact);
  network.planner.SetTitleRegistry(registry);
  for (int index = 0; index < 12; ++index) network.PlayTitle(0, network.MakeRequest());
  const auto count_streams_using = [&](NodeIndex origin) {
    const auto uses_origin = [&](const StreamSummary& summary) {
      return !summary.is_cache_fill &&
             (summary.path->origin == origin || summary.path->backup_origin == origin);
    };
    return network.FindStreams(uses_origin).size();
  };
  ASSERT_GT(count_streams_using(0), 0);

  registry.Put({intact.title, {"origin-2"}, {"origin-0", "origin-1"}});
  network.RunFor(1s);
  EXPECT_EQ(count_streams_using(0) + count_streams_using(1), 0);
  EXPECT_EQ(count_streams_using(2), 12);

  // No move helps if every replica is damaged.
  const size_t change_count = network.history.size();
  registry.Put({intact.title, {}, intact.origins});
  network.RunFor(2s);
  EXPECT_EQ(network.history.size(), change_count);

  registry.Put(intact);
  network.RunFor(2s);
  EXPECT_EQ(count_streams_using(0) + count_streams_using(1), 12);
}

}  // namespace
}  // namespace wavelength
