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
  for (const char* name : {"available_to", "Availability",       "AvailStart",
                           "territory",    "Teritory",           "EMBARGO",
                           "Licence end",  "license_start",      "geo",
                           "geo-block",    "Rights (UK)",        "expires",
                           "valid_to",     "Start Date",         "end",
                           "publish_at",   "Release date (UTC)", "published",
                           "country",      "Allowed Countries",  "not_before",
                           "Verfügbar ab"}) {
    WriteFileAtomically(GetPath("list.csv"), fmt::format("file;{}\na.mp4\nb.mp4;2030\n", name))
        .value();
    const IngestJobList list = ListIngestJobs({.paths = {GetPath("list.csv")}}).value();
    EXPECT_THAT(list.jobs, ElementsAre()) << name;
    const std::string message = fmt::format("line 1: the column \"{}\" resembles", name);
    EXPECT_THAT(list.errors, ElementsAre(HasMessage(message.c_str())));
  }
}

TEST_F(IngestJobTest, OnlyAFutureReleaseDateIsRefused) {
  RunScript(R"(touch a.mp4 b.mp4 c.mp4
      printf 'file,Release Date\na.mp4,1999-05-31\nb.mp4,2999-01-01\nc.mp4,\n' > list.csv)");
  const IngestJobList list = ListIngestJobs({.paths = {GetPath("list.csv")}}).value();
  EXPECT_THAT(list.jobs, ElementsAre(HasTitleId("a"), HasTitleId("c")));
  EXPECT_THAT(list.errors, ElementsAre(HasMessage("line 3, column \"release_date\"")));
  EXPECT_THAT(ListIngestJobs({.paths = {GetPath("")}})->jobs, ElementsAre());
  RunScript("sed -i s/2999/2000/ list.csv");
  EXPECT_EQ(ListIngestJobs({.paths = {GetPath("")}})->jobs.size(), 3);
  RunScript(
      R"(printf 'file,release_date,available_from\nb.mp4,2999-01-01,2999-01-01T00:00:00Z\n' > list.csv)");
  EXPECT_THAT(ListIngestJobs({.paths = {GetPath("list.csv")}})->jobs, ElementsAre(HasTitleId("b")));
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

TEST_F(IngestJobTest, ALinkIsATitleUnlessItsTargetIsOne) {
  RunScript(R"(mkdir archive other; touch archive/film.mp4 other/news.mp4; cd archive
      ln -s film.mp4 alias.mp4; ln -s ../other/news.mp4 first.mp4; ln -s first.mp4 second.mp4
      ln -s . loop; ln -s absent.mp4 dangling.mp4; ln -s self.mp4 self.mp4)");
  const IngestJobList list = ListIngestJobs({.paths = {GetPath("archive")}}).value();
  EXPECT_THAT(list.jobs, ElementsAre(HasTitleId("film"), HasTitleId("first")));
  EXPECT_THAT(list.errors, ElementsAre(HasMessage("dangling.mp4"), HasMessage("self.mp4")));
  EXPECT_THAT(list.warnings, ElementsAre(HasSubstr("loop, a link to a directory"),
                                         HasSubstr("alias.mp4, which is the same file as"),
                                         HasSubstr("second.mp4, which is the same file as")));
}

TEST_F(IngestJobTest, SubtitleFilesAloneAreOneJobForEachTitle) {
  RunScript(R"(touch the.film.de.stl the.film.pt_BR.ttml news.mp4 news.en.srt plain.srt
      printf 'file,id\nthe.film.de.stl|news.en.srt,other\nplain.srt,other\n' > list.csv)");
  const auto has_language = [](const char* language) {
    return Field(&SubtitleFile::language, language);
  };
  const IngestJobList list =
      ListIngestJobs({.paths = {GetPath("news.en.srt"), GetPath("news.mp4"),
                                GetPath("the.film.de.stl"), GetPath("the.film.pt_BR.ttml")}})
          .value();
  ASSERT_THAT(list.jobs, ElementsAre(HasTitleId("news"), HasTitleId("the.film")));
  EXPECT_THAT(list.errors, ElementsAre());
  EXPECT_THAT(list.jobs[1].files, ElementsAre());
  EXPECT_THAT(list.jobs[1].subtitle_files, ElementsAre(has_language("de"), has_language("pt-br")));
  EXPECT_THAT(
      ListIngestJobs({.paths = {GetPath("list.csv")}})->jobs,
      ElementsAre(Field(&IngestJob::subtitle_files,
                        ElementsAre(has_language("de"), has_language("en"), has_language("und")))));
}

TEST_F(IngestJobTest, PartsShareTheRowsWhetherOrNotTheirFilesExist) {
  RunScript("touch {0..9}.mp4; (echo file; ls *.mp4) > list.csv");
  const auto list_part = [&](size_t index) {
    return ListIngestJobs({.paths = {GetPath("list.csv")}, .part_count = 4, .part_index = index})
        .value();
  };
  std::map<std::string, size_t> parts_by_title_id;
  for (size_t index = 0; index < 4; ++index) {
    const IngestJobList list = list_part(index);
    EXPECT_NEAR(list.jobs.size(), 2.5, 0.5);
    for (const IngestJob& job : list.jobs)
      EXPECT_TRUE(parts_by_title_id.emplace(job.title_id, index).second);
  }
  ASSERT_EQ(parts_by_title_id.size(), 10);

  RunScript("rm 2.mp4; touch new.mp4; echo new.mp4 >> list.csv");
  for (size_t index = 0; index < 4; ++index) {
    const IngestJobList list = list_part(index);
    EXPECT_EQ(list.errors.size(), index == parts_by_title_id["2"] ? 1 : 0);
    for (const IngestJob& job : list.jobs)
      EXPECT_EQ(parts_by_title_id.emplace(job.title_id, index).first->second, index);
  }
  EXPECT_EQ(parts_by_title_id.size(), 11);

  RunScript("sed -i 1s/$/,embargo/ list.csv");
  for (size_t index = 0; index < 4; ++index)
    EXPECT_THAT(list_part(index).errors, ElementsAre(HasMessage("resembles")));
  EXPECT_THAT(ListIngestJobs({.paths = {GetPath("")}, .part_count = 4, .part_index = 4}).error(),
              HasMessage("is not below"));
}

TEST(GetPartIndexTest, SpreadsAlternatingRowsOverAllParts) {
  std::array<int, 4> even_row_counts{};
  for (size_t index = 0; index < 4000; index += 2) ++even_row_counts.at(GetPartIndex(index, 4));
  for (const int count : even_row_counts) EXPECT_NEAR(count, 500, 50);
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
