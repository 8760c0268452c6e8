#include "tests/ingest/media_fixture.h"

namespace wavelength {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kComposedName = "caf\u00E9";
constexpr const char* kDecomposedName = "cafe\u0301";

using InputFormTest = MediaFixture;

TEST_F(InputFormTest, AManifestFindsAFileInAnotherNormalForm) {
  RunScript(fmt::format("mkdir {0}; touch {0}/{1}.mp4; printf 'file\\n{1}/{0}.mp4\\n' >list.csv",
                        kComposedName, kDecomposedName));
  const IngestJobList list = ListIngestJobs({.paths = {GetPath("list.csv")}}).value();
  EXPECT_THAT(list.errors, IsEmpty());
  ASSERT_EQ(list.jobs.size(), 1);
  EXPECT_THAT(list.jobs[0].files,
              ElementsAre(GetPath(fmt::format("{}/{}.mp4", kComposedName, kDecomposedName))));
}

TEST_F(InputFormTest, SubtitlesInAnotherNormalFormBelongToTheFilmUnlessItHasANamesake) {
  const auto list_subtitles = [&] {
    const auto path = GetPath(fmt::format("{}.mp4", kComposedName));
    return ListIngestJobs({.paths = {path}}).value().jobs.at(0).subtitle_files;
  };
  RunScript(fmt::format("touch {}.mp4 {}.fr.srt", kComposedName, kDecomposedName));
  EXPECT_THAT(list_subtitles(), ElementsAre(Field(&SubtitleFile::language, "fr")));
  RunScript(fmt::format("touch {}.mp4", kDecomposedName));
  EXPECT_THAT(list_subtitles(), IsEmpty());
}

TEST_F(InputFormTest, AnAssFileMayHaveAnyLineEnds) {
  RunScript(R"(printf '1\n00:00:00,000 --> 00:00:01,000\nHello\n' >text.srt
      generate -i text.srt text.ass; generate $V -t 1 in.mp4
      tr -d '\r' <text.ass | tr '\n' '\r' >in.de.ass; iconv -t UTF-16 in.de.ass >in.fr.ass)");
  ASSERT_THAT(BuildTitle({"in.mp4"}).value()->metadata().subtitle_languages,
              ElementsAre("de", "fr"));
  for (const char* language : {"de", "fr"}) {
    EXPECT_EQ(ReadFile(GetPath("title") / GetSubtitleFileName(language)).value(),
              "WEBVTT\n\n00:00.000 --> 00:01.000\nHello\n");
  }
}

TEST_F(InputFormTest, ALadderWithoutPresentationTimesIsRefusedOnlyWithBFrames) {
  RunScript(
      R"(generate $V -c:v libx264 -g 25 -bf 2 b.h264; generate $V -c:v libx264 -g 25 -bf 2 b.avi
      generate $V -c:v libx264 -g 25 -bf 0 p.h264)");
  for (const char* name : {"b.h264", "b.avi"}) {
    EXPECT_THAT(BuildTitle({name, name}).error().message,
                AllOf(HasSubstr("no presentation times"), HasSubstr("without --ladder")));
  }
  EXPECT_EQ(BuildTitle({"p.h264", "p.h264"}).value()->frame_count(), 100);
}

}  // namespace
}  // namespace wavelength
