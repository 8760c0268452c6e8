#include "tests/ingest/media_fixture.h"

namespace wavelength {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

class PictureFiltersTest : public MediaFixture {
 protected:
  // Red, green and blue of the first picture, decoded as its tags say.
  std::vector<int> MeasureColor() const {
    std::istringstream output(
        RunScript("generate -i title/rendition-0.ts -frames:v 1 -vf format=rgb24,crop=1:1 -f "
                  "rawvideo - | od -An -tu1"));
    return {std::istream_iterator<int>(output), {}};
  }
};

TEST_F(PictureFiltersTest, RefusesToCopyRotatedVideo) {
  for (const int angle : {90, 180}) {
    RunScript(fmt::format(
        "generate_base; generate -i base.mp4 -c copy -metadata:s:v rotate={} in.mp4", angle));
    EXPECT_THAT(BuildTitle({"in.mp4", "in.mp4"}).error().message, HasSubstr("without --ladder"));
  }
}

TEST_F(PictureFiltersTest, RefusesToCopyAPixelFormatThatPlayersCannotDecode) {
  for (const char* format : {"yuv420p10le", "yuv422p", "yuv444p"}) {
    RunScript(fmt::format("generate $V -t 0.2 -c:v libx264 -pix_fmt {} in.mp4", format));
    EXPECT_THAT(BuildTitle({"in.mp4", "in.mp4"}).error().message,
                testing::AllOf(HasSubstr(format), HasSubstr("without --ladder")));
  }
}

TEST_F(PictureFiltersTest, CopiesTheAspectRatioAndTheColorsOfTheContainer) {
  RunScript(R"(generate_base; generate -i base.mp4 -c copy -aspect 4:3 -color_primaries bt2020 \
      -color_trc arib-std-b67 -colorspace bt2020nc -color_range pc in.mkv)");
  BuildTitle({"in.mkv", "in.mkv"}).value();
  EXPECT_THAT(
      ProbeValues(
          "v",
          "stream=display_aspect_ratio,color_range,color_space,color_transfer,color_primaries"),
      testing::IsSupersetOf({"4:3", "pc", "bt2020nc", "arib-std-b67", "bt2020"}));
}

TEST_F(PictureFiltersTest, AssumesBt2020ForHighDynamicRangeWithoutOtherTags) {
  RunScript(
      R"(source='-f lavfi -i color=0x805030:s=64x36:d=0.2 -pix_fmt yuv420p10le -c:v ffv1 -color_trc smpte2084'
      generate $source untagged.mkv; generate $source -color_primaries bt2020 -colorspace bt2020nc tagged.mkv)");
  BuildTitle({"tagged.mkv"}).value();
  const std::vector<int> expected = MeasureColor();
  ASSERT_EQ(expected.size(), 3);
  BuildTitle({"untagged.mkv"}).value();
  EXPECT_EQ(MeasureColor(), expected);
  EXPECT_THAT(ProbeValues("v", "stream=color_space,color_transfer,color_primaries"), Each("bt709"));
}

TEST_F(PictureFiltersTest, KeepsTheColorsOfRgbAndFullRangeSources) {
  RunScript(R"(source='-f lavfi -i color=0x20c040:s=64x36:d=0.2,format=rgb24'
      generate $source -c:v png rgb.mov; generate $source -c:v mjpeg -q:v 1 jpeg.avi
      generate $source -vf scale=out_range=pc -pix_fmt yuv422p10le -color_range pc -c:v ffv1 full.mkv)");
  const auto is_near = [](int value) {
    return testing::AllOf(testing::Ge(value - 4), testing::Le(value + 4));
  };
  for (const char* name : {"rgb.mov", "jpeg.avi", "full.mkv"}) {
    BuildTitle({name}).value();
    EXPECT_THAT(MeasureColor(), ElementsAre(is_near(0x20), is_near(0xc0), is_near(0x40))) << name;
  }
}

TEST_F(PictureFiltersTest, RefusesDolbyVisionWithoutACompatibleBaseLayer) {
  RunScript("generate $V -t 0.2 -b:v 100k in.mp4");
  const std::string contents = ReadFile(GetPath("in.mp4")).value();
  // Turns the bit rate box into a Dolby Vision configuration box.
  const auto set_profile = [&](int profile, int compatibility_id) {
    const std::string box{'d',
                          'v',
                          'c',
                          'C',
                          1,
                          0,
                          static_cast<char>(profile << 1),
                          5,
                          static_cast<char>(compatibility_id << 4)};
    WriteFileAtomically(GetPath("in.mp4"),
                        std::string(contents).replace(contents.rfind("btrt"), box.size(), box))
        .value();
  };
  set_profile(5, 0);
  EXPECT_THAT(BuildTitle({"in.mp4"}).error().message, HasSubstr("Dolby Vision profile 5"));
  set_profile(8, 1);
  EXPECT_TRUE(BuildTitle({"in.mp4"}));
}

}  // namespace
}  // namespace wavelength
