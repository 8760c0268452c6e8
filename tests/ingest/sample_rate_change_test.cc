#include <gtest/gtest-spi.h>

#include "tests/ingest/media_fixture.h"

namespace wavelength {
namespace {

using testing::HasSubstr;

class SampleRateChangeTest : public MediaFixture {
 protected:
  // Concatenates a part of 4 s for each of `rates`. Returns why it is refused, or nothing.
  std::string GetRefusal(std::string_view name, std::string_view rates, std::string_view options) {
    RunScript(fmt::format(R"(offset=5; for rate in {}; do
        generate $V -f lavfi -i sine=r=$rate:d=4 -ac 2 {} -; offset=$((offset + 4)); done > {})",
                          rates, options, name));
    const auto title = BuildTitle({name});
    return title ? "" : title.error().message;
  }
};

TEST_F(SampleRateChangeTest, RefusesDvWhoseSoundWouldHaveAnotherPitch) {
  constexpr std::string_view kOptions = "-s 720x576 -f dv";
  for (const char* rates : {"32000 48000", "48000 44100"})
    EXPECT_THAT(GetRefusal("in.dv", rates, kOptions), HasSubstr("sample rate at 4.")) << rates;
  EXPECT_EQ(GetRefusal("in.dv", "32000 32000", kOptions), "");
}

TEST_F(SampleRateChangeTest, RefusesJoinedLpcmWhoseSoundWouldHaveAnotherPitch) {
  EXPECT_THAT(GetRefusal("in.vob", "48000 96000", "-c:a pcm_dvd -f dvd"),
              HasSubstr("sample rate at 4."));
}

TEST_F(SampleRateChangeTest, AcceptsDvWithIsolatedGaps) {
  RunScript(R"(generate $V $A -s 720x576 -c:v dvvideo -af 'aselect=mod(n\,10)' \
      -c:a pcm_s16le in.mkv)");
  EXPECT_TRUE(BuildTitle({"in.mkv"}));
}

// As from a network camera, after a delay of 0.2 s that drains in 2 s.
TEST_F(SampleRateChangeTest, AcceptsOtherPcmWhoseTimestampsAreArrivalTimes) {
  RunScript(R"(generate $V -f lavfi -i sine=r=8000:d=4 -c:v libx264 -c:a pcm_alaw \
      -af 'asetnsamples=320,asetpts=PTS+between(T\,1\,3.2)*(3.2-T)*727' in.mkv)");
  EXPECT_TRUE(BuildTitle({"in.mkv"}));
}

TEST_F(SampleRateChangeTest, ExpectedFailureAcceptsAacWhoseSampleRateDoubles) {
  const std::string refusal =
      GetRefusal("in.ts", "24000 48000", "-c:a aac -output_ts_offset $offset -f mpegts");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal, ""), "its video lasts");
}

}  // namespace
}  // namespace wavelength
