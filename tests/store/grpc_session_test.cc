#include "store/grpc_session.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

using namespace std::string_literals;

enum FrameType : char { kData = 0, kHeaders = 1, kSettings = 4, kGoAway = 7 };
constexpr char kEndStream = 1;
constexpr char kEndHeaders = 4;

std::string FormatFrame(FrameType type, char flags, char stream_id, const std::string& payload) {
  return std::string{0, 0, static_cast<char>(payload.size()), type, flags, 0, 0, 0, stream_id} +
         payload;
}

// Makes the session's first call, which the server answers with `body` and gRPC status 0.
Result<std::string> CallWithReplyBody(GrpcSession& session, const std::string& body) {
  session.StartCall("/Service/Method", "").value();
  session.TakeOutput();
  const std::string status_200 = "\x88";
  const std::string trailer = "\0\x0b"s + "grpc-status\x01" + "0";
  const std::string input =
      FormatFrame(kSettings, 0, 0, "") + FormatFrame(kHeaders, kEndHeaders, 1, status_200) +
      FormatFrame(kData, 0, 1, body) + FormatFrame(kHeaders, kEndHeaders | kEndStream, 1, trailer);
  session.HandleInput(input).value();
  EXPECT_TRUE(session.is_call_finished());
  return session.TakeReply();
}

TEST(GrpcSessionTest, StartsNoCallAfterAGoAway) {
  GrpcSession session("host", false);
  EXPECT_EQ(CallWithReplyBody(session, "\0\0\0\0\2ok"s).value(), "ok");
  EXPECT_TRUE(session.CanStartCall());
  session.HandleInput(FormatFrame(kGoAway, 0, 0, "\0\0\0\1\0\0\0\0"s)).value();
  EXPECT_FALSE(session.CanStartCall());
}

TEST(GrpcSessionTest, RejectsATruncatedOrCompressedMessage) {
  for (const std::string& body : {"\0\0"s, "\0\0\0\0\3ok"s, "\1\0\0\0\2ok"s}) {
    GrpcSession session("host", false);
    EXPECT_FALSE(CallWithReplyBody(session, body));
  }
}

}  // namespace
}  // namespace wavelength
