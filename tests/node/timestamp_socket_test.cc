#include "node/driver/timestamp_socket.h"

#include <gtest/gtest.h>

#include <future>

#include "net/event_loop.h"
#include "tests/node/data_node_fixture.h"

namespace wavelength {
namespace {

class TimestampSocketTest : public DataNodeTest {
 protected:
  void TearDown() override {
    loop_.Stop();
    sockets_.clear();
  }

  static std::string GetAddress(const DataNodeConfig& node) {
    return fmt::format("127.0.0.1:{}", node.probe_port);
  }

  TimestampSocket& OpenSocket(const DataNodeConfig& node, const ClusterSecret& secret) {
    const auto make_reply = [](TimestampMessage message, Instant arrival_time) {
      message.is_reply = true;
      message.request_arrival_time = arrival_time;
      message.reply_time = ReadClock();
      message.ingress_delay = 5ms;
      return message;
    };
    const auto handle_reply = [this](const TimestampMessage& reply, Instant /*arrival_time*/) {
      if (reply_count_++ == 0) first_reply_.set_value(reply);
    };
    return *sockets_.emplace_back(TimestampSocket::Open(loop_.executor(), GetAddress(node), secret,
                                                        {make_reply, handle_reply})
                                      .value());
  }

  // Repeats `send` on the sockets' thread, because the first request only resolves the address.
  TimestampMessage WaitForReply(const std::function<void()>& send) {
    std::future<TimestampMessage> reply = first_reply_.get_future();
    for (int count = 0; count < 200; ++count) {
      PostFunction(loop_.executor(), send);
      if (reply.wait_for(100ms) != std::future_status::ready) continue;
      loop_.Stop();
      return reply.get();
    }
    ADD_FAILURE() << "no reply arrived";
    return {};
  }

  std::promise<TimestampMessage> first_reply_;
  int reply_count_ = 0;
  std::vector<std::unique_ptr<TimestampSocket>> sockets_;
  EventLoop loop_{"timestamps"};
};

INSTANTIATE_TEST_SUITE_P(Plaintext, TimestampSocketTest, testing::Values(false));

TEST_P(TimestampSocketTest, AReplyHasTheFieldsOfBothNodes) {
  TimestampSocket& relay = OpenSocket(config_.relays[0], credentials_.cluster_secret);
  OpenSocket(config_.origins[0], credentials_.cluster_secret);
  const Instant start_time = ReadClock();
  const TimestampMessage reply =
      WaitForReply([&] { relay.SendRequest(GetAddress(config_.origins[0]), {.peer_id = 7}); });
  EXPECT_EQ(reply.peer_id, 7);
  EXPECT_GE(reply.request_time, start_time);
  EXPECT_LE(reply.request_arrival_time, reply.reply_time);
  EXPECT_EQ(reply.ingress_delay, 5ms);
}

TEST_P(TimestampSocketTest, ARequestWithAnotherSecretGetsNoReply) {
  ClusterConfig other_config = config_;
  other_config.secret_file = directory_.path() / "other_secret";
  WriteFileAtomically(other_config.secret_file, "the secret of another cluster").value();
  TimestampSocket& other_relay =
      OpenSocket(config_.origins[1], LoadNodeCredentials(other_config).value().cluster_secret);
  TimestampSocket& relay = OpenSocket(config_.relays[0], credentials_.cluster_secret);
  const TimestampSocket& origin = OpenSocket(config_.origins[0], credentials_.cluster_secret);
  WaitForReply([&] {
    other_relay.SendRequest(GetAddress(config_.origins[0]), {});
    relay.SendRequest(GetAddress(config_.origins[0]), {});
  });
  EXPECT_GT(other_relay.GetSentCount(), 0);
  EXPECT_EQ(other_relay.GetReceivedCount(), 0);
  EXPECT_LE(origin.GetReceivedCount(), relay.GetSentCount());
}

}  // namespace
}  // namespace wavelength
