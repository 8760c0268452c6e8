#include "origin/driver/relay_connection.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <fstream>

#include "base/file.h"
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

}  // namespace
}  // namespace wavelength
