#include "ingest/ffmpeg_process.h"
#include "tests/ingest/media_fixture.h"

namespace wavelength {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using TitleBuilderTest = MediaFixture;

TEST_F(TitleBuilderTest, KeepsAudioOffsetOfEditList) {
  RunScript(
      "generate_base; "
      "generate -i base.mp4 -itsoffset 0.7 -i base.mp4 -map 0:v -map 1:a -c copy in.mp4");
  BuildTitle({"in.mp4"}).value();
  EXPECT_NEAR(std::stod(ProbeValues("a", "packet=pts_time")[0]) -
                  std::stod(ProbeValues("v", "packet=pts_time")[0]),
              0.7, 0.05);
}

TEST_F(TitleBuilderTest, OmitsPreroll) {
  RunScript("generate_base; generate -ss 0.5 -i base.mp4 -c copy in.mp4");
  EXPECT_EQ(BuildTitle({"in.mp4"}).value()->frame_count(), 87);
}

TEST_F(TitleBuilderTest, KeepsVariableFrameRate) {
  RunScript(R"(generate -f lavfi -i testsrc2=s=160x90:r=120:d=4 \
      -vf "select='lt(n,12)+not(mod(n,12))'" -fps_mode vfr in.mp4)");
  EXPECT_EQ(BuildTitle({"in.mp4"}).value()->frame_count(), 51);
  const std::vector<ParsedFrame> frames = ParseFrames(ReadRendition(0));
  EXPECT_EQ(frames[9].decode_time - frames[6].decode_time, 25ms);
  EXPECT_EQ(frames[40].decode_time - frames[39].decode_time, 100ms);
  EXPECT_LE(std::stoi(ProbeValues("v", "stream=level")[0]), 30);
}

TEST_F(TitleBuilderTest, FailsIfTheSourceEndsEarlyDuringTheEncode) {
  RunScript("generate $V $A -movflags faststart in.mp4");
  const SourceMedia source = ProbeSource(GetPath("in.mp4")).value();
  resize_file(source.path, file_size(source.path) / 2);
  EXPECT_THAT(EncodeLadder(source, {}, GetPath("out.ts"), {}).error().message,
              HasSubstr("reading failed after"));
}

TEST_F(TitleBuilderTest, FailsIfTheLastWriteFails) {
  RunScript("generate_base");
  const Result<std::string> result =
      FfmpegCommand("ffmpeg")
          .AddInput(GetPath("base.mp4"))
          .AddArguments({"-c", "copy", "-f", "mpegts", "-flush_packets", "0"})
          .AddOutput("/dev/full")
          .Run();
  EXPECT_THAT(result.error().message, HasSubstr("No space left"));
}

TEST_F(TitleBuilderTest, RefusesTruncatedFiles) {
  RunScript(R"(generate $V $A -movflags faststart in.mp4 in.mkv in.avi in.mxf in.ts in.mov in.flv
      for file in in.*; do truncate -s $(($(stat -c %s $file) / 2 + 1)) $file; done)");
  for (const char* name : {"in.mp4", "in.mkv", "in.avi", "in.mxf", "in.ts", "in.mov", "in.flv"}) {
    EXPECT_THAT(BuildTitle({name}).error().message, HasSubstr("truncated")) << name;
  }
}

TEST_F(TitleBuilderTest, RefusesFileWithoutVideo) {
  RunScript("generate $A in.mp4");
  EXPECT_THAT(BuildTitle({"in.mp4"}).error().message, HasSubstr("no video"));
}

TEST_F(TitleBuilderTest, DeinterlacesAndSquaresPixels) {
  RunScript(
      "generate -f lavfi -i testsrc2=s=128x90:r=50:d=2 -vf interlace -aspect 16:9 "
      "-c:v mpeg2video -flags +ilme+ildct in.mpg");
  EXPECT_EQ(BuildTitle({"in.mpg"}).value()->frame_count(), 100);
  EXPECT_THAT(ProbeValues("v", "frame=interlaced_frame"), Each("0"));
  EXPECT_THAT(ProbeValues("v", "stream=width"), Each("160"));
}

TEST_F(TitleBuilderTest, PadsPicturesAfterAnAspectRatioChange) {
  RunScript(R"(append_segment() {
        generate -f lavfi -i color=white:s=$1:d=0.4 -aspect $2 -output_ts_offset $3 \
            -f mpegts - >> in.ts
      }
      append_segment 128x90 16:9 1; append_segment 128x90 4:3 1.4
      append_segment 64x48 16:9 1.8; append_segment 64x48 2.21 2.2)");
  BuildTitle({"in.ts"}).value();
  EXPECT_THAT(ProbeValues("v", "frame=width"), Each("160"));
  EXPECT_THAT(ProbeValues("v", "frame=sample_aspect_ratio"), Each("1:1"));
  EXPECT_EQ(RunScript("ffmpeg -i title/" + GetRenditionFileName(0) +
                      " -vf bbox=100 -f null - 2>&1 | grep -o 'crop=[0-9:]*' | uniq"),
            "crop=160:90:0:0\ncrop=120:90:20:0\ncrop=160:90:0:0\ncrop=160:72:0:8\n");
}

TEST_F(TitleBuilderTest, TakesTheOutputSizeFromTheRotatedPicture) {
  RunScript("generate_base; generate -i base.mp4 -t 0.4 -c copy -metadata:s:v rotate=90 in.mp4");
  BuildTitle({"in.mp4"}).value();
  EXPECT_THAT(ProbeValues("v", "stream=height"), Each("160"));
}

TEST_F(TitleBuilderTest, ConvertsHighDynamicRangeAndOddDimensions) {
  RunScript(
      "generate $V -t 0.4 -vf scale=161:91 -pix_fmt yuv444p10le -c:v ffv1 -color_trc smpte2084 "
      "-color_primaries bt2020 -colorspace bt2020nc in.mkv");
  BuildTitle({"in.mkv"}).value();
  EXPECT_THAT(ProbeValues("v", "stream=pix_fmt,color_transfer"),
              testing::IsSupersetOf({"yuv420p", "bt709"}));
}

TEST_F(TitleBuilderTest, HoldsLastPictureUntilAudioEnds) {
  RunScript("generate -t 1 $V $A in.mp4");
  EXPECT_NEAR(ToSeconds(BuildTitle({"in.mp4"}).value()->duration()), 4, 0.1);
}

TEST_F(TitleBuilderTest, PadsAudioUntilVideoEnds) {
  RunScript("generate $V -t 1 $A in.mp4");
  BuildTitle({"in.mp4"}).value();
  const std::vector<std::string> times = ProbeValues("a", "packet=pts_time");
  EXPECT_NEAR(std::stod(times.back()) - std::stod(times.front()), 4, 0.1);
}

TEST_F(TitleBuilderTest, PutsDefaultAudioTrackFirst) {
  RunScript(
      "generate $V $A -map 0:v -map 1:a -map 1:a -metadata:s:a:0 language=eng "
      "-metadata:s:a:1 language=deu -disposition:a:0 0 -disposition:a:1 default in.mkv");
  EXPECT_THAT(BuildTitle({"in.mkv"}).value()->metadata().audio_languages,
              ElementsAre("deu", "eng"));
  EXPECT_EQ(ProbeValues("a:0", "stream_tags=language")[0], "deu");
}

TEST_F(TitleBuilderTest, ConvertsSubtitlesOfFileWithSpecialCharactersInName) {
  RunScript(
      R"(printf '\xEF\xBB\xBF1\r\n00:00:01,000 --> 00:00:02,000\r\nGrüße\r\n' > './-a:%d b.de.SRT'
      generate $V -i ./*.SRT -metadata:s:s:0 language=eng in.mkv; mv in.mkv './-a:%d b.mkv')");
  EXPECT_THAT(BuildTitle({"-a:%d b.mkv"}).value()->metadata().subtitle_languages,
              ElementsAre("de", "eng"));
  for (const char* name : {"title/de.vtt", "title/eng.vtt"}) {
    EXPECT_EQ(ReadFile(GetPath(name)).value(), "WEBVTT\n\n00:01.000 --> 00:02.000\nGrüße\n");
  }
}

TEST_F(TitleBuilderTest, RefusesSubtitlesThatAreNotUtf8) {
  RunScript(R"(generate_base; printf '1\n00:00:01,000 --> 00:00:02,000\nGr\xFC\n' > base.srt)");
  EXPECT_THAT(BuildTitle({"base.mp4"}).error().message, HasSubstr("UTF-8"));
}

TEST_F(TitleBuilderTest, GivesTopRenditionTheFramesOfTrace) {
  RunScript("generate_base; ffprobe -v error -show_packets -of compact base.mp4 > trace.txt");
  const std::shared_ptr<const Title> title = BuildTitle({"trace.txt"}).value();
  EXPECT_EQ(BuildSyntheticFrameIndex(title->recipe(), 0), LoadTrace(GetPath("trace.txt")).value());
}

}  // namespace
}  // namespace wavelength
