#include "tests/ingest/media_fixture.h"

namespace wavelength {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using IngestJobTest = MediaFixture;

auto HasTitleId(const char* title_id) { return Field(&IngestJob::title_id, title_id); }
auto HasMessage(const char* text) { return Field(&Error::message, HasSubstr(text)); }

TEST_F(IngestJobTest, ListsDirectoryRecursively) {
  RunScript("mkdir sub; touch 'Été (1999).MP4' notes.txt ._a.mp4 sub/{a.mkv,a.mp4,a.en.srt,b.csv}");
  const IngestJobList list = ListIngestJobs({.paths = {GetPath("")}}).value();
  ASSERT_THAT(list.jobs, ElementsAre(HasTitleId("a"), HasTitleId("b"), HasTitleId("Été-1999")));
  EXPECT_THAT(list.jobs[0].subtitle_files, ElementsAre(Field(&SubtitleFile::language, "en")));
  EXPECT_EQ(list.jobs[1].kind, SourceKind::kTrace);
  EXPECT_THAT(list.errors, ElementsAre(HasMessage("title ID \"a\" is also that of")));
}

TEST_F(IngestJobTest, ReadsSpreadsheetManifestPastBadRows) {
  RunScript("mkdir sub; touch sub/a.mp4 high.mp4 low.mp4");
  WriteFileAtomically(
      GetPath("list.csv"),
      "\xEF\xBB\xBFOur archive;;\r\nTitle;File;Description\r\n"
      "The Film;sub\\a.mp4;\"One; two\r\nthree\"\r\n;;\r\n"
      "missing;missing.mp4;\r\nladder;high.mp4 | low.mp4;\r\nlatin;low.mp4;caf\xE9\r\n")
      .value();
  const IngestJobList list = ListIngestJobs({.paths = {GetPath("list.csv")}}).value();
  ASSERT_THAT(list.jobs, ElementsAre(HasTitleId("a"), HasTitleId("ladder")));
  EXPECT_EQ(list.jobs[0].name, "The Film");
  EXPECT_EQ(list.jobs[0].description, "One; two\nthree");
  EXPECT_EQ(list.jobs[1].kind, SourceKind::kLadder);
  EXPECT_THAT(list.errors, ElementsAre(HasMessage("line 6"), HasMessage("not UTF-8")));
}

TEST_F(IngestJobTest, RefusesInvalidOrSharedTitleId) {
  RunScript("touch a.mp4 b.mp4");
  EXPECT_THAT(ListIngestJobs({.paths = {GetPath("a.mp4")}, .title_id = "../x"})->errors,
              ElementsAre(HasMessage("title ID \"../x\"")));
  EXPECT_THAT(ListIngestJobs({.paths = {GetPath("")}, .title_id = "x"}).error(),
              HasMessage("--ladder"));
}

}  // namespace
}  // namespace wavelength
