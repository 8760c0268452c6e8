// Exercises the C interface, the player and the driver against scripted servers.
#include <gmock/gmock.h>
#include <netinet/tcp.h>

#include <atomic>
#include <boost/json/object.hpp>
#include <boost/json/serialize.hpp>
#include <thread>

#include "client/include/wavelength/client.h"
#include "media/synthetic_frame.h"
#include "net/async_socket.h"
#include "net/http_server.h"
#include "net/tcp_socket.h"
#include "protocol/api_codec.h"
#include "protocol/header_names.h"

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
    router.AddRoute("POST", "/v1/streams", MakeSyncHandler([this](ServerRequest& request) {
                      ++controller_play_count;
                      if (DecodePlayCall(request).value().replaces_stream == "0123456789abcdef") {
                        is_replaced = !is_released;
                      }
                      return HandlePlay(request);
                    }));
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
    router.AddRoute("GET", "/v1/relays", MakeSyncHandler([this](ServerRequest&) {
                      boost::json::array relays;
                      if (relay) relays.push_back({{"name", "relay"}, {"url", GetRelayUrl()}});
                      return MakeJsonResponse({{"region", "region"}, {"relays", relays}});
                    }));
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

  std::string GetRelayUrl() const { return "http://" + relay->address(); }

  // The relay sheds the first play, and answers each later play or locate with the media.
  void StartRelay() {
    const auto handle_call = [this](ServerRequest& request) -> Task<HttpResponse> {
      return HandleRelayCall(request);
    };
    HttpRouter router;
    router.AddRoute("POST", "/v1/streams", handle_call);
    router.AddRoute("GET", "/v1/streams/{id}/media/{playback}", handle_call);
    router.AddRoute("DELETE", "/v1/streams/{id}", MakeSyncHandler([this](ServerRequest&) {
                      is_released = true;
                      return MakeEmptyResponse();
                    }));
    relay = StartHttpServer({}, std::move(router)).value();
  }

  Task<HttpResponse> HandleRelayCall(ServerRequest& request) {
    EXPECT_EQ(FindQueryParameter(request.target, kWithMediaParameter), "1");
    const std::string location = GetRelayUrl() + "/v1/media/token";
    HttpHeaders headers;
    headers.Add("Content-Location", location);
    headers.Add(kCallTimeHeader, "0");
    if (request.method == "POST") {
      relay_play_keys.emplace_back(request.headers.Get("Idempotency-Key"));
      if (relay_play_keys.size() == 1) co_return EncodeProblem({ProblemReason::kOverloaded});
      ApiReply reply = DecodeStreamReply(HandlePlay(request)).value();
      reply.stream.is_located = true;
      reply.location = location;
      headers.Add(kStreamHeader, boost::json::serialize(DescribeStream(reply)));
    }
    co_return co_await SendMedia(request, std::move(headers));
  }

  Task<HttpResponse> SendMedia(ServerRequest& request, HttpHeaders headers = {}) {
    size_t offset = FindByteRange(request).value_or(HttpByteRange()).first.count();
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

  std::string ReadWholeStream() {
    std::string output;
    do {
      EXPECT_EQ(wavelength_player_read(player, buffer.data(), buffer.size(), &size), WAVELENGTH_OK)
          << wavelength_get_error_message();
      output.append(buffer.data(), size);
      EXPECT_LE(wavelength_player_get_status(player).buffered_bytes, kBufferSize);
    } while (size > 0);
    return output;
  }

  static Task<> HoldConnection(StreamSocket /*socket*/, std::string /*peer_ip*/) {
    co_await SleepFor(1min);
  }

  static constexpr int64_t kBufferSize = 10 * kFrameSize;
  const std::string media = BuildMedia();
  std::string first_location;
  std::atomic<bool> uses_first_location = false;
  std::atomic<bool> is_released = false;
  std::atomic<bool> is_replaced = false;  // A play has named the stream before its release.
  std::unique_ptr<TcpServer> silent_server = TcpServer::Start({}, HoldConnection).value();
  std::atomic<int> controller_play_count = 0;
  std::vector<std::string> relay_play_keys;
  std::unique_ptr<TcpServer> relay;
  std::unique_ptr<TcpServer> server;
  WavelengthPlayer* player = nullptr;
  std::array<char, 1000> buffer{};
  size_t size = 0;
};

TEST_F(CApiTest, OutputIsExactAcrossBrokenConnectionsAndNeverExceedsTheBuffer) {
  ASSERT_EQ(OpenPlayer("film"), WAVELENGTH_OK);
  const std::string output = ReadWholeStream();
  EXPECT_TRUE(output == media) << output.size();
  wavelength_player_close(std::exchange(player, nullptr));
  EXPECT_TRUE(is_released);
}

TEST_F(CApiTest, NextPlayerReplacesAStreamThatHasJustEnded) {
  ASSERT_EQ(OpenPlayer("film"), WAVELENGTH_OK);
  ReadWholeStream();
  const std::string url = "http://" + server->address();
  const char* pointer = url.c_str();
  const WavelengthOptions options{.controller_urls = &pointer,
                                  .controller_url_count = 1,
                                  .title = "film",
                                  .buffer_bytes = kBufferSize};
  WavelengthPlayer* const previous = player;
  ASSERT_EQ(wavelength_player_open_next(&options, previous, &player), WAVELENGTH_OK);
  EXPECT_TRUE(ReadWholeStream() == media);
  wavelength_player_close(previous);
  EXPECT_TRUE(is_replaced);
}

TEST_F(CApiTest, PlaysThroughAPrefetchedRelayWithTheMediaInItsReply) {
  StartRelay();
  const std::string url = "http://" + server->address();
  const char* pointer = url.c_str();
  const WavelengthOptions options{.controller_urls = &pointer,
                                  .controller_url_count = 1,
                                  .title = "film",
                                  .buffer_bytes = kBufferSize};
  ASSERT_EQ(wavelength_prefetch_relays(&options), WAVELENGTH_OK);
  ASSERT_EQ(wavelength_player_open(&options, &player), WAVELENGTH_OK);
  EXPECT_TRUE(ReadWholeStream() == media);
  wavelength_player_close(std::exchange(player, nullptr));
  relay.reset();
  EXPECT_EQ(controller_play_count, 0);
  ASSERT_EQ(relay_play_keys.size(), 2);
  EXPECT_EQ(relay_play_keys[0], relay_play_keys[1]);
}

TEST_F(CApiTest, PrefetchFailsIfNoControllerAnswers) {
  const std::string url = "http://" + server->address();
  server.reset();
  const char* pointer = url.c_str();
  const WavelengthOptions options{.controller_urls = &pointer, .controller_url_count = 1};
  EXPECT_EQ(wavelength_prefetch_relays(&options), WAVELENGTH_UNAVAILABLE);
}

TEST_F(CApiTest, ReadReturnsNothingAfterStop) {
  ASSERT_EQ(OpenPlayer("film"), WAVELENGTH_OK);
  ASSERT_EQ(wavelength_player_read(player, buffer.data(), buffer.size(), &size), WAVELENGTH_OK);
  ASSERT_LT(size, kFrameSize);
  wavelength_player_stop(player);
  EXPECT_EQ(wavelength_player_read(player, buffer.data(), buffer.size(), &size), WAVELENGTH_OK);
  EXPECT_EQ(size, 0);
}

// The sockets of this process that wait for a SYN-ACK.
int CountConnectingSockets() {
  int count = 0;
  for (int descriptor = 0; descriptor < FD_SETSIZE; ++descriptor) {
    tcp_info info{};
    socklen_t size = sizeof(info);
    count += getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
             info.tcpi_state == TCP_SYN_SENT;
  }
  return count;
}

TEST_F(CApiTest, OpensASecondConnectionToARelayThatDoesNotCompleteTheTcpHandshake) {
  TcpEndpoint endpoint(boost::asio::ip::address_v4::loopback(), 0);
  const FileDescriptor listener = OpenSocket(endpoint).value();
  ASSERT_EQ(bind(listener.get(), endpoint.data(), endpoint.size()), 0);
  ASSERT_EQ(listen(listener.get(), 0), 0);
  socklen_t endpoint_size = endpoint.size();
  getsockname(listener.get(), endpoint.data(), &endpoint_size);
  const std::string address = fmt::format("127.0.0.1:{}", endpoint.port());
  // The kernel drops every SYN while this connection fills the accept queue.
  const StreamSocket queued = RunBlocking(ConnectTcp(address, nullptr, 10s)).value();

  first_location = "https://" + address + "/media";
  uses_first_location = true;
  ASSERT_EQ(OpenPlayer("film", "https://"), WAVELENGTH_OK);
  int socket_count = 0;
  for (const Instant deadline = ReadClock() + 30s; socket_count < 2 && ReadClock() < deadline;) {
    std::this_thread::sleep_for(10ms);
    socket_count = CountConnectingSockets();
  }
  EXPECT_GE(socket_count, 2);
}

TEST_F(CApiTest, StartsOnlyOneTlsHandshakeWithABusyRelay) {
  std::atomic<int> connection_count = 0;
  const auto busy_relay = TcpServer::Start({}, [&](StreamSocket socket, std::string peer_ip) {
                            ++connection_count;
                            return HoldConnection(std::move(socket), std::move(peer_ip));
                          }).value();
  first_location = "https://" + busy_relay->address() + "/media";
  uses_first_location = true;
  ASSERT_EQ(OpenPlayer("film", "https://"), WAVELENGTH_OK);
  // The first frame comes from the second location, after the timeout of the first.
  ASSERT_EQ(wavelength_player_read(player, buffer.data(), buffer.size(), &size), WAVELENGTH_OK);
  EXPECT_EQ(connection_count, 1);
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
