#include "ingest/dual_mono.h"
#include "tests/ingest/audio_fixture.h"

namespace wavelength {
namespace {

using namespace std::string_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using AudioOutputsTest = AudioFixture;

// `make_tones 4 8` prints an input of 1 s with channels of 400 Hz and 800 Hz.
constexpr char kTonesFunction[] = R"sh(set -f; V='-f lavfi -i testsrc2=s=64x36:r=25:d=1'
    make_tones() {
      echo "-f lavfi -i aevalsrc=$(printf 'sin(200*PI*%s*t)/4|' "$@" | sed 's/|$//'):s=48000:d=1"
    }
    )sh";

TEST_F(AudioOutputsTest, EachLanguageOfATrackBecomesATrack) {
  RunScript(kTonesFunction + R"(
      generate $V $(make_tones 4 8) -c:a libtwolame -mode dual_channel -metadata:s:a language=eng,fra dual.ts
      generate $V $(make_tones 4 8) -c:v libx264 -c:a aac -metadata:s:a language=eng,fra tagged.ts
      generate $V $(make_tones 4 8 12 16) -c:a pcm_s16le -metadata:s:a language=eng+fra pairs.mkv)"s);
  const auto expect_tracks = [&](std::initializer_list<std::string_view> names,
                                 std::vector<int> first, std::vector<int> second) {
    SCOPED_TRACE(*names.begin());
    EXPECT_THAT(BuildAudioLanguages(names), ElementsAre("eng", "fra"));
    EXPECT_EQ(MeasureFrequencies(0), first);
    EXPECT_EQ(MeasureFrequencies(1), second);
    EXPECT_THAT(warnings_, IsEmpty());
  };
  expect_tracks({"dual.ts"}, {4, 4}, {8, 8});
  expect_tracks({"tagged.ts", "tagged.ts"}, {4, 4}, {8, 8});
  expect_tracks({"pairs.mkv"}, {4, 8}, {12, 16});
}

TEST_F(AudioOutputsTest, DualMonoIsSplitOnlyWhereItsChannelsAreSeparatePrograms) {
  RunScript(kTonesFunction + R"(
      for mode in stereo dual_channel; do generate $(make_tones 4 8) -c:a libtwolame -mode $mode -f mp2 - >> in.mp2; done
      generate -stream_loop 1 $V -i in.mp2 -t 2 -c:a copy -metadata:s:a language=deu changing.ts
      generate $V $(make_tones 4 4) -c:a libtwolame -mode dual_channel equal.ts)"s);
  EXPECT_THAT(BuildAudioLanguages({"changing.ts"}), ElementsAre("deu", "und"));
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("dual mono")));
  EXPECT_THAT(MeasureFrequencies(0), ElementsAre(4, 8));
  EXPECT_THAT(MeasureFrequencies(0, 1.2), ElementsAre(4, 4));
  EXPECT_THAT(MeasureFrequencies(1, 1.2), ElementsAre(8, 8));
  EXPECT_THAT(BuildAudioLanguages({"equal.ts"}), ElementsAre("und"));
}

TEST(DualMonoTest, ReadsTheModeOfEachCodec) {
  EXPECT_EQ(IsDualMonoFrame("ac3", "\x0B\x77\0\0\x14\x40\x03"s), true);
  EXPECT_EQ(IsDualMonoFrame("ac3", "\x0B\x77\0\0\x14\x40\x43"s), false);
  EXPECT_EQ(IsDualMonoFrame("eac3", "\x0B\x77\x01\x7F\x30\x87\xC0"s), true);
  EXPECT_EQ(IsDualMonoFrame("eac3", "\x0B\x77\x01\x7F\x34\x87\xC0"s), false);
  EXPECT_EQ(IsDualMonoFrame("aac", "\xFF\xF1\x4C\x00\x20\x1F\xFC\x01"s), true);
  EXPECT_EQ(IsDualMonoFrame("aac", "\xFF\xF1\x4C\x00\x20\x1F\xFC\xA0\x99\x00\x00"s), true);
  EXPECT_EQ(IsDualMonoFrame("aac", "\xFF\xF1\x4C\x80\x20\x1F\xFC\x21"s), false);
  EXPECT_EQ(IsDualMonoFrame("aac", "\xFF\xF1\x4C\x40\x20\x1F\xFC\x01"s), false);  // Mono.
  EXPECT_EQ(IsDualMonoFrame("mp2", "junk"), std::nullopt);
}

TEST_F(AudioOutputsTest, DecodesAc3ThatPcmChannelsCarry) {
  RunScript(kTonesFunction + R"(generate $(make_tones 4 8) -c:a ac3 -f spdif bursts
      B='-f s16le -ar 48000 -ac 2 -i bursts'
      generate $V $B -t 1 -c:a pcm_s16le stereo.mxf
      generate $V $B -t 1 -c:a s302m -strict -2 aes3.ts
      generate $V $B -t 1 -map 0 -map 1 -map 1 -filter:a:0 'pan=mono|c0=c0' -filter:a:1 'pan=mono|c0=c1' -c:a pcm_s24le mono.mxf
      generate $V $(make_tones 12 16) $B -t 1 -filter_complex '[1]aformat=s16:48000:stereo[pcm];[2]aformat=s16:48000:stereo[data];[pcm][data]amerge' -c:a pcm_s24le four.mov)"s);
  for (const char* name : {"stereo.mxf", "mono.mxf"}) {
    EXPECT_EQ(BuildAudioLanguages({name}).size(), 1) << name;
    EXPECT_THAT(MeasureFrequencies(0), ElementsAre(4, 8)) << name;
  }
  // FFmpeg's decoder of SMPTE ST 302 drops some packets that have data.
  EXPECT_THAT(BuildTitle({"aes3.ts"}).error().message, HasSubstr("carries AC-3 data"));
  EXPECT_EQ(BuildAudioLanguages({"four.mov"}).size(), 2);
  EXPECT_THAT(MeasureFrequencies(0), ElementsAre(12, 16));
  EXPECT_THAT(MeasureFrequencies(1), ElementsAre(4, 8));
}

TEST_F(AudioOutputsTest, OmitsDolbyEUnlessItIsTheOnlySound) {
  // 24-bit samples, of which 20 bits are used: two preamble words, and the data type 28.
  std::string bursts;
  for (int frame_index = 0; frame_index < 25; ++frame_index)
    bursts += "\x20\x87\x6F\xF0\xE1\x54\x00\x3C\x00"s + std::string(1920 * 6 - 9, '\x55');
  WriteFileAtomically(GetPath("bursts"), bursts, {.sync = false}).value();
  RunScript(kTonesFunction + R"(B='-f s24le -ar 48000 -ac 2 -i bursts'
      generate $V $B $(make_tones 4 8) -map 0 -map 1 -map 2 -c:a pcm_s24le with_tones.mov
      generate $V $B $(make_tones 0 0) -map 0 -map 1 -map 2 -c:a pcm_s24le with_silence.mov
      generate $V -f s24le -ar 48000 -ac 1 -i bursts -t 1 -c:a pcm_s24le one_channel.mov)"s);
  EXPECT_EQ(BuildAudioLanguages({"with_tones.mov"}).size(), 1);
  EXPECT_THAT(MeasureFrequencies(0), ElementsAre(4, 8));
  EXPECT_THAT(warnings_,
              ElementsAre(AllOf(HasSubstr("stream 1 carries Dolby E"), HasSubstr("omitted"))));
  for (const char* name : {"with_silence.mov", "one_channel.mov"})
    EXPECT_THAT(BuildTitle({name}).error().message, HasSubstr("carries Dolby E")) << name;
}

}  // namespace
}  // namespace wavelength
