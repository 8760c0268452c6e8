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

TEST_F(IngestJobTest, WarnsOfEachUnknownManifestColumn) {
  RunScript("touch a.mp4");
  for (const char* name :
       {"descripton", "Genre", "release_year", "Copyright", "production_country", "publisher",
        "Show", "date", "Air Date", "legend", "Director", "geometry", "Année"}) {
    WriteFileAtomically(GetPath("list.csv"), fmt::format(",file,{},\n,a.mp4,1\n", name)).value();
    const IngestJobList list = ListIngestJobs({.paths = {GetPath("list.csv")}}).value();
    EXPECT_THAT(list.jobs, ElementsAre(HasTitleId("a"))) << name;
    EXPECT_THAT(list.warnings, ElementsAre(HasSubstr(fmt::format("the column \"{}\"", name))));
  }
}

TEST_F(IngestJobTest, ManifestWithARightsColumnPublishesNothing) {
  RunScript("touch a.mp4 b.mp4");
  for (const char* name : {"available_from", "Available Until",    "AvailStart",
                           "territories",    "Teritory",           "EMBARGO",
                           "Licence end",    "license_start",      "geo",
                           "geo-block",      "Rights (UK)",        "expires",
                           "valid_to",       "Start Date",         "end",
                           "publish_at",     "Release date (UTC)", "published",
                           "country",        "Allowed Countries",  "not_before",
                           "Verfügbar ab"}) {
    WriteFileAtomically(GetPath("list.csv"), fmt::format("file;{}\na.mp4\nb.mp4;2030\n", name))
        .value();
    const IngestJobList list = ListIngestJobs({.paths = {GetPath("list.csv")}}).value();
    EXPECT_THAT(list.jobs, ElementsAre()) << name;
    const std::string message = fmt::format("line 1: the column \"{}\" resembles", name);
    EXPECT_THAT(list.errors, ElementsAre(HasMessage(message.c_str())));
  }
}

TEST_F(IngestJobTest, EverySourceOfATitleIdGivesItsComposedForm) {
  RunScript("mkdir sub; touch a.mp4 sub/{Cafe\u0301.mp4,Caf\u00E9.mkv}");
  WriteFileAtomically(GetPath("id.csv"), "file,id\na.mp4,Cafe\u0301\n").value();
  WriteFileAtomically(GetPath("title.csv"), "file,title\na.mp4,Cafe\u0301\n").value();
  for (const IngestInputs& inputs :
       {IngestInputs{.paths = {GetPath("sub/Cafe\u0301.mp4")}},
        IngestInputs{.paths = {GetPath("a.mp4")}, .title_id = "Cafe\u0301"},
        IngestInputs{.title_id = "Cafe\u0301", .name = "A name"},
        IngestInputs{.paths = {GetPath("id.csv")}},
        IngestInputs{.paths = {GetPath("title.csv")}}}) {
    EXPECT_THAT(ListIngestJobs(inputs)->jobs, ElementsAre(HasTitleId("Caf\u00E9")));
  }
  EXPECT_THAT(ListIngestJobs({.paths = {GetPath("sub")}})->errors,
              ElementsAre(HasMessage("is also that of")));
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
