#include <fcntl.h>
#include <gmock/gmock.h>

#include "net/async_socket.h"
#include "net/http_client.h"
#include "net/http_server.h"
#include "tests/base/wait_until.h"
#include "tests/net/transport_fixture.h"

namespace wavelength {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class HttpTest : public TransportTest {
 protected:
  HttpTest() {
    options.listen.tls = GetTls();
    options.listen.thread_count = 2;
    const HttpHandler echo = MakeSyncHandler([](ServerRequest& request) {
      return MakeTextResponse("text/plain", request.path_parameters[0] + request.body);
    });
    router.AddRoute("GET", "/echo/{text}", echo);
    router.AddRoute("POST", "/echo/{text}", echo);
    router.AddRoute("GET", "/private/{text}", echo, {.bearer_token = std::string("token")});
    router.AddRoute("POST", "/private/{text}", echo, {.bearer_token = std::string("token")});
    router.AddRoute("GET", "/filler", [](ServerRequest& request) -> Task<HttpResponse> {
      co_await request.SendFiller(13_KiB);
      co_return MakeEmptyResponse();
    });
    router.AddRoute("GET", "/slow", [](ServerRequest&) -> Task<HttpResponse> {
      co_await SleepFor(1h);
      co_return MakeEmptyResponse();
    });
  }

  std::string GetUrl() {
    if (!server) server = StartHttpServer(options, router).value();
    return (GetParam() ? "https://" : "http://") + server->address();
  }

  HttpResponse Send(const HttpRequest& request, const HttpCallOptions& call_options = {}) {
    return client.SendBlocking(GetUrl(), request, call_options).value();
  }

  StreamSocket Connect() {
    return RunBlocking(ConnectTcp(SplitUrl(GetUrl())->address, GetTls(), 10s)).value();
  }

  // Returns all that the server sends until it closes the connection.
  std::string SendRaw(std::string_view text) {
    StreamSocket stream = Connect();
    const auto exchange = [&]() -> Task<std::string> {
      AsyncSocket socket(co_await kCurrentExecutor, std::move(stream));
      const Instant deadline = ReadClock() + 10s;
      co_await socket.WriteAll(text, deadline);
      std::string received;
      for (std::string block(4096, '\0');;) {
        const Result<size_t> size = co_await socket.ReadSome(block, deadline);
        if (!size || *size == 0) co_return received;
        received.append(block, 0, *size);
      }
    };
    return RunBlocking(exchange());
  }

  HttpServerOptions options;
  HttpRouter router;
  HttpClient client{GetTls()};
  std::unique_ptr<TcpServer> server;
};

INSTANTIATE_TEST_SUITE_P(Tls, HttpTest, testing::Bool());

TEST_P(HttpTest, RoutesByMethodAndDecodedPath) {
  EXPECT_EQ(Send({.method = "POST", .target = "/echo/a%2Fb?c=d", .body = "!"}).body, "a/b!");
  EXPECT_EQ(Send({.target = "http://example/echo/absolute"}).body, "absolute");
  EXPECT_EQ(Send({.target = "/echo/a/b"}).status, 404);
  EXPECT_EQ(Send({.target = "/echo/"}).status, 404);
  EXPECT_EQ(Send({.target = "/echo/%ff"}).status, 400);
  const HttpResponse response = Send({.method = "PUT", .target = "/echo/a"});
  EXPECT_EQ(response.status, 405);
  EXPECT_EQ(response.headers.Get("allow"), "GET, HEAD, POST");
}

TEST_P(HttpTest, TakesCharactersThatBrowsersLeaveUnescapedAsText) {
  router.AddRoute("GET", "/query", MakeSyncHandler([](ServerRequest& request) {
                    return MakeTextResponse("text/plain",
                                            FindQueryParameter(request.target, "q").value_or(""));
                  }));
  for (const std::string text : {"a|b", "[2019]", "{^`\\}", "\"<>", "100%", "%4", "%zz", "é"}) {
    EXPECT_EQ(Send({.target = "/query?tags[]=1&q=" + text}).body, text);
    EXPECT_EQ(Send({.target = "http://[::1]/query?q=" + text}).body, text);
    EXPECT_EQ(Send({.target = "/echo/" + text}).body, text);
  }
  EXPECT_EQ(Send({.target = "/query?q=%7C|%25%"}).body, "||%%");
  EXPECT_EQ(Send({.target = "/query?q=\xFF"}).status, 400);
}

TEST_P(HttpTest, ListensOnBothAddressFamiliesAtTheIpv6Wildcard) {
  options.listen.tls = nullptr;
  options.listen.address = "[::]:0";
  router.AddRoute("GET", "/peer", MakeSyncHandler([](ServerRequest& request) {
                    return MakeTextResponse("text/plain", request.peer_ip);
                  }));
  server = StartHttpServer(options, router).value();
  const std::string port = server->address().substr(server->address().rfind(':'));
  HttpClient plain_client(nullptr);
  const auto fetch_peer = [&](const std::string& host) {
    return plain_client.SendBlocking("http://" + host + port, {.target = "/peer"}).value().body;
  };
  EXPECT_EQ(fetch_peer("127.0.0.1"), "127.0.0.1");
  if (!StartHttpServer({.listen = {.address = "[::1]:0"}}, router)) GTEST_SKIP() << "no IPv6";
  EXPECT_EQ(fetch_peer("[::1]"), "::1");
}

TEST_P(HttpTest, EndsAnIdleConnectionInOrder) {
  options.idle_timeout = 500ms;
  StreamSocket stream = Connect();
  const auto read_byte = [&]() -> Task<Result<size_t>> {
    AsyncSocket socket(co_await kCurrentExecutor, std::move(stream));
    std::string byte(1, '\0');
    co_return co_await socket.ReadSome(byte, ReadClock() + 10s);
  };
  const Result<size_t> size = RunBlocking(read_byte());
  ASSERT_TRUE(size) << size.error().message;  // A FIN without close_notify is an error.
  EXPECT_EQ(*size, 0);
}

TEST_P(HttpTest, ForbidsCachingByDefault) {
  EXPECT_EQ(Send({.target = "/echo/a"}).headers.Get("Cache-Control"), "no-store");
  EXPECT_EQ(Send({.target = "/absent"}).headers.Get("Cache-Control"), "no-store");
}

TEST_P(HttpTest, FailedPreconditionPreventsAWrite) {
  router.AddRoute("PUT", "/value", MakeSyncHandler([](ServerRequest&) {
                    ADD_FAILURE() << "the handler was called";
                    return MakeEmptyResponse();
                  }));
  for (const std::string field : {R"(If-Match: "first", "*")", "If-None-Match: *"}) {
    EXPECT_THAT(SendRaw("PUT /value HTTP/1.0\r\n" + field + "\r\n\r\n"),
                StartsWith("HTTP/1.1 412"));
  }
}

TEST_P(HttpTest, RedirectsAndErrorsTakePrecedenceOverPreconditions) {
  router.AddRoute("GET", "/moved",
                  MakeSyncHandler([](ServerRequest&) { return MakeEmptyResponse(302); }));
  HttpHeaders headers;
  headers.Add("If-Match", R"("tag")");
  EXPECT_EQ(Send({.target = "/moved", .headers = headers}).status, 302);
  EXPECT_EQ(Send({.target = "/absent", .headers = headers}).status, 404);
  EXPECT_EQ(Send({.method = "POST", .target = "/private/a", .headers = headers}).status, 401);
}

TEST_P(HttpTest, EvaluatesThePreconditionsOfARead) {
  EXPECT_THAT(SendRaw("GET /echo/a HTTP/1.0\r\nIf-None-Match: *\r\n\r\n"),
              StartsWith("HTTP/1.1 304"));
  EXPECT_THAT(SendRaw("GET /echo/a HTTP/1.0\r\nIf-None-Match: \"tag\"\r\n\r\n"),
              StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(SendRaw("GET /echo/a HTTP/1.0\r\nif-match: \"tag\"\r\n\r\n"),
              StartsWith("HTTP/1.1 412 Precondition Failed"));
  EXPECT_THAT(SendRaw("GET /echo/a HTTP/1.0\r\nIf-Match: *\r\n\r\n"), StartsWith("HTTP/1.1 200"));
}

TEST_P(HttpTest, HeadHasTheLengthButNoBody) {
  const std::string response = SendRaw("HEAD /echo/abc HTTP/1.0\r\n\r\n");
  EXPECT_THAT(response, HasSubstr("Content-Length: 3\r\n"));
  EXPECT_THAT(response, EndsWith("\r\n\r\n"));
  EXPECT_EQ(Send({.method = "HEAD", .target = "/echo/abc"}).status, 200);
}

TEST_P(HttpTest, ServesPipelinedAndChunkedRequestsInOrder) {
  const std::string responses = SendRaw(
      "POST /echo/first HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n"
      "Expect: 100-continue\r\n\r\n1\r\n-\r\n2\r\nab\r\n0\r\n\r\n"
      "GET /echo/second HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n");
  EXPECT_THAT(responses, StartsWith("HTTP/1.1 100 Continue"));
  EXPECT_THAT(responses, HasSubstr("first-abHTTP/1.1 200"));
  EXPECT_THAT(responses, EndsWith("second"));
}

TEST_P(HttpTest, SendsFillerAsAnInterimResponseUnlessTheRequestIsHttp10) {
  const std::string responses =
      SendRaw("GET /filler HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n");
  EXPECT_THAT(responses, StartsWith("HTTP/1.1 102"));
  EXPECT_GT(responses.find("\r\n\r\nHTTP/1.1 204"), 13 * 1024);
  EXPECT_THAT(responses, HasSubstr("\r\n\r\nHTTP/1.1 204"));
  EXPECT_EQ(Send({.target = "/filler"}).status, 204);
  EXPECT_THAT(SendRaw("GET /filler HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.1 204"));
}

TEST_P(HttpTest, IgnoresAnEmptyLineBeforeARequest) {
  EXPECT_THAT(SendRaw("POST /echo/first HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\n!\r\n"
                      "GET /echo/second HTTP/1.0\r\n\r\n"),
              EndsWith("second"));
}

TEST_P(HttpTest, RefusesRequestsPastItsLimits) {
  EXPECT_EQ(Send({.method = "POST", .target = "/echo/a", .body = MakePayload(65'536)}).status, 200);
  EXPECT_EQ(Send({.method = "POST", .target = "/echo/a", .body = MakePayload(65'537)}).status, 413);
  EXPECT_EQ(Send({.target = "/echo/" + MakePayload(20'000)}).status, 431);
  for (const std::string header :
       {"not a request", "GET /echo/a HTTP/1.1", "GET /echo/a HTTP/1.1\r\nHost: a\r\nHost: b",
        "POST /echo/a HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: gzip",
        "POST /echo/a HTTP/1.1\r\nHost: a\r\nTransfer-Encoding:",
        "GET /echo/a HTTP/1.0\r\nHost: a\r\nHost: b", "GET /echo/a HTTP/1.1\r\nHost: a/b",
        "GET /echo/a HTTP/1.1\r\nHost: user@a",
        "POST /echo/a HTTP/1.0\r\nTransfer-Encoding: chunked"}) {
    EXPECT_THAT(SendRaw(header + "\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  }
}

TEST_P(HttpTest, AnswersAnUnknownTransferCodingWith501) {
  EXPECT_THAT(
      SendRaw(
          "POST /echo/a HTTP/1.1\r\nHost: [::1]:80\r\nTransfer-Encoding: gzip, chunked\r\n\r\n"),
      StartsWith("HTTP/1.1 501"));
}

TEST_P(HttpTest, ClosesIdleAndIncompleteConnections) {
  options.idle_timeout = 500ms;
  options.transfer_timeout = 20ms;
  EXPECT_EQ(SendRaw(""), "");
  EXPECT_THAT(SendRaw("GET /echo/a HTTP/1.1\r\n"), StartsWith("HTTP/1.1 408"));
}

TEST_P(HttpTest, HandlerReplacesTheIdleTimeoutUntilTheNextRequest) {
  options.idle_timeout = 500ms;
  router.AddRoute("GET", "/keep", MakeSyncHandler([](ServerRequest& request) {
                    request.SetIdleTimeout(1h);
                    return MakeEmptyResponse();
                  }));
  StreamSocket kept = Connect();
  kept.Write("GET /keep HTTP/1.1\r\nHost: a\r\n\r\n");
  // Each call returns after options.idle_timeout.
  for (int i = 0; i < 2; ++i) EXPECT_EQ(SendRaw(""), "");
  EXPECT_FALSE(kept.HasPeerClosed());
  kept.Write("GET /echo/a HTTP/1.1\r\nHost: a\r\n\r\n");
  EXPECT_TRUE(WaitUntil([&] { return kept.HasPeerClosed(); }));
}

TEST_P(HttpTest, ReusesItsConnectionAndRefusesOthersWhileEveryConnectionHasARequest) {
  options.listen.max_connection_count = 1;
  std::atomic<bool> is_waiting = false;
  router.AddRoute("GET", "/wait", [&](ServerRequest&) -> Task<HttpResponse> {
    is_waiting = true;
    co_await SleepFor(1h);
    co_return MakeEmptyResponse();
  });
  for (int i = 0; i < 100; ++i) ASSERT_EQ(Send({.target = "/echo/a"}).status, 200);
  StreamSocket waiting = Connect();
  waiting.Write("GET /wait HTTP/1.1\r\nHost: a\r\n\r\n");
  ASSERT_TRUE(WaitUntil([&] { return is_waiting.load(); }));
  const Result<HttpResponse> refusal =
      HttpClient(GetTls()).SendBlocking(GetUrl(), {.target = "/echo/a"});
  const Error error = refusal ? CheckHttpStatus(*refusal).error() : refusal.error();
  EXPECT_EQ(error.code, ErrorCode::kUnavailable) << error.message;
}

TEST_P(HttpTest, RequiresTheBearerToken) {
  HttpRequest request{.target = "/private/a"};
  EXPECT_EQ(CheckHttpStatus(Send(request)).error().code, ErrorCode::kPermissionDenied);
  AddBearerToken(request, "token");
  EXPECT_EQ(Send(request).status, 200);
}

TEST_P(HttpTest, AnswersPreflightRequests) {
  options.allows_cross_origin = true;
  HttpRequest request{.method = "OPTIONS", .target = "/slow"};
  request.headers.Add("Origin", "http://page");
  const HttpResponse response = Send(request);
  EXPECT_EQ(response.headers.Get("Access-Control-Allow-Origin"), "*");
  EXPECT_EQ(response.headers.Get("Access-Control-Allow-Methods"), "GET, HEAD");
}

TEST_P(HttpTest, StreamsFilesInBothDirections) {
  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  const std::filesystem::path& path = directory.path();
  const std::string payload = MakePayload(3'000'001);
  WriteFileAtomically(path / "source", payload).value();
  const FileDescriptor uploaded = OpenFile(path / "uploaded", O_CREAT | O_WRONLY).value();
  const FileDescriptor downloaded = OpenFile(path / "downloaded", O_CREAT | O_WRONLY).value();
  const auto receive = [&](ServerRequest& request) -> Task<HttpResponse> {
    const Result<Bytes> size = co_await request.SaveBody(uploaded.get(), 4_MiB);
    EXPECT_EQ(size.value().count(), payload.size());
    co_return MakeFileResponse("video/mp2t", FileBody::Open(path / "uploaded").value());
  };
  router.AddRoute("PUT", "/file", receive, {.is_upload = true});
  HttpRequest request{"PUT", "/file", {}, {}, FileBody::Open(path / "source").value()};
  EXPECT_EQ(Send(request, {.output_descriptor = downloaded.get()}).status, 200);
  EXPECT_TRUE(ReadFile(path / "downloaded").value() == payload);
  request.target = "/unknown";
  EXPECT_EQ(Send(request).status, 404);
  server.reset();
}

TEST_P(HttpTest, HandsOverTheSocket) {
  router.AddRoute("GET", "/media", MakeSyncHandler([](ServerRequest& request) {
                    StreamSocket socket = request.TakeSocket();
                    socket.Write(FormatResponseHeader(200, {}) + "media");
                    socket.ShutdownWrite();
                    return MakeEmptyResponse();
                  }));
  EXPECT_EQ(Send({.target = "/media"}).body, "media");
}

TEST_P(HttpTest, ClientDistinguishesUnsentFromUnknownOutcomes) {
  const std::string url = GetUrl();
  const auto get_error_code = [&](const HttpCallOptions& call_options) {
    return client.SendBlocking(url, {.target = "/slow"}, call_options).error().code;
  };
  Send({.target = "/echo/a"});
  EXPECT_EQ(get_error_code({.timeout = 20ms}), ErrorCode::kTimeout);
  EXPECT_EQ(get_error_code({.timeout = 1h, .is_cancelled = [] { return true; }}),
            ErrorCode::kTimeout);
  Send({.target = "/echo/a"});
  server.reset();
  EXPECT_EQ(get_error_code({}), ErrorCode::kUnavailable);
}

TEST(HttpsTest, ClientRejectsAnUnknownAuthorityOrAnotherHost) {
  const auto tls = MakeSelfSignedContext();
  const auto server = StartHttpServer({.listen = {.tls = tls}}, {}).value();
  const std::string port = server->address().substr(server->address().find(':'));
  const auto get_error = [&](const auto& client_tls, const std::string& host) {
    return HttpClient(client_tls).SendBlocking("https://" + host + port, {.target = "/"}).error();
  };
  EXPECT_THAT(get_error(MakeSelfSignedContext(), "127.0.0.1").message, HasSubstr("verify failed"));
  EXPECT_THAT(get_error(tls, "localhost").message, HasSubstr("verify failed"));
}

}  // namespace
}  // namespace wavelength
