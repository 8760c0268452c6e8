#include "net/http_parser.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

TEST(HttpParserTest, ParsesChunkedBodyOneByteAtATime) {
  const std::string header = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  for (const auto& [chunks, expected_body] :
       {std::pair("0\r\n\r\n", ""), std::pair("1\r\na\r\n0\r\n\r\n", "a")}) {
    const auto parser = HttpParser::Create(HttpParser::Kind::kRequest);
    std::string body;
    std::string input;
    for (const char byte : header + chunks) {
      input += byte;
      input.erase(0, parser->Parse(input, [&](std::string_view block) { body += block; }).value());
    }
    EXPECT_TRUE(parser->is_done());
    EXPECT_EQ(body, expected_body);
  }
}

}  // namespace
}  // namespace wavelength
