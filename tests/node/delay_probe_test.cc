#include "node/driver/probe/delay_probe.h"

#include <gtest/gtest.h>

#include <future>

#include "net/event_loop.h"
#include "tests/node/data_node_fixture.h"

namespace wavelength {
namespace {

constexpr Duration kDelay = 80ms;

// A DelayProbe whose peer is behind a proxy that delays either direction.
class DelayProbeTest : public DataNodeTest {
 protected:
  DelayProbeTest() {
    pb::NodeHello hello;
    hello.set_role(pb::ROLE_ORIGIN);
    hello.set_probe_address(proxy_->address());
    PostFunction(loop_.executor(),
                 [this, hello] { probe_.SetPeers(loop_.executor(), {hello}, pb::ROLE_ORIGIN); });
  }

  // Each reply is further delayed by `egress_delay`, which the peer reports.
  bool WaitForDelays(QueueDelays expected, Duration egress_delay = 0us) {
    request_delay_ = expected.forward;
    reply_delay_ = expected.reverse + egress_delay;
    egress_delay_ = egress_delay;
    const int min_reply_count = reply_count_ + 2;
    for (const Instant deadline = ReadClock() + 10s; ReadClock() < deadline;) {
      std::this_thread::sleep_for((kDelay + egress_delay) * 3 / 2);
      const auto promise = std::make_shared<std::promise<QueueDelays>>();
      std::future<QueueDelays> future = promise->get_future();
      PostFunction(loop_.executor(), [this, promise] {
        promise->set_value(probe_.SampleDelays(ReadClock()).value_or(QueueDelays()));
      });
      const QueueDelays delays = future.get();
      if (reply_count_ >= min_reply_count && abs(delays.forward - expected.forward) < kDelay / 2 &&
          abs(delays.reverse - expected.reverse) < kDelay / 2) {
        return true;
      }
    }
    return false;
  }

  TrafficMeter probe_meter_{LinkDirection::kEgress};
  TrafficMeter peer_meter_{LinkDirection::kEgress};
  TrafficMeter probe_ingress_meter_{LinkDirection::kIngress};
  TrafficMeter peer_ingress_meter_{LinkDirection::kIngress};

 private:
  std::unique_ptr<TcpServer> StartServer(AuthenticatedHandler handler) const {
    return std::move(*StartAuthenticatedServer({"127.0.0.1:0"}, credentials_.cluster_secret,
                                               std::string(kProbeKeyPath), std::move(handler)));
  }

  Task<> ServePeer(StreamSocket stream, AuthenticatedPeer /*peer*/) {
    AsyncSocket socket(co_await kCurrentExecutor, std::move(stream));
    co_await DelayProbe::ServeConnection(socket, {peer_meter_, peer_ingress_meter_}, egress_delay_);
  }

  static Task<Status> ForwardMessage(AsyncSocket& source, AsyncSocket& target, Duration delay) {
    std::string message(128, '\0');
    WL_CO_RETURN_IF_ERROR(co_await source.ReadExactly(message, ReadClock() + 10s));
    co_await SleepFor(delay);
    co_return co_await target.WriteAll(message, ReadClock() + 10s);
  }

  Task<> ServeProxy(StreamSocket stream, AuthenticatedPeer /*peer*/) {
    const Executor executor = co_await kCurrentExecutor;
    Result<StreamSocket> peer_stream = co_await ConnectAuthenticated(
        peer_->address(), credentials_, std::string(kProbeKeyPath), 10s);
    AsyncSocket client(executor, std::move(stream));
    AsyncSocket peer(executor, std::move(*peer_stream));
    char mode = 0;
    Status status = co_await client.ReadExactly(std::span(&mode, 1), ReadClock() + 10s);
    for (; status; ++reply_count_) {
      status = co_await ForwardMessage(client, peer, request_delay_);
      if (status) status = co_await ForwardMessage(peer, client, reply_delay_);
    }
  }

  std::atomic<Duration> request_delay_;
  std::atomic<Duration> reply_delay_;
  std::atomic<Duration> egress_delay_;
  std::atomic<int> reply_count_ = 0;
  const std::unique_ptr<TcpServer> peer_ =
      StartServer(std::bind_front(&DelayProbeTest::ServePeer, this));
  const std::unique_ptr<TcpServer> proxy_ =
      StartServer(std::bind_front(&DelayProbeTest::ServeProxy, this));
  DelayProbe probe_{credentials_, {probe_meter_, probe_ingress_meter_}};
  EventLoop loop_{"test"};
};

TEST_P(DelayProbeTest, AttributesADelayToItsDirection) {
  ASSERT_TRUE(WaitForDelays({}));
  ASSERT_TRUE(WaitForDelays({.forward = kDelay}));
  ASSERT_TRUE(WaitForDelays({.reverse = kDelay}));
}

TEST_P(DelayProbeTest, DiscountsTheQueueThatThePeerReportsForItsEgress) {
  ASSERT_TRUE(WaitForDelays({}));
  ASSERT_TRUE(WaitForDelays({.reverse = kDelay}, /*egress_delay=*/kDelay));
}

TEST_P(DelayProbeTest, TheTimestampsCountAsTrafficOfEachLink) {
  ASSERT_TRUE(WaitForDelays({}));
  for (TrafficMeter* meter :
       {&probe_meter_, &peer_meter_, &probe_ingress_meter_, &peer_ingress_meter_}) {
    EXPECT_GE(meter->Read().delivered, 128_B);
  }
}

INSTANTIATE_TEST_SUITE_P(Plaintext, DelayProbeTest, testing::Values(false));

}  // namespace
}  // namespace wavelength
