#include "tests/ingest/media_fixture.h"

namespace wavelength {
namespace {

using namespace std::string_literals;
using testing::Each;
using testing::HasSubstr;

// $MOTION has 20 pictures at 50 Hz, each 10 brighter than the last.
constexpr char kMotionSource[] =
    R"(MOTION='-f lavfi -i color=s=64x48:r=50:d=0.4,geq=lum=20+10*N:cb=128:cr=128'; )";

class PictureGeometryTest : public MediaFixture {
 protected:
  // The luma of the pixel at `position`, such as "0:0", in each frame of the top rendition.
  std::vector<int> ListLumas(std::string_view position) const {
    std::istringstream output(RunScript(fmt::format(
        "generate -i title/rendition-0.ts -fps_mode passthrough -vf extractplanes=y,crop=1:1:{} -f "
        "rawvideo - | od -An -v -tu1",
        position)));
    return {std::istream_iterator<int>(output), {}};
  }

  // Lines of both fields show each motion phase once, in order.
  void ExpectEveryFieldInOrder(std::string_view name) {
    SCOPED_TRACE(name);
    EXPECT_NEAR(ToSeconds(BuildTitle({name}).value()->duration()), 0.4, 0.01);
    EXPECT_LE(std::stoi(ProbeValues("v", "stream=level")[0]), 30);
    for (const char* position : {"32:20", "32:21"}) {
      const std::vector<int> lumas = ListLumas(position);
      ASSERT_EQ(lumas.size(), 20);
      for (int index = 1; index < 19; ++index) EXPECT_NEAR(lumas[index], 20 + 10 * index, 4);
    }
  }

  // The source's visible area is black, and its border white.
  void ExpectVisibleArea(std::string_view name, const char* width, const char* height) {
    SCOPED_TRACE(name);
    BuildTitle({name}).value();
    EXPECT_EQ(ProbeValues("v", "stream=width")[0], width);
    EXPECT_EQ(ProbeValues("v", "stream=height")[0], height);
    EXPECT_THAT(ListLumas("0:0"), Each(testing::Lt(64)));
    EXPECT_THAT(ListLumas("iw-1:ih-1"), Each(testing::Lt(64)));
  }

  // Overwrites the bytes from the first `marker`, less `offset`.
  void PatchFile(std::string_view name, std::string_view marker, size_t offset,
                 std::string_view bytes) const {
    std::string contents = ReadFile(GetPath(name)).value();
    contents.replace(contents.find(marker) - offset, bytes.size(), bytes);
    WriteFileAtomically(GetPath(name), contents, {.sync = false}).value();
  }
};

TEST_F(PictureGeometryTest, EachFieldBecomesAFrame) {
  RunScript(kMotionSource + R"(
      generate $MOTION -vf interlace=lowpass=0 -c:v mpeg2video -q:v 1 -flags +ilme+ildct -top 1 top.ts
      generate $MOTION -vf interlace=bff:lowpass=0 -flags +ildct -top 0 bottom.mp4
      generate $MOTION -vf interlace=bff:lowpass=0 -c:v v210 container.mov
      generate $MOTION -vf interlace=bff:lowpass=0,setfield=tff -flags +ildct -top 1 mislabelled.mp4
      generate $MOTION -vf fps=25,setfield=tff -flags +ildct -top 1 film.mp4)"s);
  for (const char* name : {"top.ts", "bottom.mp4", "container.mov", "mislabelled.mp4"})
    ExpectEveryFieldInOrder(name);
  EXPECT_EQ(BuildTitle({"film.mp4"}).value()->frame_count(), 10);
}

TEST_F(PictureGeometryTest, WeavesHevcPicturesThatAreFields) {
  RunScript(kMotionSource + R"(encode_fields() {
        generate $MOTION -vf interlace=$1:lowpass=0,separatefields,setsar=$2 -c:v libx265 \
            -x265-params interlace=$1:qp=10:ctu=16:pools=none:log-level=error $3
      }
      encode_fields tff 1 top.ts; encode_fields bff 1/2 bottom.mp4
      generate $MOTION -c:v libx265 -x265-params pools=none:log-level=error -output_ts_offset 0.4 frames.ts
      cat top.ts frames.ts > mixed.ts)"s);
  for (const char* name : {"top.ts", "bottom.mp4"}) {
    ExpectEveryFieldInOrder(name);
    EXPECT_THAT(ProbeValues("v", "stream=display_aspect_ratio"), Each("4:3")) << name;
    EXPECT_THAT(ProbeValues("v", "stream=height"), Each("48")) << name;
  }
  EXPECT_THAT(BuildTitle({"mixed.ts"}).error().message, HasSubstr("pictures that are fields"));
}

TEST_F(PictureGeometryTest, DoesNotWeaveHevcFramesThatAreMarkedAsFields) {
  RunScript(kMotionSource + R"(for order in tff bff; do
        generate $MOTION -vf interlace=$order:lowpass=0 -c:v libx265 \
            -x265-params interlace=$order:qp=10:ctu=16:pools=none:log-level=error $order.ts
      done)"s);
  for (const char* name : {"tff.ts", "bff.ts"}) {
    ExpectEveryFieldInOrder(name);
    EXPECT_THAT(ProbeValues("v", "stream=height"), Each("48")) << name;
  }
}

TEST_F(PictureGeometryTest, OmitsTheBlankingLinesOfD10) {
  RunScript(R"(generate -f lavfi -i color=black:s=720x576:r=25:d=0.08,pad=720:608:0:32:white \
      -aspect 16:9 -c:v mpeg2video -pix_fmt yuv422p -g 1 -flags +ildct -top 1 in.mxf
      generate -i in.mxf -c copy in.mov)");
  ExpectVisibleArea("in.mov", "1024", "576");
  ExpectVisibleArea("in.mxf", "1024", "576");
}

TEST_F(PictureGeometryTest, AppliesTheAreaThatTheContainerStates) {
  // The visible area is 48 x 32 at (4, 12).
  RunScript(R"(source='-f lavfi -i color=black:s=48x32:d=0.08,pad=64:48:4:12:white'
      generate $source -c:v mpeg2video -q:v 1 -aspect 16:9 in.mxf
      generate $source -c:v v210 in.mov; generate -i in.mov -c copy -metadata:s:v rotate=90 rotated.mov
      generate $source -write_crc32 0 -color_range tv -colorspace bt709 -color_primaries bt709 -color_trc bt709 in.mkv)");
  for (const auto& [tag, value] :
       {std::pair('\x08', 32), {'\x09', 48}, {'\x0A', 4}, {'\x0B', 12}}) {
    const std::string header{'\x32', tag, 0, 4, 0, 0, 0};
    PatchFile("in.mxf", header, 0, header + static_cast<char>(value));
  }
  ExpectVisibleArea("in.mxf", "56", "32");  // Its aspect ratio is that of the area.

  std::string aperture = "clap";
  for (const int value : {48, 1, 32, 1, -4, 1, 4, 1})
    aperture += std::string(3, value < 0 ? '\xFF' : '\0') + static_cast<char>(value);
  for (const char* name : {"in.mov", "rotated.mov"}) PatchFile(name, "clap", 0, aperture);
  ExpectVisibleArea("in.mov", "48", "32");
  ExpectVisibleArea("rotated.mov", "32", "48");

  // The four crop elements and a void element replace the colors.
  const std::string contents = ReadFile(GetPath("in.mkv")).value();
  const auto void_size = static_cast<char>(contents[contents.find("\x55\xB0") + 2] + 3 - 18);
  PatchFile("in.mkv", "\x55\xB0", 0,
            "\x54\xAA\x81\x04\x54\xBB\x81\x0C\x54\xCC\x81\x04\x54\xDD\x81\x0C\xEC"s + void_size);
  ExpectVisibleArea("in.mkv", "48", "32");
  EXPECT_THAT(BuildTitle({"in.mkv", "in.mkv"}).error().message, HasSubstr("crops the picture"));
}

TEST_F(PictureGeometryTest, AppliesTheAreaThatTheCodecStates) {
  RunScript(R"(source='-f lavfi -i color=black:s=48x32:d=0.08,pad=64:48:4:12:white'
      generate $source -c:v libx264 -bsf:v h264_metadata=crop_left=4:crop_top=12:crop_right=12:crop_bottom=4 in.h264
      generate $source -c:v libx265 -x265-params display-window=2,6,6,2:pools=none:log-level=error hevc.mp4)");
  ExpectVisibleArea("in.h264", "48", "32");
  ExpectVisibleArea("hevc.mp4", "48", "32");
}

}  // namespace
}  // namespace wavelength
