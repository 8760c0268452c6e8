#include "protocol/cmcd.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

std::optional<ClientMediaData> ParseQuery(std::string_view text) {
  return FindClientMediaData({.target = "/0.ts?CMCD=" + EncodeUrlComponent(text)});
}

TEST(CmcdTest, ReadsTheQuery) {
  const ClientMediaData data = ParseQuery(R"(bl=2100,bs,d=2002,ot=av,sid="a",su)").value();
  EXPECT_EQ(data.buffer_length, 2100ms);
  EXPECT_EQ(data.object_duration, 2002ms);
  EXPECT_EQ(data.start_delay, std::nullopt);
  EXPECT_TRUE(data.is_waiting && data.has_starved);
  EXPECT_FALSE(FindClientMediaData({.target = "/0.ts"}));
}

TEST(CmcdTest, ReadsHeadersOfVersion2) {
  HttpRequest request{.target = "/0.ts"};
  request.headers.Add("cmcd-request", "bl=(4000;v 4200;a), su=?0");
  request.headers.Add("CMCD-Session", "msd=640,v=2");
  const ClientMediaData data = FindClientMediaData(request).value();
  EXPECT_EQ(data.buffer_length, 4s);
  EXPECT_EQ(data.start_delay, 640ms);
  EXPECT_FALSE(data.is_waiting);
}

TEST(CmcdTest, AStringHasNoKeys) {
  const ClientMediaData data = ParseQuery(R"(cid="a\",bs,bl=5",d=1,sid="b,su\)").value();
  EXPECT_EQ(data.object_duration, 1ms);
  EXPECT_FALSE(data.buffer_length || data.has_starved || data.is_waiting);
}

TEST(CmcdTest, IgnoresInvalidValuesAndLongText) {
  for (const char* text : {"bl=-1", "bl=3600001", "bl=99999999999999999999", "bl=1e3", "bl",
                           "bl=", "bl=()", R"(bl="5")", ",,=,"}) {
    EXPECT_EQ(ParseQuery(text).value().buffer_length, std::nullopt) << text;
  }
  EXPECT_FALSE(ParseQuery("bl=100," + std::string(2048, 'a')));
}

}  // namespace
}  // namespace wavelength
