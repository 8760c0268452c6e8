// What viewers, controllers and relays receive over HTTP.

#include "net/http_parser.h"
#include "protocol/api_codec.h"
#include "protocol/json_text.h"
#include "protocol/tokens.h"
#include "tests/fuzz/fuzz_target.h"

namespace wavelength {
namespace {

struct ParsedMessage {
  HttpHead head;
  std::string body;
};

// Passes `input` to the parser as if each read returned `read_size` bytes.
Result<ParsedMessage> ParseMessage(HttpParser::Kind kind, std::string_view input,
                                   size_t read_size) {
  const auto parser = HttpParser::Create(kind);
  std::string body;
  const HttpParser::BodySink sink = [&](std::string_view block) { body += block; };
  for (size_t start = 0, end = std::min(read_size, input.size()); !parser->is_done();) {
    WL_ASSIGN_OR_RETURN(const size_t size, parser->Parse(input.substr(start, end - start), sink));
    WL_CHECK(size <= end - start);
    start += size;
    if (size > 0) continue;
    if (end == input.size()) {
      WL_RETURN_IF_ERROR(parser->Finish());
      WL_CHECK(parser->is_done());
    }
    end = std::min(end + read_size, input.size());
  }
  return ParsedMessage{std::move(parser->head()), std::move(body)};
}

Result<ParsedMessage> ParseWholeAndSplit(HttpParser::Kind kind, std::string_view input) {
  Result<ParsedMessage> whole = ParseMessage(kind, input, input.size());
  const Result<ParsedMessage> split = ParseMessage(kind, input, 1 + input.size() % 16);
  WL_CHECK(!whole || !split || whole->body == split->body);
  return whole;
}

// An accepted call can be encoded and decoded again, and a refusal is valid JSON.
bool CheckCallDecoder(const HttpRequest& request, auto decode_call) {
  const Result<StreamCall> call = decode_call(request);
  if (call) {
    WL_CHECK(decode_call(EncodeStreamCall(*call, {})).value().kind == call->kind);
  } else {
    ParseJson(MakeErrorResponse(call.error()).body).value();
  }
  return call.has_value();
}

bool FuzzHttpRequest(std::string_view input) {
  const auto message = ParseWholeAndSplit(HttpParser::Kind::kRequest, input);
  if (!message) return false;
  const HttpRequest request{message->head.method, message->head.target, message->head.headers};
  if (const std::optional<HttpByteRange> range = FindByteRange(request)) {
    WL_CHECK(range->first >= 0_B && range->last.value_or(range->first) >= range->first);
  }
  IsProbeRequest(request);
  GetBearerToken(request);
  return CheckCallDecoder(request, DecodeLocateCall);
}

SeedInputs MakeHttpRequestSeeds() {
  return {("GET /v1/streams/a/media/0?playing=1&playout_us=5&rendition=1&sequence=2&"
           "failed_relay=relay%2D1 HTTP/1.1\r\nHost: a\r\nRange: bytes=100-199\r\n\r\n"),
          ("POST /v1/streams HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer token\r\n"
           "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n"),
          "PUT / HTTP/1.0\r\nConnection: keep-alive\r\nContent-Length: 2\r\n\r\n{}"};
}

const FuzzRegistration kHttpRequest("http_request", {FuzzHttpRequest, MakeHttpRequestSeeds});

bool FuzzHttpResponse(std::string_view input) {
  const auto message = ParseWholeAndSplit(HttpParser::Kind::kResponse, input);
  if (!message) return false;
  const auto reply =
      DecodeStreamReply({message->head.status, message->head.headers, message->body});
  return reply && (reply->location.empty() || SplitUrl(reply->location));
}

SeedInputs MakeHttpResponseSeeds() {
  ApiReply admission{.public_id = SignStreamId(Signer("secret"), 1), .media_url = "/media"};
  admission.stream.state = pb::STREAM_ADMITTED;
  return {"HTTP/1.1 201 Created\r\n\r\n" + EncodeStreamReply(StreamCallKind::kPlay, admission).body,
          "HTTP/1.1 503 Service Unavailable\r\nRetry-After: 5\r\n\r\n" +
              EncodeProblem({.reason = ProblemReason::kNoCapacity, .detail = "full"}).body,
          "HTTP/1.1 204 No Content\r\nContent-Length: 0\r\n\r\n",
          ("HTTP/1.1 302 Found\r\nLocation: https://[::1]:8443/v1/media/token?a=b\r\n"
           "Transfer-Encoding: chunked\r\n\r\n1;a=b\r\nx\r\n0\r\nTrailer: a\r\n\r\n")};
}

const FuzzRegistration kHttpResponse("http_response", {FuzzHttpResponse, MakeHttpResponseSeeds});

bool FuzzApiBody(std::string_view input) {
  const HttpRequest request{.body = std::string(input)};
  const bool is_play = CheckCallDecoder(request, DecodePlayCall);
  const bool is_update = CheckCallDecoder(request, DecodeUpdateCall);
  const bool is_report =
      CheckCallDecoder(request, std::bind_front(DecodeReportCall, StreamCallKind::kHeartbeat));
  return is_play || is_update || is_report;
}

SeedInputs MakeApiBodySeeds() {
  return {R"({"title": "a\u00e9", "region": "b", "buffer_bytes": 4194304, "position_s": 1.5,
              "max_rate_bps": 8e6, "max_wait_s": 30, "viewer": "c", "stock_player": true})",
          R"({"paused": true, "sequence": 1, "offset_bytes": 9, "playing": false,
              "playout_us": -5, "rendition": 1})",
          R"({"position_s": 60})", R"({"startup_s": 0.8, "stall_count": 1, "stall_s": 2})"};
}

const FuzzRegistration kApiBody("api_body", {FuzzApiBody, MakeApiBodySeeds});

const Signer& GetSigner() {
  static const Signer signer("secret");
  return signer;
}

SeedInputs MakeTokenSeeds() {
  return {SignStreamId(GetSigner(), 7), SignMediaToken(GetSigner(), {7, 2, 60s}, "relay-0"),
          SignViewerToken(GetSigner(), "viewer.1", 100s)};
}

// No input may verify with other contents than the seeds have.
bool FuzzTokens(std::string_view input) {
  const std::optional<StreamId> stream_id = VerifyStreamId(GetSigner(), input);
  const std::optional<MediaToken> media = VerifyMediaToken(GetSigner(), input, "relay-0");
  const Result<ViewerToken> viewer = VerifyViewerToken(GetSigner(), input);
  WL_CHECK(!stream_id || (*stream_id == 7 && ParseStreamId(input) == stream_id));
  WL_CHECK(!media || (media->stream_id == 7 && media->generation == 2 && media->expiry == 60s));
  WL_CHECK(!viewer || (viewer->viewer == "viewer.1" && viewer->expiry == 100s));
  WL_CHECK(!VerifyMediaToken(GetSigner(), input, "relay-1"));
  return stream_id || media || viewer;
}

const FuzzRegistration kTokens("tokens", {FuzzTokens, MakeTokenSeeds});

}  // namespace
}  // namespace wavelength
