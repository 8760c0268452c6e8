#include <gtest/gtest.h>

#include "capacity/link_rates.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

// The nodes of a ScriptedShard, up to the given counts, and a region of shard 1.
ClusterConfig MakeConfig(int origin_count, int relay_count) {
  ClusterConfig config;
  config.measure_capacity = false;
  config.regions = {{"region-0", 0}, {"region-1", 1}};
  config.declared_links = {{"backbone", 1_Gbps}, {"listed", 1_Gbps, {"origin-0"}}};
  for (int index = 0; index < origin_count; ++index) {
    OriginConfig& origin = config.origins.emplace_back();
    origin.name = fmt::format("origin-{}", index);
    origin.site = fmt::format("site-{}", index);
    origin.egress = 10_Gbps;
    if (index > 0) config.declared_links[1].origins.push_back(origin.name);
  }
  for (int index = 0; index < relay_count; ++index) {
    RelayConfig& relay = config.relays.emplace_back();
    relay.name = fmt::format("relay-{}", index);
    relay.region = "region-0";
    relay.egress = relay.ingress = 1_Gbps;
  }
  return config;
}

// The controllers have read a configuration with one origin and one relay.
class AddedNodeTest : public testing::Test {
 protected:
  AddedNodeTest() {
    for (size_t index = 0; index < shard_.nodes.size(); ++index) {
      AddConfiguredLinks(MakeConfig(2, 3), shard_.nodes[index].hello);
      pb::NodeMessage message;
      *message.mutable_hello() = shard_.nodes[index].hello;
      for (ScriptedController& controller : shard_.controllers) {
        controller.core->HandleNodeMessage(index + 1, message, shard_.now);
      }
    }
    shard_.RunFor(1s);
  }

  pb::SharedLinkRecord GetLoggedLink(const std::string& name, size_t controller = 0) const {
    pb::SharedLinkRecord link;
    for (const pb::LogRecord& record : shard_.controllers[controller].records) {
      if (record.shared_link().name() == name) link = record.shared_link();
    }
    return link;
  }

  ScriptedShard shard_{
      3, 1_Gbps, {.shard_count = 2, .layout = DescribeNetworkLayout(MakeConfig(1, 1))}};
};

TEST_F(AddedNodeTest, AnOriginJoinsItsDeclaredLinksAndItsSiteAlsoAfterATakeover) {
  for (const size_t controller : {0, 1}) {
    EXPECT_EQ(GetLoggedLink("backbone", controller).origins_size(), 2);
    EXPECT_EQ(GetLoggedLink("listed", controller).origins_size(), 2);
    EXPECT_EQ(GetLoggedLink("site-1/uplink", controller).origins_size(), 1);
    if (controller == 0) shard_.controllers[0].core.reset();
    shard_.RunFor(2s);
  }
  EXPECT_TRUE(shard_.controllers[1].core->is_leader());
}

TEST_F(AddedNodeTest, ShardsTellEachOtherOfTheirRelays) {
  pb::ShareNotice& notice = shard_.nodes[0].share_notices.emplace_back();
  notice.set_shard(1);
  pb::RegionLayout& region = *notice.add_region_layouts();
  region.set_name("region-1");
  region.set_ingress_bps((1_Gbps).count());
  region.set_relay_count(1);
  shard_.nodes[0].commands.clear();
  shard_.RunFor(1s);
  EXPECT_EQ(GetLoggedLink("backbone").regions_size(), 2);
  const auto command =
      std::ranges::find_if(shard_.nodes[0].commands, &pb::NodeCommand::has_share_notice);
  ASSERT_NE(command, shard_.nodes[0].commands.end());
  ASSERT_EQ(command->share_notice().region_layouts_size(), 1);
  EXPECT_EQ(Rate(command->share_notice().region_layouts(0).ingress_bps()),
            ConvertWireRateToGoodput(1_Gbps) * 3);
}

TEST_F(AddedNodeTest, TheRegionsOfAShardThatIsNotConfiguredExpireWithItsNotices) {
  pb::ShareNotice& notice = shard_.nodes[0].share_notices.emplace_back();
  notice.set_shard(2);
  pb::RegionLayout& region = *notice.add_region_layouts();
  region.set_name("region-2");
  region.set_ingress_bps((1_Gbps).count());
  region.set_relay_count(1);
  shard_.RunFor(1s);
  ASSERT_EQ(GetLoggedLink("backbone").regions_size(), 2);
  shard_.nodes[0].share_notices.clear();
  shard_.RunFor(12s);
  EXPECT_EQ(GetLoggedLink("backbone").regions_size(), 1);
}

}  // namespace
}  // namespace wavelength
