#include <gtest/gtest-spi.h>

#include "tests/ingest/media_fixture.h"

namespace wavelength {
namespace {

using testing::ElementsAre;

// `append_picture COLOR SIZE OPTIONS` appends one encoded picture to the file "pictures".
constexpr char kPictureFunction[] = R"(append_picture() {
      generate -f lavfi -i color=$1:s=$2 -frames:v 1 $3 -f image2pipe - >> pictures
    }
    )";

class StillPictureTest : public MediaFixture {
 protected:
  // Of the top rendition, without repeats: the color at the center, with 0 or 1 for each of red,
  // green and blue, and the width of the picture between its bars, rounded to a multiple of 8.
  std::vector<std::string> ListPictures() const {
    constexpr size_t kRowSize = size_t{3} * 64;
    std::istringstream output(
        RunScript("generate -i title/rendition-0.ts -fps_mode passthrough -vf "
                  "format=rgb24,crop=64:1 -f rawvideo - | od -An -v -tu1"));
    std::string bits;
    for (int value = 0; output >> value;) bits += value > 128 ? '1' : '0';
    std::vector<std::string> pictures;
    for (size_t offset = 0; offset < bits.size(); offset += kRowSize) {
      const std::string row = bits.substr(offset, kRowSize);
      const size_t width = row.rfind('1') / 3 - row.find('1') / 3 + 1;
      pictures.push_back(fmt::format("{} {}", row.substr(kRowSize / 2, 3), (width + 4) / 8 * 8));
    }
    pictures.erase(std::ranges::unique(pictures).begin(), pictures.end());
    return pictures;
  }
};

TEST_F(StillPictureTest, KeepsSlidesOfDifferentSizesAndPixelFormats) {
  for (const char* codec : {"mjpeg", "png"}) {
    RunScript(fmt::format(R"sh({} codec='-c:v {}'; rm -f pictures
        append_picture white 64x48 "$codec $([[ $codec == *png ]] && echo -pix_fmt pal8)"
        append_picture red 48x96 "$codec"; append_picture blue 128x96 "$codec"
        generate -f image2pipe $codec -framerate 1 -i pictures -c copy in.mov)sh",
                          kPictureFunction, codec));
    EXPECT_NEAR(ToSeconds(BuildTitle({"in.mov"}).value()->duration()), 3, 0.3) << codec;
    EXPECT_THAT(ListPictures(), ElementsAre("111 64", "100 24", "001 64")) << codec;
  }
}

TEST_F(StillPictureTest, KeepsTheShapeOfPicturesWithoutASampleAspectRatio) {
  for (const auto& [first_ratio, first_size] :
       {std::pair(0, "64x48"), {1, "64x48"}, {2, "32x48"}}) {
    RunScript(fmt::format(R"sh(options='-c:v libx264 -bf 0 -f h264'
        generate -f lavfi -i color=white:s={}:d=0.2 -vf setsar={} $options first.h264
        generate -f lavfi -i color=red:s=48x96:d=0.2 -vf setsar=0 $options second.h264
        cat first.h264 second.h264 > in.h264)sh",
                          first_size, first_ratio));
    BuildTitle({"in.h264"}).value();
    EXPECT_EQ(ListPictures().back(), "100 24") << first_ratio;
  }
}

TEST_F(StillPictureTest, KeepsColorsAfterAGrayPicture) {
  RunScript(fmt::format(R"({} append_picture white 64x48 '-c:v png -pix_fmt gray'
      append_picture red 64x48 '-c:v png'
      generate -f image2pipe -c:v png -i pictures -c copy in.mov)",
                        kPictureFunction));
  BuildTitle({"in.mov"}).value();
  EXPECT_THAT(ListPictures(), ElementsAre("111 64", "100 64"));
}

// A known issue: FFmpeg rotates ahead of the filter that would give all pictures one size.
TEST_F(StillPictureTest, KeepsThePictureBeforeASizeChangeOfRotatedVideo) {
  RunScript(fmt::format(R"({} append_picture white 48x64; append_picture red 48x64
      append_picture blue 24x32
      generate -f image2pipe -c:v mjpeg -i pictures -c copy upright.mov
      generate -i upright.mov -c copy -metadata:s:v rotate=90 in.mov)",
                        kPictureFunction));
  BuildTitle({"in.mov"}).value();
  EXPECT_THAT(warnings_, ElementsAre(testing::HasSubstr("before each change")));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(ListPictures(), ElementsAre("111 64", "100 64", "001 64")),
                          "ListPictures");
}

TEST_F(StillPictureTest, ALongFirstOrSecondFrameKeepsItsPictureAndTheDuration) {
  for (const int frame_count : {1, 2}) {
    RunScript(fmt::format(R"sh(generate -f lavfi -i color=red:s=64x48:r=25:d=13 \
        -vf "select='lt(n,{})+gte(t,12)'" -fps_mode vfr -bf 0 in.mp4)sh",
                          frame_count));
    EXPECT_NEAR(ToSeconds(BuildTitle({"in.mp4"}).value()->duration()), 13, 1) << frame_count;
    EXPECT_THAT(ListPictures(), ElementsAre("100 64")) << frame_count;
  }
}

TEST_F(StillPictureTest, ALongLastFrameKeepsItsDuration) {
  // The video has 2 s of frames and states 5 s. The tolerance is two repeated frames.
  for (const auto& [audio, duration_s] :
       {std::pair("", 5), {"-f lavfi -i sine=d=5", 5}, {"-f lavfi -i sine=d=7", 7}}) {
    RunScript(fmt::format(R"sh(generate -f lavfi -i testsrc2=s=64x36:r=10:d=2 {} -bf 0 short.mp4
        generate -i short.mp4 -c copy -bsf:v "setts=duration='if(eq(N,19),3.1/TB,DURATION)'" in.mp4)sh",
                          audio));
    EXPECT_NEAR(ToSeconds(BuildTitle({"in.mp4"}).value()->duration()), duration_s, 0.5) << audio;
  }
  EXPECT_NEAR(ToSeconds(BuildTitle({"in.mp4", "in.mp4"}).value()->duration()), 7, 0.5);
}

}  // namespace
}  // namespace wavelength
