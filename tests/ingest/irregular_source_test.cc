#include "tests/ingest/timing_fixture.h"

namespace wavelength {
namespace {

using testing::DoubleNear;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

class IrregularSourceTest : public SourceTimingTest {
 protected:
  // Defines $FLASH and $TONE: inputs of `duration_s` with a flash and a tone in their second last
  // second.
  void RunWithMarkers(int duration_s, std::string_view script) const {
    RunScript(fmt::format(
        R"(FLASH="-f lavfi -i color=black:s=64x36:r=25:d={0},negate=enable='between(t,{1},{2})'"
        TONE="-f lavfi -i aevalsrc='between(t,{1},{2})*sin(3000*t)':s=48000:d={0}"
        {3})",
        duration_s, duration_s - 2, duration_s - 1, script));
  }

  void ExpectMarkersAt(double time_s, double tolerance_s = 0.1) {
    const double flash_time = DetectEnds("-vf blackdetect=d=0.5", "black").at(0);
    EXPECT_NEAR(flash_time, time_s, tolerance_s);
    EXPECT_NEAR(DetectEnds("-af silencedetect=d=0.5", "silence").at(0), flash_time, 0.05);
  }

  std::string GetBuildError(std::initializer_list<std::string_view> names) {
    const auto title = BuildTitle(names);
    return title ? "" : title.error().message;
  }
};

TEST_F(IrregularSourceTest, KeepsTheSyncAfterALongGapInOneTrack) {
  RunWithMarkers(20, R"(gap="select='not(between(t,1,16))'"
      generate $FLASH $TONE -af a$gap -c:v libx264 -g 25 -c:a aac audio.ts
      generate $FLASH $TONE -vf $gap -fps_mode vfr -c:v libx264 video.ts)");
  for (const auto& names : {std::initializer_list<std::string_view>{"audio.ts"},
                            {"video.ts"},
                            {"audio.ts", "audio.ts"}}) {
    SCOPED_TRACE(*names.begin());
    BuildTitle(names).value();
    EXPECT_NEAR(std::stod(RunScript("ffmpeg -copyts -i title/rendition-0.ts -vf blackdetect=d=0.5 "
                                    "-f null - 2>&1 | grep -oP 'black_end:\\K[0-9.]+' | head -1")) -
                    GetFirstTime("v"),
                18, 0.1);
    EXPECT_NEAR(
        std::stod(RunScript("ffmpeg -copyts -i title/rendition-0.ts -af silencedetect=d=0.5 -f "
                            "null - 2>&1 | grep -oP 'silence_end: \\K[0-9.]+' | head -1")) -
            GetFirstTime("v"),
        18, 0.1);
  }
}

TEST_F(IrregularSourceTest, JoinsAnFlvRecordingWhoseTimestampsRestart) {
  RunScript(fmt::format(R"({} input=part.flv
      append_part 0 4 '-c:v libx264 -g 25 -c:a aac -flvflags no_metadata -f flv'
      cat part.flv <(tail -c +14 part.flv) > in.flv)",
                        kPartFunction));
  const auto title = BuildTitle({"in.flv"}).value();
  EXPECT_EQ(title->frame_count(), 200);
  const std::vector<double> flashes = DetectEnds("-vf blackdetect=d=0.5", "black");
  EXPECT_THAT(DetectEnds("-af aresample=async=1:first_pts=0,silencedetect=d=0.5", "silence"),
              ElementsAre(DoubleNear(flashes.at(0), 0.04), DoubleNear(flashes.at(1), 0.04)));
}

TEST_F(IrregularSourceTest, JoinsRecordingsWithLinearPcm) {
  RunScript(fmt::format(R"({} for count in 1 2; do
        input=in.vob append_part 0 4 '-c:a pcm_dvd -ac 2 -f dvd'
        input=in.m2ts append_part 0 4 '-c:v libx264 -c:a pcm_bluray -ac 2 -f mpegts -mpegts_m2ts_mode 1'
      done)",
                        kPartFunction));
  ExpectTwoPartsInSync({"in.vob"});
  ExpectTwoPartsInSync({"in.m2ts"});
}

TEST_F(IrregularSourceTest, JoinsPartsWhoseTimeBaseTheMuxerChanges) {
  RunScript(fmt::format(R"({} input=parts.ts; format='-c:v libx264 -bf 0 -c:a mp2 -f mpegts'
      append_part 1 4 "$format"; append_part 61 4 "$format"
      generate -dts_delta_threshold 1000 -i parts.ts -c copy in.nut
      generate -dts_delta_threshold 1000 -i parts.ts -c copy -video_track_timescale 600 in.mov
      generate -threads 1 $V $A -threads 1 -c:a pcm_dvd -ac 2 -f dvd part.vob
      cat part.vob part.vob > in.vob)",
                        kPartFunction));
  ExpectTwoPartsInSync({"in.nut"});
  ExpectTwoPartsInSync({"in.mov"});
  EXPECT_EQ(BuildTitle({"in.vob"}).value()->frame_count(), 200);
}

TEST_F(IrregularSourceTest, FindsTracksThatBeginAfterThePartThatFfmpegExamines) {
  RunWithMarkers(15, R"(late="select='gte(t,11)'"
      generate $FLASH $TONE -vf $late -fps_mode vfr -c:v libx264 video.ts
      for name in audio.ts audio.mpg; do generate $FLASH $TONE -af a$late $name; done)");
  for (const char* name : {"video.ts", "audio.ts", "audio.mpg"}) {
    SCOPED_TRACE(name);
    EXPECT_NEAR(ToSeconds(BuildTitle({name}).value()->duration()), 15, 0.1);
    ExpectMarkersAt(13);
  }
}

TEST_F(IrregularSourceTest, HoldsTheFirstPictureOfARecordingThatStartsWithinAGop) {
  RunWithMarkers(9, R"(
      generate $FLASH $TONE -c:v libx264 -g 100 -sc_threshold 0 -muxrate 400k -c:a aac whole.ts
      tail -c +$((188 * 400 + 1)) whole.ts > in.ts)");
  const SourceMedia source = ProbeSource(GetPath("in.ts")).value();
  const double flash_time = ToSeconds(source.video.end) - 2;
  ASSERT_GT(flash_time, 5);
  RunScript(R"(printf '1\n00:00:05,000 --> 00:00:06,000\nText\n' > in.en.srt)");
  BuildTitle({"in.ts"}).value();
  ExpectMarkersAt(flash_time);
  EXPECT_NEAR(GetFirstTime("v"), GetFirstTime("a"), 0.5);
  EXPECT_THAT(ReadFile(GetPath("title/en.vtt")).value(), HasSubstr("00:05.000 -->"));
}

TEST_F(IrregularSourceTest, HoldsPicturesInSyncAtAnyGuessedFrameRate) {
  RunWithMarkers(44, R"(
      generate $FLASH $TONE -vf "fps=24000/1001,select='gte(t,40)'" -fps_mode vfr late.mkv
      generate $V -f lavfi -i sine=d=8 -vf "settb=1/1000,setpts='PTS+random(0)*30'" -fps_mode vfr \
          -enc_time_base:v 1:1000 -c:v libvpx variable.webm)");
  BuildTitle({"late.mkv"}).value();
  ExpectMarkersAt(42);
  const auto title = BuildTitle({"variable.webm"}).value();
  EXPECT_NEAR(ToSeconds(title->duration()), 8, 0.15);
  EXPECT_LT(title->frame_count(), 250);
}

TEST_F(IrregularSourceTest, HoldsBothTheFirstAndTheLastPicture) {
  RunScript("generate -itsoffset 3 $V -f lavfi -i sine=d=10 -fps_mode vfr in.mkv");
  EXPECT_NEAR(ToSeconds(BuildTitle({"in.mkv"}).value()->duration()), 10, 0.1);
}

TEST_F(IrregularSourceTest, PrefersTheFilmToALargerPoster) {
  RunScript(R"(generate $V $A -f lavfi -i color=red:s=320x480:d=0.04 -map 0 -map 1 -map 2 in.mkv
      generate $V -f lavfi -i testsrc2=s=320x180:d=4 -map 0 -map 1 angles.mkv)");
  EXPECT_EQ(BuildTitle({"in.mkv"}).value()->frame_count(), 100);
  EXPECT_THAT(ProbeValues("v", "stream=width"), Each("160"));
  BuildTitle({"angles.mkv"}).value();
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("video stream 0 is omitted")));
}

TEST_F(IrregularSourceTest, RefusesSeveralPrograms) {
  RunScript(
      R"(generate $V $A -t 1 -map 0 -map 1 -map 0 -map 1 -program st=0:st=1 -program st=2:st=3 two.ts
      generate $V $A -t 1 -map 1 -map 0 -map 1 -program st=0 -program st=1:st=2 radio.ts
      generate -i two.ts -map 0:p:1 -c copy one.ts)");
  for (const char* name : {"two.ts", "radio.ts"})
    EXPECT_THAT(GetBuildError({name}), HasSubstr("the programs 1, 2"));
  EXPECT_EQ(GetBuildError({"one.ts"}), "");
}

TEST_F(IrregularSourceTest, AcceptsALongerTimecodeOrChapterTrack) {
  RunScript(R"(generate $V $A -timecode 10:00:00:00 master.mov
      generate -i master.mov -map 0 -c copy -t 1 excerpt.mov
      printf ';FFMETADATA1\n[CHAPTER]\nTIMEBASE=1/1\nSTART=0\nEND=30\ntitle=One\n' > chapters.txt
      generate $V $A -i chapters.txt -map_chapters 2 chapters.mp4)");
  for (const char* name : {"excerpt.mov", "chapters.mp4"}) EXPECT_EQ(GetBuildError({name}), "");
}

TEST_F(IrregularSourceTest, KeepsTheLastOfAnOddNumberOfChannels) {
  RunWithMarkers(4, "generate $FLASH $TONE -c:a pcm_s16le -af 'pan=3c|c2=c0' in.mkv");
  BuildTitle({"in.mkv"}).value();
  ExpectMarkersAt(2);
}

TEST_F(IrregularSourceTest, MixesDownMonoTracksThatAreLabelledAsSurroundChannels) {
  RunWithMarkers(4, R"(generate $FLASH $TONE -c:a pcm_s16le -map 0:v -filter_complex \
      '[1]pan=5.1|FC=c0,channelsplit=channel_layout=5.1' in.mov)");
  EXPECT_EQ(BuildTitle({"in.mov"}).value()->metadata().audio_languages.size(), 1);
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("6 channels")));
  ExpectMarkersAt(2);
  RunWithMarkers(4, R"(generate $FLASH $TONE -c:a pcm_s16le -map 0:v -filter_complex \
      '[1]pan=5.1|FC=c0|FL=0.01*c0,channelsplit=channel_layout=5.1' in.mov)");
  EXPECT_EQ(BuildTitle({"in.mov"}).value()->metadata().audio_languages.size(), 1);
}

TEST_F(IrregularSourceTest, EncodesAacWithAProgramConfigElementAgain) {
  RunScript("generate $V $A -g 25 -af 'pan=5.1(side)|FL=c0|FC=c0' in.mp4");
  BuildTitle({"in.mp4", "in.mp4"}).value();
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("encoded again")));
  EXPECT_EQ(
      RunScript(
          R"(tail -c $(($(stat -c %s title/rendition-0.ts) / 376 * 188)) title/rendition-0.ts |
      ffprobe -v quiet -select_streams a -show_entries frame=channels -of csv=p=0 - | sort -u)"),
      "6\n");
}

TEST_F(IrregularSourceTest, TakesSubtitlesFromEveryFileOfALadder) {
  RunScript(R"(printf '1\n00:00:01,000 --> 00:00:02,000\nHello\n' > cues.srt
      generate $V $A -i cues.srt -g 25 -c:s mov_text -metadata:s:a language=eng -metadata:s:s language=eng high.mp4
      generate $V $A -i cues.srt -map 0 -map 1 -map 2 -map 2 -g 25 -crf 40 -c:s mov_text \
          -metadata:s:a language=deu -metadata:s:s:0 language=eng -metadata:s:s:1 language=deu low.mp4)");
  EXPECT_THAT(BuildTitle({"high.mp4", "low.mp4"}).value()->metadata().subtitle_languages,
              ElementsAre("eng", "deu"));
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("audio stream 1 (deu) of low.mp4 is omitted")));
}

TEST_F(IrregularSourceTest, KeepsOnlyTheVisibleTextOfAss) {
  RunScript(R"(generate_base; printf '1\n00:00:00,000 --> 00:00:00,500\nFirst\n' > first.srt
      generate -i first.srt base.en.ass; rm first.srt
      for text in '{\p1}m 0 0 l 100 0 100 100{\p0}' '{check this}Hello, {note\i1\pos(1,2)}you{\i0}' \
          '20\hkm\N{\t(0,1,\fs20)\blur2}\{a\} 1 < 2' '{\an8\p4}m 0 0 l 1 1{\p0}Sign'; do
        echo "Dialogue: 0,0:00:01.00,0:00:02.00,Default,,0,0,0,,$text" >> base.en.ass
      done
      generate -i base.mp4 -i base.en.ass -c copy -metadata:s:s language=eng base.mkv)");
  BuildTitle({"base.mkv"}).value();
  for (const char* name : {"title/en.vtt", "title/eng.vtt"}) {
    EXPECT_EQ(RunScript(fmt::format("grep -v -e '-->' -e '^$' {}", name)),
              "WEBVTT\nFirst\nHello, <i>you</i>\n20\u00A0km\n{a} 1 &lt; 2\nSign\n");
  }
  EXPECT_THAT(ReadFile(GetPath("title/en.vtt")).value(), HasSubstr("00:01.000 --> 00:02.000"));
}

TEST_F(IrregularSourceTest, RefusesASourceOfWhichMuchCannotBeDecoded) {
  RunScript(
      R"(generate -f lavfi -i testsrc2=s=64x36:d=10 -f lavfi -i sine=d=10 -c:v mjpeg -c:a flac whole.mkv
      damage="noise=amount='between(pts*tb,2,8)'"
      generate -i whole.mkv -c copy -bsf:v $damage video.mkv
      generate -i whole.mkv -c copy -bsf:a $damage audio.mkv)");
  EXPECT_THAT(GetBuildError({"video.mkv"}), HasSubstr("have no picture"));
  EXPECT_THAT(GetBuildError({"audio.mkv"}), HasSubstr("of audio stream 1 can be decoded"));
}

TEST_F(IrregularSourceTest, ComparesTheFramesAndTracksWithTheSource) {
  RunScript("generate_base");
  const SourceMedia source = ProbeSource(GetPath("base.mp4")).value();
  const TranscodedLadder transcoded = EncodeLadder(source, {}, GetPath("all.ts"), {}).value();
  const PackagedLadder ladder = PackageLadder(transcoded.multiplex, GetPath("")).value();
  const auto compare = [&](const std::function<void(PackagedLadder&)>& change) {
    PackagedLadder changed = ladder;
    change(changed);
    const Status status = CompareWithSource(changed, transcoded.expected);
    return status ? "" : status.error().message;
  };
  EXPECT_EQ(compare([](PackagedLadder&) {}), "");
  EXPECT_THAT(compare([](auto& title) { title.video_times.resize(50); }), HasSubstr("50 of 100"));
  EXPECT_THAT(compare([](auto& title) { title.video_times.back() += 9s; }), HasSubstr("lasts"));
  EXPECT_THAT(compare([](auto& title) { title.audio_times[0].front() -= 1s; }),
              HasSubstr("starts"));
  EXPECT_THAT(compare([](auto& title) { title.audio_times[0].back() += 2s; }), HasSubstr("ends"));

  EXPECT_TRUE(CheckSeeking(ladder, GetPath("")));
  RunScript("truncate -s 1880 rendition-1.ts");
  EXPECT_THAT(CheckSeeking(ladder, GetPath("")).error().message, HasSubstr("rendition 1"));
}

}  // namespace
}  // namespace wavelength
