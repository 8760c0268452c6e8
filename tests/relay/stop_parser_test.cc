#include "relay/driver/stop_parser.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

TEST(StopParserTest, ReturnsAStopOnlyOnceItIsComplete) {
  const std::string input =
      "DELETE /v1/streams/0a-_Z?sequence=2 HTTP/1.1\r\nHost: r\r\nContent-Length: 2\r\n\r\n{}";
  for (size_t size = 0; size < input.size(); ++size) {
    EXPECT_FALSE(ParseStopRequest(input.substr(0, size))) << size;
  }
  const HttpRequest request = ParseStopRequest(input).value_or(HttpRequest());
  EXPECT_EQ(request.method, "DELETE");
  EXPECT_EQ(request.target, "/v1/streams/0a-_Z?sequence=2");
  EXPECT_EQ(request.body, "{}");
}

TEST(StopParserTest, IgnoresOtherRequests) {
  for (const std::string start :
       {"GET /v1/streams/1", "DELETE /v1/settings/x", "DELETE /v1/streams/1/media/0",
        "DELETE /v1/streams/%ff", "DELETE /v1/streams/\xff", "DELETE /v1/streams/1 2"}) {
    EXPECT_FALSE(ParseStopRequest(start + " HTTP/1.1\r\nHost: r\r\n\r\n")) << start;
  }
}

}  // namespace
}  // namespace wavelength
