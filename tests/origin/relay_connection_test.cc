#include "origin/driver/relay_connection.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <fstream>
#include <future>
#include <thread>

#include "base/file.h"
#include "net/tcp.h"
#include "node/driver/tcp_options.h"
#include "origin/driver/media_file.h"

namespace wavelength {
namespace {

TEST(RelayConnectionTest, SendsTheVerifiedBytesOfAQueuedReplyWhoseFileChanges) {
  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  const std::filesystem::path path = directory.path() / "media.ts";
  ASSERT_TRUE(WriteFileAtomically(path, std::string(1000, 'x'), {.sync = false}));
  const auto replica_file = std::make_shared<ReplicaFile>(path, DescribeTitleFile(path).value());
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const FileDescriptor relay_end(ends[0]);
  TrafficMeter meter(LinkDirection::kEgress);
  RelayConnection connection(StreamSocket{FileDescriptor{ends[1]}}, meter, 64_KiB);

  connection.QueueReply({.id = 1, .size = 1000_B},
                        MediaFile::Open(*replica_file).value()->ReadRange(0_B, 1000_B));
  std::ofstream(path) << "damage";
  ASSERT_TRUE(connection.SendReplies());
  std::string reply(sizeof(ReadReplyFrame) + 1000, ' ');
  ASSERT_EQ(read(relay_end.get(), reply.data(), reply.size()), reply.size());
  EXPECT_EQ(reply.substr(sizeof(ReadReplyFrame)), std::string(1000, 'x'));
}

TEST(RelayConnectionTest, TakesAWholeReplyAndThenBlocksUntilItIsTransmitted) {
  constexpr Bytes kSize = 128_KiB;
  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  const std::filesystem::path path = directory.path() / "media.ts";
  ASSERT_TRUE(WriteFileAtomically(path, std::string(kSize.count(), 'x'), {.sync = false}));
  const auto replica_file = std::make_shared<ReplicaFile>(path, DescribeTitleFile(path).value());
  const auto source = MediaFile::Open(*replica_file).value()->ReadRange(0_B, kSize);
  std::promise<StreamSocket> accepted;
  const auto server = TcpServer::Start({}, [&](StreamSocket socket, std::string) -> Task<> {
    co_return accepted.set_value(std::move(socket));
  });
  StreamSocket relay = RunBlocking(ConnectTcp(server.value()->address(), nullptr, 30s)).value();
  TrafficMeter meter(LinkDirection::kEgress);
  RelayConnection connection(accepted.get_future().get(), meter, 16_KiB);

  // The relay reads nothing, so its window closes.
  Bytes sent_size;
  while (!connection.BlockIfBacklogged()) {
    connection.QueueReply({.id = 1, .size = kSize}, source);
    ASSERT_TRUE(connection.SendReplies());
    ASSERT_EQ(connection.reply_count(), 0);
    sent_size += kSize + 1_B * sizeof(ReadReplyFrame);
  }
  EXPECT_TRUE(connection.is_blocked());
  EXPECT_LE(GetUnsentSize(connection.descriptor()), kSize + 17_KiB);

  std::string buffer(kSize.count(), ' ');
  while (sent_size > 0_B) {
    sent_size -= 1_B * relay.Read(buffer).size;
    std::this_thread::yield();
  }
  ASSERT_TRUE(connection.SendReplies());
  EXPECT_FALSE(connection.BlockIfBacklogged());
  EXPECT_FALSE(connection.is_blocked());
}

}  // namespace
}  // namespace wavelength
