#include "tests/ingest/media_fixture.h"

namespace wavelength {
namespace {

class StillPassageTest : public MediaFixture {
 protected:
  // Writes in.mkv of 20 s at 25 frames a second, with the frames for which `selection` is true.
  void GenerateSource(std::string_view selection, std::string_view options) const {
    RunScript(fmt::format(
        R"(generate -f lavfi -i testsrc2=s=64x36:r=25:d=20 -f lavfi -i sine=r=8000:d=20 \
        -vf "select='{}'" -fps_mode vfr {} in.mkv)",
        selection, options));
  }

  // A seek starts at the last keyframe whose decode time is not after its position.
  void ExpectSeeksToLandInTime(const Title& title, double max_keyframe_interval_s) const {
    EXPECT_NEAR(ToSeconds(title.duration()), 20, 0.3);
    const std::vector<ParsedFrame> frames = ParseFrames(ReadRendition(0));
    const std::vector<std::string> times = ProbeValues("v", "packet=pts_time");
    ASSERT_EQ(times.size(), frames.size());
    for (int position_s = 0; position_s < 20; ++position_s) {
      size_t index = frames.size() - 1;
      while (!frames[index].is_keyframe || frames[index].decode_time > position_s * 1s) --index;
      const double picture_time_s = std::stod(times[index]) - std::stod(times[0]);
      EXPECT_NEAR(picture_time_s, ToSeconds(frames[index].decode_time), 0.2) << position_s;
      EXPECT_GE(picture_time_s, position_s - max_keyframe_interval_s) << position_s;
    }
    EXPECT_EQ(
        RunScript(
            "ffmpeg -v warning -i title/rendition-0.ts -enc_time_base:v 1:90000 -f null - 2>&1"),
        "");
  }
};

TEST_F(StillPassageTest, ASeekToEachSecondOfAnEncodeLandsOnItsPicture) {
  for (const char* selection :
       {"not(between(t,5,11))", "lt(t,4)+not(mod(n,100))", "lt(t,4)+gte(t,14)+not(mod(n,24))"}) {
    SCOPED_TRACE(selection);
    GenerateSource(selection, "-bf 0");
    ExpectSeeksToLandInTime(*BuildTitle({"in.mkv"}).value(), 3);
    EXPECT_THAT(warnings_, testing::IsEmpty());
    EXPECT_LE(std::stoi(ProbeValues("v", "stream=level")[0]), 30);
  }
}

TEST_F(StillPassageTest, ASeekToEachSecondOfALadderLandsOnItsPicture) {
  for (const char* selection :
       {"not(between(t,5,11))", "lt(t,4)+not(mod(n,100))", "not(n)+gte(t,6)"}) {
    SCOPED_TRACE(selection);
    GenerateSource(selection, "-bf 3 -force_key_frames 'expr:not(n)+gte(t,prev_forced_t+2)'");
    ExpectSeeksToLandInTime(*BuildTitle({"in.mkv", "in.mkv"}).value(), 8);
  }
}

}  // namespace
}  // namespace wavelength
