#include "protocol/api_codec.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "protocol/json_text.h"

namespace wavelength {
namespace {

using testing::HasSubstr;
using enum StreamCallKind;

Result<StreamCall> DecodeCall(StreamCallKind kind, const HttpRequest& request) {
  if (kind == kPlay) return DecodePlayCall(request);
  if (kind == kLocate) return DecodeLocateCall(request);
  return request.method == "PATCH" ? DecodeUpdateCall(request) : DecodeReportCall(kind, request);
}

HttpRequest EncodeExampleCall(StreamCallKind kind) {
  StreamCall call{.kind = kind, .title = "a \"b\"", .buffer_size = 4_MiB, .max_wait = 1500ms};
  call.sequence = 3;
  call.position = 61'033'333us;
  call.client_position = ClientPosition{5_GiB, -250ms, 2, false};
  call.failed_relay = "relay&1";
  call.report = PlaybackReport{700ms, 2, 33ms};
  return EncodeStreamCall(call, {.public_id = "id"});
}

StreamCall TransferCall(StreamCallKind kind) {
  StreamCall call = DecodeCall(kind, EncodeExampleCall(kind)).value();
  EXPECT_EQ(call.kind, kind);
  return call;
}

TEST(ApiCodecTest, CallsKeepTheirFields) {
  EXPECT_EQ(TransferCall(kPlay).title, "a \"b\"");
  EXPECT_EQ(TransferCall(kPlay).max_wait, 1500ms);
  EXPECT_EQ(TransferCall(kPlay).sequence, 3);
  EXPECT_EQ(TransferCall(kSeek).position, 61'033'333us);
  EXPECT_EQ(TransferCall(kLocate).failed_relay, "relay&1");
  EXPECT_EQ(TransferCall(kStop).report->stall_time, 33ms);
  for (const StreamCallKind kind : {kPause, kResume, kLocate}) {
    EXPECT_EQ(TransferCall(kind).sequence, 3);
    EXPECT_THAT(*TransferCall(kind).client_position, testing::FieldsAre(5_GiB, -250ms, 2, false));
  }
}

TEST(ApiCodecTest, ErrorsNameTheFieldAndValue) {
  const auto get_error = [](std::string body) {
    return DecodePlayCall({.body = std::move(body)}).error().message;
  };
  EXPECT_THAT(get_error("{"), HasSubstr("invalid JSON"));
  EXPECT_THAT(get_error("[]"), HasSubstr("object"));
  EXPECT_THAT(get_error(R"({"title": "a"})"), HasSubstr("buffer_bytes is required"));
  EXPECT_THAT(get_error(R"({"titel": "a"})"), HasSubstr("titel"));
  EXPECT_THAT(get_error(R"({"title": "a", "buffer_bytes": 1.5})"),
              testing::ContainsRegex("buffer_bytes .* not 1.5"));
  EXPECT_THAT(get_error(R"({"title": "a", "buffer_bytes": 1, "position_s": -1})"),
              testing::ContainsRegex("position_s .* not -1"));
}

TEST(ApiCodecTest, MutatedCallsAreDecodedOrRejected) {
  Random random(1);
  for (int i = 0; i < 20'000; ++i) {
    const auto kind = static_cast<StreamCallKind>(random.DrawIndex(8));
    HttpRequest request = EncodeExampleCall(kind);
    std::string& text = request.body.empty() ? request.target : request.body;
    constexpr std::string_view kAlphabet = "09e-.\"%&={[\\\xff";
    text.replace(random.DrawIndex(text.size()), random.DrawIndex(3), random.DrawIndex(20),
                 kAlphabet[random.DrawIndex(kAlphabet.size())]);
    const Result<StreamCall> call = DecodeCall(kind, request);
    ASSERT_TRUE(call ? call->position >= 0s : call.error().code == ErrorCode::kInvalidArgument);
  }
}

TEST(ApiCodecTest, RepliesKeepTheirFields) {
  ApiReply reply{
      .public_id = "00000000000000ff", .media_url = "http://a/b", .location = "http://c"};
  reply.stream.relay = "relay-1";
  reply.stream.title_version = UINT64_MAX;
  reply.stream.title_duration = 7'199'966'667us;
  const auto transfer = [&](StreamCallKind kind) {
    return DecodeStreamReply(EncodeStreamReply(kind, reply)).value();
  };
  EXPECT_EQ(DescribeStream(transfer(kPlay)), DescribeStream(reply));
  EXPECT_EQ(transfer(kPlay).stream.stream_id, 255);
  EXPECT_EQ(transfer(kLocate).location, "http://c");
  EXPECT_EQ(transfer(kLocate).stream.relay, "relay-1");

  for (int index = 0; index <= static_cast<int>(ProblemReason::kNotLeader); ++index) {
    const auto reason = static_cast<ProblemReason>(index);
    reply.stream.problem = Problem{reason, "detail", "relay-1/egress", 2500ms};
    EXPECT_THAT(*transfer(kLocate).stream.problem, testing::Field(&Problem::reason, reason));
  }
  EXPECT_EQ(transfer(kPlay).stream.problem->retry_after, 3s);
  EXPECT_EQ(transfer(kPlay).stream.problem->resource, "relay-1/egress");
}

TEST(ApiCodecTest, LocatedReplyKeepsTheUrlsOfItsRelays) {
  ApiReply reply{.location = "https://relay-1:8443/media/token"};
  reply.stream.backup_relay_url = "https://relay-2";
  EXPECT_FALSE(DecodeStreamReply(EncodeStreamReply(kSeek, reply))->stream.is_located);
  reply.stream.is_located = true;
  const ApiReply decoded = DecodeStreamReply(EncodeStreamReply(kSeek, reply)).value();
  EXPECT_TRUE(decoded.stream.is_located);
  EXPECT_EQ(decoded.location, reply.location);
  EXPECT_EQ(decoded.stream.relay_url, "https://relay-1:8443");
  EXPECT_EQ(decoded.stream.backup_relay_url, "https://relay-2");
}

TEST(HttpMessageTest, ParsesOnlySingleRangesWithAStart) {
  const auto find_range = [](std::string value) {
    HttpRequest request;
    request.headers.Add("range", std::move(value));
    return FindByteRange(request);
  };
  EXPECT_THAT(*find_range("bytes=5-"), testing::FieldsAre(5_B, std::nullopt));
  EXPECT_THAT(*find_range("Bytes=0-1"), testing::FieldsAre(0_B, 1_B));
  for (const char* value : {"bytes=-5", "bytes=5-4", "bytes=0-1,3-", "bytes=5", "lines=0-"}) {
    EXPECT_FALSE(find_range(value)) << value;
  }
}

TEST(HttpMessageTest, IgnoresTheRangeOfHeadAndIfRangeRequests) {
  HttpRequest request{.method = "HEAD"};
  request.headers.Add("Range", "bytes=5-");
  EXPECT_FALSE(FindByteRange(request));
  request.method = "GET";
  request.headers.Add("If-Range", "\"tag\"");
  EXPECT_FALSE(FindByteRange(request));
}

TEST(HttpMessageTest, AllowsSeveralSpacesBeforeABearerToken) {
  HttpRequest request;
  request.headers.Add("Authorization", "bearer  token");
  EXPECT_EQ(GetBearerToken(request), "token");
}

TEST(HttpMessageTest, FieldValuesCannotEndTheirLine) {
  HttpHeaders headers;
  headers.Add("Name", "a\r\nb: c");
  EXPECT_EQ(headers.Get("name"), "a  b: c");
}

TEST(ApiCodecTest, UnsatisfiableRangeStatesTheStreamSize) {
  ApiReply reply;
  reply.stream.problem = Problem{.reason = ProblemReason::kPositionPastEnd, .stream_size = 1880_B};
  const HttpResponse response = EncodeStreamReply(kLocate, reply);
  EXPECT_EQ(response.status, 416);
  EXPECT_EQ(response.headers.Get("Content-Range"), "bytes */1880");
}

TEST(HttpMessageTest, ProblemIsValidJsonForAnyDetail) {
  EXPECT_TRUE(ParseJson(MakeProblemResponse(400, "invalid_request", "a\x8d").body));
}

TEST(JsonTextTest, WritesPlainDecimals) {
  const std::string text = R"({"a":[12.5,{},[],"\","],"b":null})";
  EXPECT_EQ(FormatJson(ParseJson(text).value()), text);
}

}  // namespace
}  // namespace wavelength
