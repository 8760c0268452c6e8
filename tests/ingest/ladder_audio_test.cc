#include "tests/ingest/audio_fixture.h"

namespace wavelength {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class LadderAudioTest : public AudioFixture {
 protected:
  void SetUp() override {
    RunScript(R"(cmaf='-movflags cmaf+frag_keyframe+delay_moov'
        generate $V -g 25 $cmaf high.mp4; generate $V -g 25 -s 64x36 $cmaf low.mp4
        generate_audio() { generate -f lavfi -i sine=$1:r=48000:d=4 -metadata:s:a language=$2 ${@:3}; }
        generate_audio 400 eng $cmaf eng.mp4; generate_audio 400 eng -b:a 24k $cmaf eng_low.mp4
        generate_audio 800 fra $cmaf fra.mp4; generate_audio 800 fra -t 1 $cmaf short.mp4)");
  }

  double GetAudioOffset() const {
    return std::stod(ProbeValues("a:0", "packet=pts_time")[0]) -
           std::stod(ProbeValues("v", "packet=pts_time")[0]);
  }
};

TEST_F(LadderAudioTest, TakesEachLanguageFromItsTrackFile) {
  EXPECT_THAT(BuildAudioLanguages({"eng_low.mp4", "fra.mp4", "low.mp4", "eng.mp4", "high.mp4"}),
              ElementsAre("fra", "eng"));
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("eng_low.mp4 is omitted")));
  EXPECT_THAT(MeasureFrequencies(0), ElementsAre(8));
  EXPECT_THAT(MeasureFrequencies(1), ElementsAre(4));
  EXPECT_NEAR(GetAudioOffset(), 0, 0.025);  // The tolerance is one AAC frame.
}

TEST_F(LadderAudioTest, RefusesTrackFilesWithoutTheirSound) {
  EXPECT_THAT(BuildTitle({"high.mp4", "low.mp4"}).error().message, HasSubstr("audio track files"));
  EXPECT_THAT(BuildTitle({"high.mp4", "short.mp4"}).error().message, HasSubstr("short.mp4 lasts"));
  EXPECT_THAT(BuildTitle({"eng.mp4", "fra.mp4"}).error().message, HasSubstr("no video"));
  EXPECT_TRUE(BuildTitleFiles(
      {.title_id = "silent", .kind = SourceKind::kLadder, .files = {GetPath("high.mp4")}},
      {.allows_silent = true}, GetPath("title")));
}

TEST_F(LadderAudioTest, KeepsTheOffsetOfTracksOnOneTimeline) {
  RunScript(R"(generate -i high.mp4 -c copy -output_ts_offset 10 video.ts
      generate $A -c:a aac -output_ts_offset 10.5 audio.ts; generate $A -c:a ac3 audio.ac3)");
  BuildTitle({"video.ts", "audio.ts"}).value();
  EXPECT_NEAR(GetAudioOffset(), 0.5, 0.03);
  BuildTitle({"video.ts", "audio.ac3"}).value();  // It has no timestamps.
  EXPECT_NEAR(GetAudioOffset(), 0, 0.03);
  BuildTitle({"video.ts", "video.ts"}).value();
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("no file of the ladder has audio")));
}

}  // namespace
}  // namespace wavelength
