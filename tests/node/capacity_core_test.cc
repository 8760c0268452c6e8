#include "node/core/capacity/capacity_core.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

// An origin without media, whose link is faster than its configured rate, and its one peer.
class CapacityCoreTest : public testing::Test, private CapacityEffects {
 protected:
  CapacityCoreTest() {
    pb::PeerList peers;
    *peers.add_peers() = MakeHello("origin-1");
    core_.SetPeers(peers);
  }

  void SetDemand(Rate demand) {
    pb::NodeCommand command;
    command.set_egress_demand_bps(demand.count());
    core_.HandleCommand({command, now_}, now_);
  }

  // Each wakeup is `lateness` late.
  void RunFor(Duration duration, Duration lateness = {}) {
    for (const Instant end_time = now_ + duration; now_ < end_time;) {
      const Instant next_time = core_.Flush(now_);
      for (const TimestampMessage& request : std::exchange(requests_, {}))
        core_.HandleReply(core_.MakeReply(request, now_, now_), now_);
      now_ = next_time + lateness;
    }
  }

  const pb::LinkCapacity& GetEgress() const { return core_.capacity().egress(); }

  bool is_udp_blocked_ = false;
  bool is_tcp_blocked_ = false;

 private:
  static pb::NodeHello MakeHello(const std::string& name) {
    pb::NodeHello hello;
    hello.set_name(name);
    hello.set_role(pb::ROLE_ORIGIN);
    hello.set_configured_egress_bps((1_Gbps).count());
    return hello;
  }

  LinkReading ReadLink(LinkDirection /*direction*/) override {
    return {.time = now_, .totals = {.padding = padding_}};
  }
  Duration ReadStolenTime() override { return {}; }
  void TransferPadding(LinkDirection /*direction*/, Bytes size) override {
    if (!is_tcp_blocked_) padding_ += size;
  }
  void SendTimestamp(const pb::NodeHello& /*peer*/, const TimestampMessage& request) override {
    if (!is_udp_blocked_) requests_.push_back(request);
  }
  void SendPathPadding(const std::string& /*region*/, Bytes /*size*/) override {}
  void ReportCapacity(const pb::NodeCapacity& /*capacity*/) override {}
  void ReportPaths(const pb::PathReport& /*report*/) override {}

  Instant now_{100s};
  Bytes padding_;
  std::vector<TimestampMessage> requests_;
  LinkPacer pacer_{1_Gbps};
  CapacityCore core_{MakeHello("origin-0"), /*byte_scale=*/1, {&pacer_}, *this};
};

TEST_F(CapacityCoreTest, ANodeThatAlwaysWakesLateStillProvesItsDemand) {
  SetDemand(700_Mbps);
  RunFor(1s, /*lateness=*/25ms);
  for (int count = 0; count < 100; ++count) {
    RunFor(kSlotTime, /*lateness=*/25ms);
    ASSERT_GT(Rate(GetEgress().measured_bps()), 700_Mbps);
  }
  EXPECT_EQ(GetEgress().limit_bps(), GetEgress().nominal_bps());
}

TEST_F(CapacityCoreTest, BlockedUdpIsReportedUntilATimestampReturns) {
  SetDemand(700_Mbps);
  is_udp_blocked_ = true;
  RunFor(4s);
  EXPECT_TRUE(GetEgress().lacks_timestamps());
  EXPECT_GT(Rate(GetEgress().measured_bps()), 700_Mbps);
  EXPECT_EQ(GetEgress().limit_bps(), GetEgress().nominal_bps());
  is_udp_blocked_ = false;
  RunFor(600ms);
  EXPECT_FALSE(GetEgress().lacks_timestamps());
}

TEST_F(CapacityCoreTest, APartitionIsNeitherBlockedUdpNorADrop) {
  SetDemand(700_Mbps);
  RunFor(1s);
  is_udp_blocked_ = is_tcp_blocked_ = true;
  RunFor(20s);
  EXPECT_FALSE(GetEgress().lacks_timestamps());
  EXPECT_EQ(GetEgress().measured_bps(), 0);
  EXPECT_EQ(GetEgress().limit_bps(), GetEgress().nominal_bps());
}

TEST_F(CapacityCoreTest, APartitionOfANodeWithBlockedUdpIsNoDrop) {
  SetDemand(700_Mbps);
  is_udp_blocked_ = true;
  RunFor(4s);
  is_tcp_blocked_ = true;
  RunFor(20s);
  EXPECT_EQ(GetEgress().limit_bps(), GetEgress().nominal_bps());
}

}  // namespace
}  // namespace wavelength
