#include "tests/ingest/audio_fixture.h"

namespace wavelength {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using AudioTracksTest = AudioFixture;

TEST_F(AudioTracksTest, OmitsAnUndecodableTrackUnlessItIsTheOnlyOne) {
  RunScript(R"(generate $V $A -t 1 -map 0 -map 1 -map 1 -c:a:0 aac -c:a:1 alac in.mov
      generate $V $A -t 1 -c:a alac only.mov; LC_ALL=C sed -i s/alac/apac/g *.mov)");
  EXPECT_EQ(BuildTitle({"in.mov"}).value()->metadata().audio_languages.size(), 1);
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("audio stream 2")));
  EXPECT_EQ(BuildTitle({"in.mov", "in.mov"}).value()->metadata().audio_languages.size(), 1);
  EXPECT_THAT(BuildTitle({"only.mov"}).error().message, HasSubstr("cannot be decoded"));
}

TEST_F(AudioTracksTest, PairsTheChannelsOfBroadcastMastersAndOmitsSilentPairs) {
  RunScript(
      R"sh(tones='sin(2*PI*400*t)/2|sin(2*PI*800*t)/2|0|0|sin(2*PI*1200*t)/2|sin(2*PI*1600*t)/2|0|0'
      generate $V -f lavfi -i "aevalsrc=$tones:s=48000" -t 1 -c:a pcm_s16le channels.mxf
      for count in 8 16; do
        generate -i channels.mxf -map 0:v -c:v copy -c:a pcm_s24le \
            $(for i in $(seq 0 $((count - 1))); do echo -map 0:a -filter:a:$i "pan=mono|c0=c$((i < 8 ? i : 7))"; done) $count.mxf
      done)sh");
  for (const char* name : {"8.mxf", "16.mxf", "channels.mxf"}) {
    SCOPED_TRACE(name);
    EXPECT_EQ(BuildTitle({name}).value()->metadata().audio_languages.size(), 2);
    EXPECT_THAT(MeasureFrequencies(0), ElementsAre(4, 8));
    EXPECT_THAT(MeasureFrequencies(1), ElementsAre(12, 16));
  }
}

TEST_F(AudioTracksTest, APairThatIsLoudFromItsFirstSampleIsNotSilent) {
  RunScript(
      R"sh(generate $V -f lavfi -i 'aevalsrc=sin(3000*t)|0|cos(3000*t)|0:s=48000' -t 0.2 -c:a pcm_s16le in.mxf)sh");
  EXPECT_EQ(BuildAudioLanguages({"in.mxf"}).size(), 2);
}

TEST_F(AudioTracksTest, KeepsSurroundSoundOrWarns) {
  RunScript("generate $V $A -t 1 -ac 6 -c:a ac3 ac3.mp4; generate $V $A -t 1 -ac 6 aac.mp4");
  BuildTitle({"ac3.mp4", "ac3.mp4"}).value();
  EXPECT_THAT(warnings_, ElementsAre(AllOf(HasSubstr("6 channels"), HasSubstr("stereo"))));
  BuildTitle({"aac.mp4", "aac.mp4"}).value();
  EXPECT_THAT(ProbeValues("a", "stream=channels"), Each("6"));
  EXPECT_THAT(warnings_, testing::IsEmpty());
}

TEST_F(AudioTracksTest, MarksAudioDescriptionAndPutsItAfterTheMainTrack) {
  RunScript(R"(generate $V $A -t 1 -map 0 -map 1 -map 1 -metadata:s:a language=eng \
      -disposition:a:0 visual_impaired -disposition:a:1 0 in.ts
      generate -i in.ts -map 0 -c:a pcm_s16le -disposition:a:1 default in.mkv)");
  for (const char* name : {"in.ts", "in.mkv"}) {
    EXPECT_THAT(BuildTitle({name}).value()->metadata().audio_languages,
                ElementsAre("eng", "eng-x-ad"));
    EXPECT_THAT(ProbeValues("a:0", "stream_disposition=visual_impaired"), Each("0"));
    EXPECT_THAT(ProbeValues("a:1", "stream_disposition=visual_impaired"), Each("1"));
    EXPECT_THAT(ProbeValues("a:1", "stream_tags=language"), Each("eng"));
  }
}

}  // namespace
}  // namespace wavelength
