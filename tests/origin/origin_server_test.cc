#include "origin/driver/origin_server.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <future>
#include <thread>

#include "media/title_files.h"
#include "node/driver/tcp_options.h"
#include "tests/node/data_node_fixture.h"
#include "tests/node/fake_controller.h"
#include "tests/node/test_media.h"
#include "tests/origin/fake_origin_titles.h"

namespace wavelength {
namespace {

// Rendition 0 is a file of 1 MiB, and rendition 1 is absent.
class OriginServerTest : public DataNodeTest {
 protected:
  OriginServerTest() {
    WriteFileAtomically(GetPath(0), MakeMedia(0, 0_B, 1_MiB), {.sync = false}).value();
    const OriginConfig& config = config_.origins.front();
    auto titles = std::make_unique<FakeOriginTitles>(directory_.path());
    origin_ = OriginServer::StartWithTitles(config_, config, std::move(titles)).value();
    const std::string address = config.FormatAddress(config.data_port);
    socket_ = RunBlocking(ConnectToOrigin(address, credentials_, "relay-0", "", "")).value();
  }

  std::filesystem::path GetPath(int rendition) const {
    return directory_.path() / GetRenditionFileName(rendition);
  }

  void SendRead(const RangeRead& read) {
    const ReadRequestFrame frame = ReadRequestFrame::Encode(read);
    socket_.Write({reinterpret_cast<const char*>(&frame), sizeof(frame)});
  }

  // False if the connection ends first.
  bool ReceiveBytes(std::span<char> buffer) {
    while (!buffer.empty()) {
      const IoResult result = socket_.Read(buffer);
      if (IsConnectionLost(result.status)) return false;
      if (result.size == 0) std::this_thread::sleep_for(1ms);
      buffer = buffer.subspan(result.size);
    }
    return true;
  }

  // An empty `payload` expects a refusal.
  void ExpectReply(ReadId id, const std::string& payload) {
    ReadReplyFrame frame{};
    // A read that waits for the pacer can get keepalives before its reply.
    do {
      ASSERT_TRUE(ReceiveBytes({reinterpret_cast<char*>(&frame), sizeof(frame)}));
    } while (frame.id == kKeepaliveReadId && frame.size == 0);
    EXPECT_EQ(frame.id, id);
    EXPECT_EQ(frame.status, payload.empty() ? ReadStatus::kUnavailable : ReadStatus::kOk);
    std::string received_payload(frame.size, '\0');
    EXPECT_TRUE(ReceiveBytes(received_payload) && received_payload == payload);
  }

  std::unique_ptr<OriginServer> origin_;
  StreamSocket socket_;
};

INSTANTIATE_TEST_SUITE_P(Tls, OriginServerTest, testing::Bool());

TEST_P(OriginServerTest, RefusesWhatItLacksAndThenServesTheNextRead) {
  const std::vector<RangeRead> reads{{1, 7, 0, 0_B, 1_B},
                                     {2, 1, 1, 0_B, 1_B},
                                     {3, 1, 2, 0_B, 1_B},
                                     {4, 1, 0, 1_MiB, 1_B},
                                     {5, 1, 0, -1_B, 1_B}};
  for (const RangeRead& read : reads) {
    SendRead(read);
    ExpectReply(read.id, "");
  }
  SendRead({6, 1, 0, 77_B, kMaxReadSize});
  ExpectReply(6, MakeMedia(0, 77_B, kMaxReadSize));
}

TEST_P(OriginServerTest, RefusesOnlyTheRangesThatChangeAfterTheirFirstRead) {
  SendRead({1, 1, 0, 0_B, kMaxReadSize});
  ExpectReply(1, MakeMedia(0, 0_B, kMaxReadSize));
  const FileDescriptor file = OpenFile(GetPath(0), O_WRONLY).value();
  ASSERT_EQ(pwrite(file.get(), "damage", 6, 100'000), 6);
  ASSERT_EQ(ftruncate(file.get(), 400'000), 0);

  SendRead({2, 1, 0, 99'000_B, 1'001_B});
  ExpectReply(2, "");
  SendRead({3, 1, 0, 399'000_B, 2'000_B});
  ExpectReply(3, "");
  SendRead({4, 1, 0, 200'000_B, 100'000_B});
  ExpectReply(4, MakeMedia(0, 200'000_B, 100'000_B));
}

TEST_P(OriginServerTest, KeyOfARelayReadsOnlyWithItsTokenForThisOrigin) {
  origin_ = nullptr;
  WriteFileAtomically(config_.secret_file, KeyTree::Generate().Format()).value();
  const NodeCredentials credentials = LoadNodeCredentials(config_).value();
  const OriginConfig& config = config_.origins.front();
  auto titles = std::make_unique<FakeOriginTitles>(directory_.path());
  origin_ = OriginServer::StartWithTitles(config_, config, std::move(titles)).value();
  const auto can_read = [&](const std::string& token) {
    const std::string address = config.FormatAddress(config.data_port);
    socket_ = RunBlocking(ConnectToOrigin(address, credentials, "relay-0", "", token)).value();
    SendRead({1, 1, 0, 0_B, 1_B});
    char byte = 0;
    return ReceiveBytes({&byte, 1});
  };
  const ClusterSecret& secret = credentials.cluster_secret;
  EXPECT_TRUE(can_read(SignReadToken(secret, "origin-0", "relay-0")));
  EXPECT_FALSE(can_read(""));
  EXPECT_FALSE(can_read(SignReadToken(secret, "origin-0", "origin-1")));
  EXPECT_FALSE(can_read(SignReadToken(secret, "origin-1", "relay-0")));
}

TEST_P(OriginServerTest, ClosesTheConnectionOnAnOversizedRead) {
  SendRead({1, 1, 0, 0_B, kMaxReadSize + 1_B});
  char byte = 0;
  EXPECT_FALSE(ReceiveBytes({&byte, 1}));
}

TEST_P(OriginServerTest, BlockedFileDelaysNoOtherReadAndTimesOut) {
  ASSERT_EQ(mkfifo(GetPath(1).c_str(), 0600), 0);  // Opening it blocks until there is a writer.
  SendRead({1, 1, 1, 0_B, 100_B});
  SendRead({2, 1, 0, 0_B, 100_B});
  ExpectReply(2, MakeMedia(0, 0_B, 100_B));
  ExpectReply(1, "");
  const FileDescriptor writer = OpenFile(GetPath(1), O_RDWR).value();
  origin_ = nullptr;
}

}  // namespace
}  // namespace wavelength
