#include "capacity/media/timestamp_exchange.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

pb::NodeHello MakeHello(const std::string& name, pb::NodeRole role) {
  pb::NodeHello hello;
  hello.set_name(name);
  hello.set_role(role);
  return hello;
}

class TimestampExchangeTest : public testing::Test {
 protected:
  void SetPeers(const std::vector<pb::NodeHello>& hellos) {
    pb::PeerList peers;
    for (const pb::NodeHello& hello : hellos) *peers.add_peers() = hello;
    exchange_.SetPeers(peers);
  }

  void SendRequest() {
    now_ += 20ms;
    receivers_.clear();
    exchange_.SendToNextPeer(now_);
  }

  // Answers the last request from a clock that is `clock_offset` ahead.
  std::optional<TimestampExchange::PathDelays> AnswerRequest(Duration outbound, Duration inbound,
                                                             Duration clock_offset = 1h) {
    constexpr Duration kProcessingTime = 7ms;
    TimestampMessage reply = request_;
    reply.request_arrival_time = request_.request_time + outbound + clock_offset;
    reply.reply_time = reply.request_arrival_time + kProcessingTime;
    return exchange_.HandleReply(reply, reply.reply_time - clock_offset + inbound);
  }

  TimestampMessage request_;
  std::vector<std::string> receivers_;
  TimestampExchange exchange_{MakeHello("relay-0", pb::ROLE_RELAY),
                              [this](const pb::NodeHello& peer, const TimestampMessage& request) {
                                receivers_.push_back(peer.name());
                                request_ = request;
                              }};
  Instant now_{100s};
};

TEST_F(TimestampExchangeTest, TellsTheQueuesOfTheTwoDirectionsApart) {
  SetPeers({MakeHello("origin-0", pb::ROLE_ORIGIN)});
  SendRequest();
  AnswerRequest(5ms, 5ms);
  SendRequest();
  const TimestampExchange::PathDelays delays = AnswerRequest(35ms, 7ms).value();
  EXPECT_EQ(delays.outbound, 30ms);
  EXPECT_EQ(delays.inbound, 2ms);
}

TEST_F(TimestampExchangeTest, ANewClockOfThePeerIsNoQueue) {
  SetPeers({MakeHello("origin-0", pb::ROLE_ORIGIN)});
  SendRequest();
  AnswerRequest(5ms, 5ms);
  SendRequest();
  const TimestampExchange::PathDelays delays = AnswerRequest(5ms, 5ms, /*clock_offset=*/2h).value();
  EXPECT_EQ(delays.outbound, 0us);
  EXPECT_EQ(delays.inbound, 0us);
}

TEST_F(TimestampExchangeTest, IgnoresARepeatedReplyAndThatOfARemovedPeer) {
  SetPeers({MakeHello("origin-0", pb::ROLE_ORIGIN)});
  SendRequest();
  EXPECT_TRUE(AnswerRequest(5ms, 5ms));
  EXPECT_FALSE(AnswerRequest(5ms, 90ms));
  SendRequest();
  SetPeers({MakeHello("origin-1", pb::ROLE_ORIGIN)});
  EXPECT_FALSE(AnswerRequest(5ms, 5ms));
}

TEST_F(TimestampExchangeTest, TheRolesAlternateAndASilentPeerLosesItsTurns) {
  SetPeers({MakeHello("origin-0", pb::ROLE_ORIGIN), MakeHello("relay-1", pb::ROLE_RELAY),
            MakeHello("silent", pb::ROLE_RELAY)});
  std::map<std::string, int> counts;
  for (int index = 0; index < 150; ++index) {
    SendRequest();
    if (receivers_.back() != "silent") AnswerRequest(1ms, 1ms);
    for (const std::string& name : receivers_) counts[name] += index >= 50 ? 1 : 0;
  }
  EXPECT_EQ(counts["origin-0"], 50);
  EXPECT_EQ(counts["relay-1"], 50);
  EXPECT_GE(counts["silent"], 3);
  EXPECT_LE(counts["silent"], 4);
}

TEST(RegionTimestampTest, QuietRegionsTakeTurnsAndOneWithAQueueGetsEachSlot) {
  std::vector<std::pair<std::string, TimestampMessage>> requests;
  TimestampExchange exchange(MakeHello("origin-0", pb::ROLE_ORIGIN),
                             [&](const pb::NodeHello& peer, const TimestampMessage& request) {
                               requests.emplace_back(peer.region(), request);
                             });
  pb::PeerList peers;
  for (const std::string region : {"a", "b", "c", "d", "e", "f"})
    (*peers.add_peers() = MakeHello("relay-" + region, pb::ROLE_RELAY)).set_region(region);
  exchange.SetPeers(peers);
  std::map<std::string, int> counts;
  for (int slot = 0; slot < 36; ++slot) {
    const Instant now(100s + 20ms * slot);
    exchange.SendToRegions(now);
    for (auto [region, reply] : std::exchange(requests, {})) {
      counts[region] += slot >= 6 ? 1 : 0;
      reply.request_arrival_time = reply.reply_time =
          now + (region == "c" && slot >= 3 ? 9ms : 1ms);
      exchange.HandleReply(reply, reply.reply_time + 1ms);
    }
  }
  EXPECT_EQ(counts, (std::map<std::string, int>{
                        {"a", 10}, {"b", 10}, {"c", 30}, {"d", 10}, {"e", 10}, {"f", 10}}));
}

}  // namespace
}  // namespace wavelength
