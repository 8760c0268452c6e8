#include "origin/driver/relay_connection.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "base/file.h"

namespace wavelength {
namespace {

TEST(RelayConnectionTest, FailsIfTheFileOfAQueuedReplyIsTruncated) {
  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  const std::filesystem::path path = directory.path() / "media";
  ASSERT_TRUE(WriteFileAtomically(path, std::string(1000, 'x'), {.sync = false}));
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const FileDescriptor relay_end(ends[0]);
  TrafficMeter meter(LinkDirection::kEgress);
  RelayConnection connection(StreamSocket{FileDescriptor{ends[1]}}, meter, 64_KiB);

  connection.QueueReply({.id = 1, .size = 1000_B}, OpenFileSource(path).value());
  std::filesystem::resize_file(path, 500);
  EXPECT_FALSE(connection.SendReplies());
}

}  // namespace
}  // namespace wavelength
