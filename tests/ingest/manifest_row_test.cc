#include "tests/ingest/media_fixture.h"

namespace wavelength {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

class ManifestRowTest : public MediaFixture {
 protected:
  // Returns the ID and the description of each job, and sets errors_.
  std::vector<std::string> ListRows(std::string_view manifest) {
    RunScript("touch a.mp4 b.mp4 c.mp4 d.mp4");
    WriteFileAtomically(GetPath("list.csv"), manifest).value();
    const IngestJobList list = ListIngestJobs({.paths = {GetPath("list.csv")}}).value();
    errors_.clear();
    for (const Error& error : list.errors) errors_.push_back(error.message);
    std::vector<std::string> rows;
    rows.reserve(list.jobs.size());
    for (const IngestJob& job : list.jobs)
      rows.push_back(job.title_id + ":" + job.description.value_or(""));
    return rows;
  }

  std::vector<std::string> errors_;
};

TEST_F(ManifestRowTest, ABadRowAffectsNoOther) {
  for (const char* description :
       {"One, two", "\"Heroes\" is a film", "\"Open", "\"A\" and \"B\""}) {
    EXPECT_THAT(ListRows(fmt::format("file,description\na.mp4,{}\nb.mp4,\"x,\n\"\"y\"\"\"\n"
                                     "c.mp4,Of \"Heroes\"\nd.mp4,1,2\n",
                                     description)),
                ElementsAre("b:x,\n\"y\"", "c:Of \"Heroes\""));
    EXPECT_THAT(errors_, ElementsAre(HasSubstr("line 2"), HasSubstr("line 6")));
  }
}

TEST_F(ManifestRowTest, QuotesAreTextInATabSeparatedRowThatIsNotQuoted) {
  EXPECT_THAT(
      ListRows("file\tdescription\na.mp4\t\"Heroes\" is a film\nb.mp4\t\"x\ty\"\n"
               "c.mp4\tOf \"Heroes\"\nd.mp4\t\"A\" and \"B\""),
      ElementsAre("a:\"Heroes\" is a film", "b:x\ty", "c:Of \"Heroes\"", "d:\"A\" and \"B\""));
  EXPECT_THAT(errors_, IsEmpty());
}

TEST_F(ManifestRowTest, RowsBetweenTwoStrayQuotesAreReported) {
  EXPECT_THAT(ListRows("file,description\na.mp4,\"Open\nb.mp4,x\nc.mp4,12\"\nd.mp4,y\n"),
              ElementsAre("b:x", "c:12\"", "d:y"));
  EXPECT_THAT(errors_, ElementsAre(HasSubstr("line 2")));
}

TEST_F(ManifestRowTest, ALineThatNamesAFileIsNoComment) {
  RunScript("touch '#1.mp4'");
  EXPECT_THAT(ListRows("file\r\n#1.mp4\r\n#a.mp4\r\n\r\nb.mp4\r\n"), ElementsAre("1:", "b:"));
}

TEST_F(ManifestRowTest, SubtitlesBelongToTheFileWithTheLongestStem) {
  RunScript("touch Bay.mp4 Bay.2.MKV Bay.en.srt Bay.2.en.srt Bay.2.srt Bay.de.forced.srt");
  const IngestJobList list = ListIngestJobs({.paths = {GetPath("")}}).value();
  const auto has_language = [](const char* tag) { return Field(&SubtitleFile::language, tag); };
  EXPECT_THAT(list.jobs.at(0).subtitle_files, ElementsAre(has_language("en"), has_language("und")));
  EXPECT_THAT(list.jobs.at(1).subtitle_files,
              ElementsAre(has_language("de-forced"), has_language("en")));
}

}  // namespace
}  // namespace wavelength
