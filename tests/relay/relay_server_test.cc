// Tests a real relay and real origins over loopback, with and without TLS.
#include "relay/driver/relay_server.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <thread>

#include "media/title_files.h"
#include "net/http_client.h"
#include "net/http_parser.h"
#include "origin/driver/origin_server.h"
#include "tests/node/data_node_fixture.h"
#include "tests/node/fake_controller.h"
#include "tests/origin/fake_origin_titles.h"
#include "tests/relay/test_plans.h"

namespace wavelength {
namespace {

constexpr Rate kRate = 16_Mbps;
constexpr Duration kDuration = 1s;
constexpr Bytes kSize = kRate * kDuration;

// A viewer that reads only when the test tells it to.
class ManualViewer {
 public:
  ManualViewer(StreamSocket socket, const HttpRequest& request) : socket_(std::move(socket)) {
    socket_.Write(FormatRequestHeader(request, "relay"));
  }

  // Returns early if the connection ends.
  const std::string& ReadBody(Bytes min_size = 1_GiB) {
    std::array<char, 1 << 16> buffer{};
    while (std::ssize(body_) < min_size.count()) {
      const IoResult result = socket_.Read(buffer);
      if (IsConnectionLost(result.status)) break;
      if (result.size == 0) std::this_thread::sleep_for(1ms);
      input_.append(buffer.data(), result.size);
      for (size_t size = 1; size > 0 && !input_.empty(); input_.erase(0, size)) {
        size = parser_->Parse(input_, [&](std::string_view part) { body_ += part; }).value();
      }
    }
    return body_;
  }

  bool is_complete() const { return parser_->is_done(); }

 private:
  StreamSocket socket_;
  std::unique_ptr<HttpParser> parser_ = HttpParser::Create(HttpParser::Kind::kResponse);
  std::string input_;
  std::string body_;
};

class RelayServerTest : public DataNodeTest {
 protected:
  RelayServerTest() {
    for (const int rendition : {0, 1}) {
      WriteFileAtomically(directory_.path() / GetRenditionFileName(rendition),
                          MakeMedia(rendition, 0_B, kSize))
          .value();
    }
    for (const OriginConfig& origin : config_.origins) {
      auto titles = std::make_unique<FakeOriginTitles>(directory_.path());
      origins_.push_back(OriginServer::StartWithTitles(config_, origin, std::move(titles)).value());
    }
    for (const int rendition : {0, 1}) {
      const std::filesystem::path path = directory_.path() / GetRenditionFileName(rendition);
      posix_fadvise(OpenFile(path, O_RDONLY)->get(), 0, 0, POSIX_FADV_DONTNEED);
    }
    plan_.set_backup_origin("origin-1");
    controller_.ExecuteCommand(MakePrepareCommand(plan_));
    controller_.ExecuteCommand(MakeCommitCommand(plan_));
  }

  static HttpRequest MakeRequest(const std::string& range = "", MediaToken token = {1, 1, 1h},
                                 std::string_view relay = "relay-0") {
    HttpRequest request;
    request.target = std::string(kRelayMediaPath) + SignMediaToken(Signer(kSecret), token, relay);
    if (!range.empty()) request.headers.Add("Range", range);
    return request;
  }

  HttpResponse Send(const HttpRequest& request) {
    const std::string url = config_.GetInternalUrl(config_.relays.front());
    return HttpClient(credentials_.tls).SendBlocking(url, request, {.timeout = 30s}).value();
  }

  ManualViewer ConnectViewer() {
    const RelayConfig& relay = config_.relays.front();
    const std::string address = relay.FormatAddress(relay.http_port);
    return {RunBlocking(ConnectTcp(address, credentials_.tls, 30s)).value(), MakeRequest()};
  }

  FakeController controller_{config_};
  std::unique_ptr<RelayServer> relay_ = RelayServer::Start(config_, "relay-0").value();
  std::vector<std::unique_ptr<OriginServer>> origins_;
  pb::StreamPlan plan_ = MakeConstantRatePlan(1, kRate, kDuration, /*lead=*/50ms);
};

INSTANTIATE_TEST_SUITE_P(Tls, RelayServerTest, testing::Bool());

TEST_P(RelayServerTest, ServesAPacedChunkedStream) {
  const Instant start_time = ReadClock();
  const HttpResponse response = Send(MakeRequest("bytes=0-"));
  EXPECT_GE(ReadClock() - start_time, kDuration);
  EXPECT_EQ(response.status, 200);
  EXPECT_EQ(response.headers.Get("Accept-Ranges"), "bytes");
  EXPECT_EQ(response.headers.Get("Access-Control-Allow-Origin"), "*");
  EXPECT_TRUE(response.body == MakeMedia(0, 0_B, kSize));
  EXPECT_THAT(Send({.target = "/metrics"}).body,
              testing::HasSubstr("wavelength_relay_streams 1\n"));
}

TEST_P(RelayServerTest, ServesHeadAndRanges) {
  HttpRequest head = MakeRequest();
  head.method = "HEAD";
  EXPECT_EQ(Send(head).headers.Get("Content-Type"), "video/mp2t");
  EXPECT_EQ(Send(MakeRequest("bytes=0-1")).body, MakeMedia(0, 0_B, 2_B));
  const HttpResponse rest = Send(MakeRequest("bytes=1234567-"));
  EXPECT_EQ(rest.status, 206);
  EXPECT_EQ(rest.headers.Get("Content-Range"), "bytes 1234567-1999999/2000000");
  EXPECT_TRUE(rest.body == MakeMedia(0, 1234567_B, kSize - 1234567_B));
}

TEST_P(RelayServerTest, RefusesBadTokensAndRanges) {
  EXPECT_EQ(Send(MakeRequest("", {1, 1, 1h}, "relay-1")).status, 403);
  EXPECT_EQ(Send(MakeRequest("", {1, 1, 0s})).status, 403);
  EXPECT_EQ(Send(MakeRequest("", {1, 0, 1h})).status, 410);
  EXPECT_EQ(Send(MakeRequest("bytes=2000000-")).status, 416);
  EXPECT_EQ(Send(MakeRequest("bytes=3000000-")).headers.Get("Content-Range"), "bytes */2000000");
}

TEST_P(RelayServerTest, EvaluatesPreconditionsBeforeItSendsMedia) {
  HttpRequest request = MakeRequest();
  request.headers.Add("If-Match", R"("tag")");
  EXPECT_EQ(Send(request).status, 412);
}

TEST_P(RelayServerTest, ContinuesAViewerThatStoppedReadingAcrossASwitchAndAnOriginFailure) {
  ManualViewer viewer = ConnectViewer();
  ASSERT_TRUE(controller_.WaitForReport(pb::REPORT_BLOCKED));
  const Bytes switch_offset = kSize * 9 / 10;
  const pb::StreamPlan plan = MakeSwitchPlan(plan_, switch_offset);
  controller_.ExecuteCommand(MakePrepareCommand(plan));
  controller_.ExecuteCommand(MakeCommitCommand(plan));
  origins_.front() = nullptr;
  EXPECT_TRUE(viewer.ReadBody() == MakeSwitchedMedia(switch_offset, kSize));
  EXPECT_TRUE(viewer.is_complete());
}

TEST_P(RelayServerTest, ReleaseTruncatesTheResponse) {
  ManualViewer viewer = ConnectViewer();
  viewer.ReadBody(1_B);
  controller_.ExecuteCommand(MakeReleaseCommand(plan_));
  EXPECT_TRUE(MakeMedia(0, 0_B, kSize).starts_with(viewer.ReadBody()));
  EXPECT_FALSE(viewer.is_complete());
}

TEST_P(RelayServerTest, ReportsAHeartbeatWhoseTokenIsSignedForItAndExpiredOnlyRecently) {
  const auto send_heartbeat = [&](std::string_view relay, Duration expiry = 0s) {
    return Send({.method = "POST", .target = MakeRequest("", {1, 1, expiry}, relay).target}).status;
  };
  EXPECT_EQ(send_heartbeat("relay-1"), 403);
  EXPECT_EQ(send_heartbeat("relay-0", -12h), 403);
  EXPECT_EQ(send_heartbeat("relay-0"), 204);
  EXPECT_TRUE(controller_.WaitForReport(pb::REPORT_HEARTBEAT));
}

TEST_P(RelayServerTest, ReportsAViewerThatCloses) {
  ConnectViewer().ReadBody(1_B);
  EXPECT_TRUE(controller_.WaitForReport(pb::REPORT_DISCONNECTED));
}

}  // namespace
}  // namespace wavelength
