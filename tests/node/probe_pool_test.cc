#include "node/driver/probe/probe_pool.h"

#include <gtest/gtest.h>

#include <future>

#include "net/event_loop.h"
#include "tests/base/wait_until.h"
#include "tests/node/data_node_fixture.h"

namespace wavelength {
namespace {

// More than the socket buffers of a peer that does not read can hold.
constexpr Bytes kOrderSize = 32_MiB;

// An origin's egress pool, with one connection to another origin and one to a relay.
class ProbePoolTest : public DataNodeTest {
 protected:
  struct Peer {
    std::atomic<bool> is_connected = false;
    std::atomic<bool> is_reading = true;
    std::atomic<int64_t> received_size = 0;
    std::unique_ptr<TcpServer> server;
  };

  void SetUp() override {
    const ProbePeers peers = {StartPeer(pb::ROLE_ORIGIN, origin_),
                              StartPeer(pb::ROLE_RELAY, relay_)};
    CallPool([&] { pool_.SetPeers(peers); });
    ASSERT_TRUE(WaitUntil([&] { return origin_.is_connected && relay_.is_connected; }));
  }

  void TearDown() override { loop_.Stop(); }

  // Orders kOrderSize at `age` after the start of the test.
  void OrderPadding(Duration age) {
    CallPool([&] { pool_.OrderPadding(kOrderSize, start_time_ + age); });
  }

  bool WaitForTotalSize(Bytes size) const {
    return WaitUntil([&] { return Bytes(origin_.received_size + relay_.received_size) >= size; });
  }

  Peer origin_;
  Peer relay_;

 private:
  void CallPool(const std::function<void()>& function) {
    std::packaged_task<void()> task(function);
    std::future<void> future = task.get_future();
    PostFunction(loop_.executor(), std::ref(task));
    future.get();
  }

  pb::NodeHello StartPeer(pb::NodeRole role, Peer& peer) const {
    peer.server = std::move(*StartAuthenticatedServer({"127.0.0.1:0"}, credentials_.cluster_secret,
                                                      std::string(kProbeKeyPath),
                                                      std::bind_front(ServePeer, std::ref(peer))));
    pb::NodeHello hello;
    hello.set_role(role);
    hello.set_probe_address(peer.server->address());
    return hello;
  }

  static Task<> ServePeer(Peer& peer, StreamSocket stream, AuthenticatedPeer /*identity*/) {
    AsyncSocket socket(co_await kCurrentExecutor, std::move(stream));
    std::string buffer(1, '\0');  // The mode.
    Status status = co_await socket.ReadExactly(buffer, ReadClock() + 10s);
    peer.is_connected = true;
    buffer.resize(1024);
    while (status) {
      status = co_await socket.ReadExactly(buffer, ReadClock() + 10s);
      while (!peer.is_reading) co_await SleepFor(1ms);
      if (status) peer.received_size += std::ssize(buffer);
    }
  }

  const Instant start_time_ = ReadClock();
  TrafficMeter meter_{LinkDirection::kEgress};
  EventLoop loop_{"test"};
  ProbePool pool_{ProbePoolOptions{loop_.executor(), ProbeMode::kPush, credentials_, &meter_}};
};

TEST_P(ProbePoolTest, ARelayGetsNoPaddingWhileAnOriginDelivers) {
  OrderPadding(0ms);
  ASSERT_TRUE(WaitForTotalSize(kOrderSize));
  EXPECT_EQ(relay_.received_size, 0);
}

TEST_P(ProbePoolTest, ARelayGetsThePaddingOnceTheOriginHasStalled) {
  origin_.is_reading = false;
  Duration age{};
  EXPECT_TRUE(WaitUntil([&] {
    OrderPadding(age += 200ms);
    return relay_.received_size > 0;
  }));
  EXPECT_EQ(origin_.received_size, 0);
}

INSTANTIATE_TEST_SUITE_P(Plaintext, ProbePoolTest, testing::Values(false));

}  // namespace
}  // namespace wavelength
