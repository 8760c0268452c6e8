#include "tests/ingest/timing_fixture.h"

namespace wavelength {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(SourceTimingTest, JoinsTransportStreamsAtADiscontinuity) {
  // The offset and the audio's duration of each part.
  for (const char* parts : {"0 4 600 3.5", "600 3.5 0 4", "0 4 0 4", "0 3.5 9 4"}) {
    SCOPED_TRACE(parts);
    RunScript(fmt::format(
        R"({} input=in.ts; rm -f in.ts; set -- {}; format='-c:v libx264 -g 25 -c:a aac -f mpegts'
        append_part $1 $2 "$format"; append_part $3 $4 "$format")",
        kPartFunction, parts));
    ExpectTwoPartsInSync({"in.ts"});
  }
  ExpectTwoPartsInSync({"in.ts", "in.ts"});
}

TEST_F(SourceTimingTest, JoinsProgramStreamsAtADiscontinuity) {
  RunScript(fmt::format("{} input=in.mpg; append_part 100 3.5 '-f vob'; append_part 1 4 '-f vob'",
                        kPartFunction));
  ExpectTwoPartsInSync({"in.mpg"});
}

TEST_F(SourceTimingTest, RefusesVideoThatContinuesInAnotherStream) {
  for (const int offset_s : {0, 4, 600}) {
    RunScript(fmt::format(R"({} input=in.ts; rm -f in.ts; append_part 0 4 '-f mpegts'
        append_part {} 4 '-mpegts_start_pid 512 -f mpegts')",
                          kPartFunction, offset_s));
    const auto title = BuildTitle({"in.ts"});
    ASSERT_FALSE(title) << offset_s;
    EXPECT_THAT(title.error().message, HasSubstr("video streams 0 and 2 follow one another"));
  }
  RunScript("generate $V $A -map 0 -map 0 -map 1 simultaneous.ts");
  EXPECT_EQ(BuildTitle({"simultaneous.ts"}).value()->frame_count(), 100);
}

// The parameter is the offset of the second part, and its options.
class AudioChangeTest : public SourceTimingTest, public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(
    Parts, AudioChangeTest,
    testing::Values("4 -c:a ac3", "600 -c:a mp2 -ar 44100", "0 -c:a eac3 -ac 6", "0 -c:a aac -ac 6",
                    "4 -c:a aac -mpegts_flags latm", "4 -c:a aac -streamid 1:400",
                    "0 -c:a ac3 -mpegts_pmt_start_pid 4000 -mpegts_service_id 7"));

TEST_P(AudioChangeTest, KeepsTheAudioOfBothPartsInOneTrack) {
  RunScript(fmt::format(R"({} input=in.ts; set -- {}; format='-c:v libx264 -g 25 -f mpegts'
      append_part 0 4 "$format -c:a aac"; append_part $1 3.5 "$format ${{*:2}}")",
                        kPartFunction, GetParam()));
  ExpectTwoPartsInSync({"in.ts"});
  EXPECT_EQ(ProbeValues("a", "stream=index").size(), 2);  // In its program, and by itself.
}

TEST_F(SourceTimingTest, PadsLateAudioOnceAlthoughItsChannelsChange) {
  RunScript(
      R"(for channels in 2 6; do generate -f lavfi -i sine=r=48000:d=2 -ac $channels -f ac3 -; done > a.ac3
      generate -f lavfi -i testsrc2=s=64x36:d=8 -itsoffset 3 -i a.ac3 -c:a copy in.mkv)");
  BuildTitle({"in.mkv"}).value();
  EXPECT_NEAR(GetLastTime("a"), GetLastTime("v"), 0.2);
  EXPECT_THAT(DetectEnds("-af silencedetect=d=0.5", "silence"),
              ElementsAre(DoubleNear(3, 0.06), DoubleNear(8, 0.1)));
}

TEST_F(SourceTimingTest, JoinsAnAudioChangeInPacketsWithTimeCodes) {
  RunScript(fmt::format(R"({} input=in.m2ts; format='-c:v libx264 -f mpegts -mpegts_m2ts_mode 1'
      append_part 0 4 "$format -c:a ac3"; append_part 0 4 "$format -c:a pcm_bluray")",
                        kPartFunction));
  ExpectTwoPartsInSync({"in.m2ts"});
}

TEST_F(SourceTimingTest, RefusesAProgramStreamWhoseAudioContinuesInAnotherStream) {
  RunScript(
      fmt::format("{} input=in.mpg; append_part 0 4 '-f vob'; append_part 0 4 '-c:a ac3 -f vob'",
                  kPartFunction));
  const auto title = BuildTitle({"in.mpg"});
  ASSERT_FALSE(title);
  EXPECT_THAT(title.error().message, HasSubstr("(ac3) follow one another"));
}

TEST_F(SourceTimingTest, RefusesAChangeOfTheVideoCodec) {
  RunScript(fmt::format(R"({} input=in.ts; append_part 0 4 '-c:v libx264 -f mpegts'
      append_part 4 4 '-c:v mpeg2video -f mpegts')",
                        kPartFunction));
  const auto title = BuildTitle({"in.ts"});
  ASSERT_FALSE(title);
  EXPECT_THAT(title.error().message, HasSubstr("changes to mpeg2video"));
}

TEST_F(SourceTimingTest, ClosesAGapInAllTracksAndMovesTheSubtitles) {
  RunScript(fmt::format(R"({} input=parts.ts; format='-c:v libx264 -g 25 -c:a aac -f mpegts'
      append_part 1 4 "$format"; append_part 601 3.5 "$format"
      printf '1\n00:10:02,000 --> 00:10:03,000\nFlash\n' > in.en.srt
      for name in in.mkv in.mp4 in.flv; do
        generate -dts_delta_threshold 1000 -i parts.ts -c copy $name
      done
      generate -i in.mkv -c:v libvpx -c:a libopus -fps_mode passthrough in.webm)",
                        kPartFunction));
  for (const char* name : {"in.mkv", "in.mp4", "in.flv", "in.webm"}) {
    SCOPED_TRACE(name);
    ExpectTwoPartsInSync({name});
    EXPECT_THAT(ReadFile(GetPath("title/en.vtt")).value(),
                testing::ContainsRegex("00:0(5.9|6.0).. -->"));
  }
  ExpectTwoPartsInSync({"in.mkv", "in.mkv"});
}

TEST_F(SourceTimingTest, KeepsStillPicturesAfterTheAudioHasEnded) {
  RunScript("generate -f lavfi -i testsrc2=s=64x36:r=1/5:d=20 $A in.mkv");
  EXPECT_THAT(ProbeSource(GetPath("in.mkv"))->gaps, testing::IsEmpty());
}

TEST_F(SourceTimingTest, PadsEveryAudioTrackToTheEndOfAHeldPicture) {
  RunScript("generate $V $A -f lavfi -i sine=r=48000:d=7 -map 0 -map 1 -map 2 in.mp4");
  BuildTitle({"in.mp4"}).value();
  EXPECT_NEAR(GetLastTime("v") - GetFirstTime("v"), 7, 0.2);
  EXPECT_NEAR(GetLastTime("a:0"), GetLastTime("v"), 0.2);
}

TEST_F(SourceTimingTest, HoldsTheFirstPictureOfVideoThatStartsLate) {
  RunScript(R"(
      generate -f lavfi -i "color=black:s=64x36:r=25:d=4,negate=enable='between(t,2,3)'" video.mp4
      generate -f lavfi -i "aevalsrc='between(t,7,8)*sin(3000*t)':s=48000:d=9" audio.mp4
      for name in in.mp4 in.mkv in.ts; do
        generate -itsoffset 5 -i video.mp4 -i audio.mp4 -c copy $name
      done
      printf '1\n00:00:07,000 --> 00:00:08,000\nFlash\n' > in.en.srt)");
  for (const char* name : {"in.mp4", "in.mkv", "in.ts"}) {
    SCOPED_TRACE(name);
    EXPECT_NEAR(ToSeconds(BuildTitle({name}).value()->duration()), 9, 0.1);
    EXPECT_NEAR(GetFirstTime("a"), GetFirstTime("v"), 0.05);
    const double flash_time = DetectEnds("-vf blackdetect=d=0.5", "black").at(0);
    EXPECT_NEAR(flash_time, 7, 0.1);
    EXPECT_NEAR(DetectEnds("-af silencedetect", "silence").at(0), flash_time, 0.04);
    EXPECT_THAT(ReadFile(GetPath("title/en.vtt")).value(), HasSubstr("00:07.000 -->"));
  }
  BuildTitle({"in.mkv", "in.mkv"}).value();
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("without --ladder")));
}

TEST_F(SourceTimingTest, NamesPaddingAsTheCauseOfADownmixOfAac) {
  RunScript("generate $V -f lavfi -i sine=r=48000:d=3 -ac 6 in.mp4");
  BuildTitle({"in.mp4", "in.mp4"}).value();
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("starts and ends with the video")));
}

TEST_F(SourceTimingTest, KeepsAGapInOneTrack) {
  RunScript(
      R"(generate $V $A -vf "select='not(between(t,0.5,3.5))'" -fps_mode vfr -c:v libx264 -bf 0 in.ts)");
  EXPECT_EQ(ProbeSource(GetPath("in.ts"))->timeline.discontinuity_count(), 0);
}

TEST_F(SourceTimingTest, PadsAudioThatStartsLate) {
  RunScript(
      R"(generate -f lavfi -i testsrc2=s=64x36:d=8 -itsoffset 5 -f lavfi -i sine=r=44100:d=1 in.mp4
      generate -i in.mp4 -c copy in.mkv)");
  for (const auto& names :
       {std::initializer_list<std::string_view>{"in.mp4"}, {"in.mkv", "in.mkv"}}) {
    BuildTitle(names).value();
    EXPECT_NEAR(GetFirstTime("a"), GetFirstTime("v"), 0.05);
    EXPECT_NEAR(GetLastTime("a"), GetLastTime("v"), 0.2);
    EXPECT_NEAR(DetectEnds("-af silencedetect", "silence").at(0), 5, 0.06);
  }
}

}  // namespace
}  // namespace wavelength
