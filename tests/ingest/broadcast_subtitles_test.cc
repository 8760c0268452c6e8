#include "ingest/captions.h"
#include "ingest/ebu_stl.h"
#include "ingest/subtitle_origin.h"
#include "ingest/ttml.h"
#include "tests/ingest/media_fixture.h"

namespace wavelength {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::HasSubstr;

// The cues of each track, without WebVTT's header; or the error.
std::string FormatTracks(const Result<std::vector<SubtitleTrack>>& tracks) {
  if (!tracks) return tracks.error().message;
  std::string text;
  for (const SubtitleTrack& track : *tracks)
    text += fmt::format("[{}]{}", track.language, FormatWebVtt(track.cues, 0s).substr(7));
  return text;
}

std::string ConvertScc(const std::string& lines) {
  return FormatTracks(ParseScc("Scenarist_SCC V1.0\r\n\r\n" + lines));
}

std::string ConvertTtml(std::string_view attributes, std::string_view content) {
  return FormatTracks(ParseTtml(fmt::format(
      R"(<tt xmlns="http://www.w3.org/ns/ttml" xmlns:ttp="urn:p" xmlns:tts="urn:s" {}>{}</tt>)",
      attributes, content)));
}

// A file at 25 frames a second in German, whose program starts at 10:00:00:00.
std::string MakeStl(std::initializer_list<std::string> blocks) {
  std::string contents = "850STL25.0110008";
  contents.resize(256, ' ');
  contents += "10000000";
  contents.resize(1024, ' ');
  for (const std::string& block : blocks)
    contents += block + std::string(128 - block.size(), '\x8F');
  return contents;
}

// It lasts from 10:00:01:05 to 10:00:02:00.
std::string MakeStlBlock(const std::string& text, char extension = '\xFF', char is_comment = 0) {
  return std::string{0, 1, 0, extension, 0, 10, 0, 1, 5, 10, 0, 2, 0, 20, 2, is_comment} + text;
}

TEST(CaptionsTest, APopOnCaptionAppearsAtItsEndOfCaptionCode) {
  EXPECT_EQ(ConvertScc("00:00:01:00\t9420 9420 9452 9452 91ae 91ae 61bc 62dc 9470 9470 9137 9137 "
                       "c180 92a2 92a2 942f 942f\n\n00:00:03:00\t942c 942c\n"),
            "[]\n00:01.501 --> 00:03.003\n<i>a&lt;bé</i>\n♪Ó\n");
}

TEST(CaptionsTest, RollUpCaptionsScrollAndChannelsStaySeparate) {
  EXPECT_EQ(
      ConvertScc("00:00:00;00 9425 94ad c1c1 1c20 1c70 5858 1c2f\n00:00:02;00 9425 94ad c2c2\n"
                 "00:00:04;00 94ad 4343\n00:00:06;00 942c 1c2c"),
      "[]\n00:00.066 --> 00:02.035\nAA\n\n00:02.035 --> 00:04.004\nAA\nBB\n\n"
      "00:04.004 --> 00:06.006\nBB\nCC\n[]\n00:00.200 --> 00:06.039\nXX\n");
}

TEST(CaptionsTest, OnlyDropFrameTimecodesFollowTheClock) {
  EXPECT_THAT(ConvertScc("01:00:00:00 9429 c1c1\n01:00:01:00 942c"), HasSubstr("01:00:03.633 -->"));
  EXPECT_THAT(ConvertScc("01:00:00;00 9429 c1c1\n01:00:01;00 942c"), HasSubstr("01:00:00.029 -->"));
  EXPECT_THAT(ConvertScc("00:00:01:00 9420 94"), HasSubstr("line 3: \"94\""));
  EXPECT_THAT(ConvertScc("1 s 9420"), HasSubstr("line 3: \"1\" is not a timecode"));
}

TEST(TtmlTest, KeepsTextLinesAndStyles) {
  EXPECT_EQ(
      ConvertTtml(R"(xml:lang="de")", R"(<head><styling><style xml:id="a" tts:fontStyle="italic"/>
      <style xml:id="b" style="a"/></styling></head><body><div><p begin="1s" end="00:00:02.5">
        1 &lt; 2<metadata>no</metadata> <span style="b">--&gt; so<br/><br/>ä</span>
      </p></div><div xml:lang="fr"><p begin="0s" dur="500ms" xml:space="preserve">a
      b</p></div></body>)"),
      "[de]\n00:01.000 --> 00:02.500\n1 &lt; 2 <i>--&gt; so</i>\n<i>ä</i>\n"
      "[fr]\n00:00.000 --> 00:00.500\na\nb\n");
}

TEST(TtmlTest, ResolvesEachKindOfTime) {
  EXPECT_EQ(ConvertTtml(R"(ttp:frameRate="25" ttp:tickRate="10000000")",
                        R"(<body><div begin="1m" timeContainer="seq"><p dur="00:00:01:05">a</p>
      <p begin="5f" dur="20000000t">b <span begin="1s">c</span></p></div></body>)"),
            "[]\n01:00.000 --> 01:01.200\na\n\n01:01.400 --> 01:02.400\nb\n\n01:02.400 --> "
            "01:03.400\nb c\n");
  EXPECT_THAT(
      ConvertTtml(R"(ttp:timeBase="smpte" ttp:frameRate="24" ttp:frameRateMultiplier="1000 1001")",
                  R"(<body><p begin="01:00:00:00" end="01:00:01:00">a</p></body>)"),
      HasSubstr("01:00:03.600 --> 01:00:04.601"));
  EXPECT_THAT(ConvertTtml("", "<body>\n<p begin='soon'>a</p></body>"),
              HasSubstr("line 2: begin=\"soon\""));
  EXPECT_THAT(ConvertTtml("", "<body>\n<p>R&D</p></body>"), HasSubstr("line 2 is not valid XML"));
}

TEST(EbuStlTest, JoinsBlocksAndSkipsCommentsAndUserData) {
  const std::string contents = MakeStl({MakeStlBlock("\x0D\x0B\x0BGr\xC8u\xFB"
                                                     "e\x0A\x0A\x8A\x8A\x80<a",
                                                     0),
                                        MakeStlBlock("data", '\xFE'), MakeStlBlock("b\x81 c"),
                                        MakeStlBlock("comment", '\xFF', 1)});
  const SubtitleTrack track = ParseEbuStl(contents).value();
  EXPECT_EQ(FormatTracks(std::vector{track}),
            "[de]\n10:00:01.200 --> 10:00:02.000\nGrüße\n<i>&lt;ab</i> c\n");
  EXPECT_EQ(track.program_start, 10h);
  EXPECT_THAT(ParseEbuStl(contents.substr(0, 1100)).error().message, HasSubstr("truncated"));
}

TEST(SubtitleOriginTest, SelectsTheOriginWithWhichTheCuesFit) {
  // A cue every 10 minutes, for a video of 2 hours.
  const auto find_origin = [](Duration first_start, const char* timecode,
                              bool has_timecodes = false) {
    SubtitleTrack track;
    if (has_timecodes) track.timecode_rate = TimecodeRate{25};
    for (Duration time = first_start; time < first_start + 115min; time += 10min)
      track.cues.push_back({time, time + 1s});
    const auto origin = FindSubtitleOrigin(track, {.timecode = timecode, .frame_rate = 25}, 2h);
    return origin ? fmt::format("{} {}", ToSeconds(origin->time), origin->warning)
                  : origin.error().message;
  };
  EXPECT_EQ(find_origin(1min, "10:00:00:00"), "0 ");
  EXPECT_EQ(find_origin(1min, "01:00:00:00", true), "0 ");
  EXPECT_EQ(find_origin(601min, "09:59:30:05"), "35970.2 ");
  EXPECT_EQ(find_origin(61min, "01:00:00:00"), "3600 ");
  EXPECT_EQ(find_origin(1min, "00:00:10:00", true), "10 ");
  EXPECT_THAT(find_origin(1min, "00:00:10:00"), HasSubstr("0 its times count from 0, but"));
  EXPECT_THAT(find_origin(30min, ""), HasSubstr("0 2 of its 12 cues lie outside"));
  EXPECT_THAT(find_origin(61min, ""), HasSubstr("has no timecode"));
  EXPECT_THAT(find_origin(601min, "01:00:00:00"), HasSubstr("starts at the timecode 01:00:00:00"));
}

class BroadcastSubtitlesTest : public MediaFixture {
 protected:
  std::string ReadCues(std::string_view language) const {
    return ReadFile(GetPath("title") / GetSubtitleFileName(language)).value().substr(8);
  }

  void WriteFile(std::string_view name, const std::string& contents) const {
    WriteFileAtomically(GetPath(name), contents, {.sync = false}).value();
  }

  // The cc_data of a frame: "Hi" is shown from frame 3 to frame 30, and "Ho" in the second field.
  static std::string GetTriplets(int frame_index) {
    const std::map<int, std::string> triplets{{0, "\xFC\x94\x20\xFD\x15\x20"},
                                              {1, "\xFC\xC8\xE9\xFD\xC8\xEF"},
                                              {3, "\xFC\x94\x2F\xFD\x15\x2F"},
                                              {30, "\xFC\x94\x2C\xFD\x15\x2C"}};
    return triplets.contains(frame_index) ? triplets.at(frame_index) : "\xFC\x80\x80\xFD\x80\x80";
  }
};

TEST_F(BroadcastSubtitlesTest, FilesCountFromTheTimecodeOfTheMaster) {
  RunScript(R"(generate $V -s 64x36 -timecode 10:00:00:00 in.mxf; generate -i in.mxf -c copy in.mov
      printf '1\n10:00:01,200 --> 10:00:02,000\nA\n' > in.en.srt
      echo '<tt xmlns="urn:t" xml:lang="fr"><body><p begin="10:00:01.2" dur="0.8s">A</p></body></tt>' > in.xml
      echo '<metadata/>' > in.notes.xml; touch in.it.sup)");
  WriteFile("in.stl", MakeStl({MakeStlBlock("A")}));
  for (const char* name : {"in.mxf", "in.mov"}) {
    EXPECT_THAT(BuildTitle({name}).value()->metadata().subtitle_languages,
                ElementsAre("en", "de", "fr"));
    for (const char* language : {"en", "de", "fr"})
      EXPECT_EQ(ReadCues(language), "00:01.200 --> 00:02.000\nA\n") << name << ' ' << language;
    EXPECT_THAT(warnings_, ElementsAre(HasSubstr("in.it.sup is omitted")));
  }
  RunScript("generate $V -s 64x36 in.mp4");
  EXPECT_THAT(BuildTitle({"in.mp4"}).error().message,
              HasSubstr("in.en.srt: its first cue is at 10:00:01.200"));
  RunScript("rm in.en.srt in.xml");
  BuildTitle({"in.mp4"}).value();  // EBU STL states its own origin.
  EXPECT_EQ(ReadCues("de"), "00:01.200 --> 00:02.000\nA\n");
}

TEST_F(BroadcastSubtitlesTest, ConvertsTheCaptionsInTheVideo) {
  RunScript("generate $V -s 64x36 -t 2 plain.m2v");
  std::string video = ReadFile(GetPath("plain.m2v")).value();
  const std::string first_slice = "\0\0\1\1"s;
  for (size_t offset = 0, index = 0; (offset = video.find(first_slice, offset)) != video.npos;
       ++index) {
    const std::string user_data =
        "\0\0\1\xB2GA94\x03\x42\xFF"s + GetTriplets(static_cast<int>(index)) + '\xFF';
    video.insert(offset, user_data);
    offset += user_data.size() + 1;
  }
  WriteFile("in.m2v", video);
  RunScript(
      "generate -fflags +genpts -itsoffset 0.5 -i in.m2v $A -t 2 -c:v copy mpeg2.ts; generate -i "
      "mpeg2.ts "
      "-fps_mode passthrough -an -bf 3 "
      "h264.mp4");
  const auto expect_captions = [&](std::initializer_list<std::string_view> names) {
    SCOPED_TRACE(*names.begin());
    EXPECT_THAT(BuildTitle(names).value()->metadata().subtitle_languages,
                ElementsAre("und", "und-2"));
    EXPECT_THAT(ReadCues("und"), testing::MatchesRegex("00:00.1[23]. --> 00:01.2[01].\nHi\n"));
    EXPECT_THAT(ReadCues("und-2"), testing::EndsWith("\nHo\n"));
  };
  expect_captions({"mpeg2.ts"});
  expect_captions({"h264.mp4", "h264.mp4"});
}

TEST_F(BroadcastSubtitlesTest, ConvertsCaptionTracksAndFiles) {
  std::string ancillary_data;
  for (int index = 0; index < 50; ++index) {
    ancillary_data +=
        "\0\1\0\x09\1\4\0\x16\0\0\0\x18\0\0\0\1\x61\1\x13\x96\x69\x13\x3F\x43\0\0\x72\xE2"s +
        GetTriplets(index) + "\x74\0\0\0\0\0"s;
  }
  WriteFile("ancillary", ancillary_data);
  RunScript(
      R"(printf 'Scenarist_SCC V1.0\n\n00:00:00:00\t9420 c8e9 942f\n\n00:00:01:00\t942c\n\n00:00:01:15\t942c\n' > file.en.scc
      generate $V -s 64x36 -t 2 file.mp4
      generate -i file.mp4 -i file.en.scc -map 0 -map 1 -c copy -metadata:s:s language=eng track.mov
      generate -i file.mp4 -f data -raw_packet_size 40 -i ancillary -map 0 -map 1 -c:d copy \
          -bsf:d setts=ts=N*0.04/TB -metadata:s:d data_type=vbi_vanc_smpte_436M ancillary.mxf)");
  BuildTitle({"file.mp4"}).value();
  EXPECT_EQ(ReadCues("en"), "00:00.066 --> 00:01.001\nHi\n");
  BuildTitle({"track.mov"}).value();
  EXPECT_EQ(ReadCues("eng"), "00:00.066 --> 00:01.000\nHi\n");
  BuildTitle({"ancillary.mxf"}).value();
  EXPECT_EQ(ReadCues("und"), "00:00.120 --> 00:01.200\nHi\n");
}

}  // namespace
}  // namespace wavelength
