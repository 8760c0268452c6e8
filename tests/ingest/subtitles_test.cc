#include "ingest/subtitle_cues.h"
#include "tests/ingest/media_fixture.h"

namespace wavelength {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using SubtitlesTest = MediaFixture;

std::string ConvertText(std::string_view contents, Duration start = 0s) {
  const auto cues = ParseSubtitles(contents);
  return cues ? FormatWebVtt(*cues, start) : cues.error().message;
}

TEST(SubtitleCuesTest, EscapesTextAndKeepsMarkup) {
  EXPECT_EQ(ConvertText("1\n00:00:01,000 --> 00:00:02,000\n{\\an8}<I>a <x> b</I> --> R&D &amp; "
                        "<font color=red>c</font>\n"),
            "WEBVTT\n\n00:01.000 --> 00:02.000\n<i>a &lt;x&gt; b</i> --&gt; R&amp;D &amp; c\n");
}

TEST(SubtitleCuesTest, KeepsEveryCueOfWebVttWithOtherBlocks) {
  EXPECT_EQ(
      ConvertText("WEBVTT - a title\n\nSTYLE\n::cue { color: red }\n\nREGION\nid:a\n\n"
                  "first\n00:01.000 --> 00:02.000 line:0\n<v Ann>1 &lt; 2\n\nNOTE a\ncomment\n\n"
                  "01:00:03.000 --> 01:00:04.000\n42\n"),
      "WEBVTT\n\n00:01.000 --> 00:02.000 line:0\n<v Ann>1 &lt; 2\n\n01:00:03.000 --> "
      "01:00:04.000\n42\n");
}

TEST(SubtitleCuesTest, ReadsSubRipAsPeopleSaveIt) {
  const std::string clean =
      "1\n00:00:01,000 --> 00:00:02,500\nA\nB\n\n2\n00:00:03,000 --> 00:00:04,000\n7\n";
  const std::string expected =
      "WEBVTT\n\n00:01.000 --> 00:02.500\nA\nB\n\n00:03.000 --> 00:04.000\n7\n";
  std::string utf16 = "\xFF\xFE";
  for (const char character : clean) utf16 += {character, '\0'};
  for (const std::string& text :
       {clean, utf16, "\xEF\xBB\xBF" + boost::replace_all_copy(clean, "\n", " \r\n"),
        boost::replace_all_copy(clean, "\n", "\r"),
        boost::replace_all_copy(clean, "\n", "\n\n") + "\n",
        boost::replace_all_copy(clean, "\n\n", "\n"),
        boost::replace_all_copy(clean, "00:00:02,500", "0:0:2.5 X1:10")}) {
    EXPECT_EQ(ConvertText(text), expected) << text;
  }
  EXPECT_THAT(ConvertText(clean, 2s), HasSubstr("00:00.000 --> 00:00.500\nA"));
  EXPECT_THAT(ConvertText(boost::replace_all_copy(clean, "03,000 -->", "03,000 ->")),
              HasSubstr("line 7"));
  EXPECT_THAT(ConvertText("Some notes\n"), HasSubstr("no line is a time range"));
}

TEST(SubtitleCuesTest, TheEndOfFileCharacterOfDosIsNoText) {
  for (const std::string end : {"\x1A", "\r\n\x1A", "\r\n\r\n\x1A\x1A"}) {
    EXPECT_EQ(ConvertText("1\r\n00:00:01,000 --> 00:00:02,000\r\nA" + end),
              "WEBVTT\n\n00:01.000 --> 00:02.000\nA\n");
  }
}

TEST_F(SubtitlesTest, EscapesTheTextOfEachFormat) {
  RunScript(R"(printf '1\n00:00:00,000 --> 00:00:01,000\nif 1 < 2 then go\n' > text.srt
      generate -i text.srt in.de.ass; cp text.srt in.fr.srt
      generate $V -i text.srt -t 1 in.mkv; generate $V -i text.srt -t 1 -c:s mov_text in.mp4
      generate $V -i text.srt -t 1 -c:s copy in.srt.mkv; rm text.srt)");
  for (const char* name : {"in.mkv", "in.mp4", "in.srt.mkv"}) {
    const auto title = BuildTitle({name}).value();
    EXPECT_THAT(title->metadata().subtitle_languages, testing::Contains("und"));
    for (const std::string& language : title->metadata().subtitle_languages) {
      EXPECT_EQ(ReadFile(GetPath("title") / GetSubtitleFileName(language)).value(),
                "WEBVTT\n\n00:00.000 --> 00:01.000\nif 1 &lt; 2 then go\n")
          << name << ' ' << language;
    }
  }
}

TEST_F(SubtitlesTest, NamesAnEmptyOrMalformedFile) {
  RunScript("generate $V -t 0.2 in.mp4; touch in.en.srt");
  EXPECT_THAT(BuildTitle({"in.mp4"}).value()->metadata().subtitle_languages, testing::IsEmpty());
  EXPECT_THAT(warnings_, ElementsAre(AllOf(HasSubstr("in.en.srt"), HasSubstr("empty"))));
  RunScript("echo '00:01.000 --> soon' > in.en.srt");
  EXPECT_THAT(BuildTitle({"in.mp4"}).error().message, HasSubstr("in.en.srt: line 1"));
}

}  // namespace
}  // namespace wavelength
