// Exercises the C interface, the player and the driver against scripted servers.
#include <gmock/gmock.h>

#include <atomic>
#include <future>

#include "client/include/wavelength/client.h"
#include "media/synthetic_frame.h"
#include "net/async_socket.h"
#include "net/http_server.h"
#include "protocol/api_codec.h"

namespace wavelength {
namespace {

constexpr uint64_t kTitleVersion = 42;
constexpr uint32_t kFrameCount = 50;
constexpr uint32_t kFrameSize = 3001;
constexpr size_t kChunkSize = 7919;
constexpr int kChunksPerConnection = 8;

std::string BuildMedia() {
  std::string media;
  for (uint32_t index = 0; index < kFrameCount; ++index) {
    SyntheticFrameHeader header{kFrameSize, index, 0, SyntheticFrameHeader::kKeyframeFlag};
    header.check_value = ComputeCheckValue(kTitleVersion, header);
    media.append(reinterpret_cast<const char*>(&header), sizeof(header));
    for (size_t offset = 0; offset < kFrameSize - sizeof(header); ++offset) {
      media += static_cast<char>(GetSyntheticPayload(header.check_value, offset, 1)[0]);
    }
  }
  return media;
}

// A controller, and a relay that sends without pacing and cuts each connection inside a frame.
class CApiTest : public testing::Test {
 public:
  CApiTest() {
    HttpRouter router;
    router.AddRoute("POST", "/v1/streams", MakeSyncHandler(HandlePlay));
    router.AddRoute(
        "GET", "/v1/streams/{id}/media/{playback}", MakeSyncHandler([this](ServerRequest& request) {
          const auto url = uses_first_location.exchange(false)
                               ? first_location
                               : fmt::format("http://{}/media", request.headers.Get("Host"));
          return EncodeStreamReply(StreamCallKind::kLocate, {.location = url});
        }));
    router.AddRoute("DELETE", "/v1/streams/{id}", MakeSyncHandler([this](ServerRequest&) {
                      is_released = true;
                      return MakeEmptyResponse();
                    }));
    router.AddRoute("GET", "/media", [this](ServerRequest& request) { return SendMedia(request); });
    server = StartHttpServer({}, std::move(router)).value();
  }

  ~CApiTest() override { wavelength_player_close(player); }

  static HttpResponse HandlePlay(ServerRequest& request) {
    if (DecodePlayCall(request).value().title != "film") {
      return EncodeProblem({ProblemReason::kUnknownTitle, "no such title"});
    }
    const StreamReply stream{.title_version = kTitleVersion,
                             .is_synthetic = true,
                             .frame_count = kFrameCount,
                             .title_duration = 1s};
    return EncodeStreamReply(StreamCallKind::kPlay, {stream, "0123456789abcdef"});
  }

  Task<HttpResponse> SendMedia(ServerRequest& request) {
    size_t offset = FindByteRange(request).value_or(HttpByteRange()).first.count();
    HttpHeaders headers;
    headers.Add("Content-Range", fmt::format("bytes {}-{}/*", offset, media.size() - 1));
    headers.Add("Transfer-Encoding", "chunked");
    headers.Add("Wavelength-Clock-Us", "-300000");
    std::string response = FormatResponseHeader(206, headers);
    for (int count = 0; count < kChunksPerConnection; ++count) {
      const std::string chunk = media.substr(offset, kChunkSize);
      response += fmt::format("{:x}\r\n{}\r\n", chunk.size(), chunk);
      if (chunk.empty()) break;
      offset += chunk.size();
    }
    const Executor executor = co_await kCurrentExecutor;
    AsyncSocket socket(executor, request.TakeSocket());
    co_await socket.WriteAll(response, ReadClock() + 10s);
    co_return MakeEmptyResponse();
  }

  // The first controller accepts connections and never answers.
  WavelengthResult OpenPlayer(const char* title, const char* first_scheme = "http://") {
    const std::array urls{first_scheme + silent_server->address(), "http://" + server->address()};
    const std::array pointers{urls[0].c_str(), urls[1].c_str()};
    const WavelengthOptions options{.controller_urls = pointers.data(),
                                    .controller_url_count = pointers.size(),
                                    .title = title,
                                    .buffer_bytes = kBufferSize};
    return wavelength_player_open(&options, &player);
  }

  static Task<> HoldConnection(StreamSocket /*socket*/, std::string /*peer_ip*/) {
    co_await SleepFor(1min);
  }

  static constexpr int64_t kBufferSize = 10 * kFrameSize;
  const std::string media = BuildMedia();
  std::string first_location;
  std::atomic<bool> uses_first_location = false;
  std::atomic<bool> is_released = false;
  std::unique_ptr<TcpServer> silent_server = TcpServer::Start({}, HoldConnection).value();
  std::unique_ptr<TcpServer> server;
  WavelengthPlayer* player = nullptr;
  std::array<char, 1000> buffer{};
  size_t size = 0;
};

TEST_F(CApiTest, OutputIsExactAcrossBrokenConnectionsAndNeverExceedsTheBuffer) {
  ASSERT_EQ(OpenPlayer("film"), WAVELENGTH_OK);
  std::string output;
  do {
    ASSERT_EQ(wavelength_player_read(player, buffer.data(), buffer.size(), &size), WAVELENGTH_OK)
        << wavelength_get_error_message();
    output.append(buffer.data(), size);
    ASSERT_LE(wavelength_player_get_status(player).buffered_bytes, kBufferSize);
  } while (size > 0);
  EXPECT_TRUE(output == media) << output.size();
  wavelength_player_close(std::exchange(player, nullptr));
  EXPECT_TRUE(is_released);
}

TEST_F(CApiTest, OpensASecondConnectionToARelayThatDoesNotCompleteTheHandshake) {
  std::atomic<int> connection_count = 0;
  std::promise<void> second_connection;
  const auto relay = TcpServer::Start({}, [&](StreamSocket socket, std::string peer_ip) {
                       if (++connection_count == 2) second_connection.set_value();
                       return HoldConnection(std::move(socket), std::move(peer_ip));
                     }).value();
  first_location = "https://" + relay->address() + "/media";
  uses_first_location = true;
  ASSERT_EQ(OpenPlayer("film", "https://"), WAVELENGTH_OK);
  EXPECT_EQ(second_connection.get_future().wait_for(30s), std::future_status::ready);
}

TEST_F(CApiTest, ReadReportsARefusal) {
  ASSERT_EQ(OpenPlayer("missing"), WAVELENGTH_OK);
  EXPECT_EQ(wavelength_player_read(player, buffer.data(), buffer.size(), &size),
            WAVELENGTH_NOT_FOUND);
  EXPECT_STREQ(wavelength_get_error_message(), "no such title");
}

TEST_F(CApiTest, OpenNamesAnInvalidOption) {
  const char* url = "controller";
  WavelengthOptions options{.controller_urls = &url, .controller_url_count = 1, .title = "film"};
  EXPECT_EQ(wavelength_player_open(&options, &player), WAVELENGTH_INVALID_ARGUMENT);
  EXPECT_THAT(wavelength_get_error_message(), testing::HasSubstr("controller"));
  options.position_s = -1;
  EXPECT_EQ(wavelength_player_open(&options, &player), WAVELENGTH_INVALID_ARGUMENT);
  EXPECT_THAT(wavelength_get_error_message(), testing::HasSubstr("position_s is -1"));
}

}  // namespace
}  // namespace wavelength
