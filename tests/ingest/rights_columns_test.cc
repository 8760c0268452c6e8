#include "tests/ingest/media_fixture.h"

namespace wavelength {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using RightsColumnsTest = MediaFixture;

auto HasMessage(const char* text) { return Field(&Error::message, HasSubstr(text)); }
auto HasRights(const RightsChange& rights) { return Field(&IngestJob::rights, rights); }

TEST_F(RightsColumnsTest, ARowHasItsRightsOrGivesNoTitle) {
  RunScript("touch a.mp4 b.mp4 c.mp4 d.mp4 e.mp4");
  WriteFileAtomically(GetPath("list.csv"),
                      "File,Available From,AVAILABLE_UNTIL,Territories\n"
                      "a.mp4,1970-01-01T01:01+01:00,none,\"de, at\"\nb.mp4,,,\n"
                      "c.mp4,2030-01-31 20:15,,\nd.mp4,,,de,at\ne.mp4,,,all\n")
      .value();
  const IngestJobList list = ListIngestJobs({.paths = {GetPath("list.csv")}}).value();
  EXPECT_THAT(list.jobs,
              ElementsAre(HasRights({60s, std::optional<Duration>(), {{"at", "de"}}}),
                          HasRights({}), HasRights({.territories = std::vector<std::string>()})));
  EXPECT_THAT(list.errors,
              ElementsAre(HasMessage("line 4, column \"available_from\""), HasMessage("line 5")));
}

TEST_F(RightsColumnsTest, AnOptionAppliesToEveryRowAndOverridesNone) {
  RunScript("touch a.mp4 b.mp4; printf 'file,territories\\na.mp4,\\nb.mp4,at\\n' >list.csv");
  const RightsChange options{.territories = {{"de"}}};
  const IngestJobList list =
      ListIngestJobs({.paths = {GetPath("list.csv")}, .rights = options}).value();
  EXPECT_THAT(list.jobs, ElementsAre(HasRights(options)));
  EXPECT_THAT(list.errors, ElementsAre(HasMessage("differs from the option --territories")));
}

TEST_F(RightsColumnsTest, ADirectoryIsNotPublishedWithoutTheRightsOfItsManifest) {
  for (const char* column : {"available_from", "embargo"}) {
    RunScript(fmt::format("touch a.mp4; printf 'file,{}\\na.mp4,2030-01-31T20:15Z\\n' >list.csv",
                          column));
    const IngestJobList list = ListIngestJobs({.paths = {GetPath("")}}).value();
    EXPECT_THAT(list.jobs, ElementsAre());
    EXPECT_THAT(list.errors, ElementsAre(HasMessage("name that manifest")));
  }
}

TEST_F(RightsColumnsTest, AManifestWithRightsThatIngestRefusesAlsoProtectsItsDirectory) {
  RunScript("mkdir films lists; touch films/a.mp4");
  for (const char* command :
       {R"(printf 'file,territories\n../films/a.mp4,de\n')",
        R"(printf 'file,territories\n../films/a.mp4,de,at\n')",
        R"(printf 'file,territories,territories\n../films/a.mp4,de,at\n')",
        R"(printf 'filename,path,territories\na.mp4,../films,de\n')",
        R"(printf 'file\tterritories\n../films/a.mp4\tde\n' | iconv -t UTF-16)"}) {
    RunScript(fmt::format("{} >lists/list.txt", command));
    const IngestJobList list = ListIngestJobs({.paths = {GetPath("")}}).value();
    EXPECT_THAT(list.jobs, ElementsAre()) << command;
    EXPECT_THAT(list.errors, ElementsAre(HasMessage("has the column \"territories\""))) << command;
  }
}

TEST_F(RightsColumnsTest, AManifestWithARepeatedColumnIsRefusedWithThatCause) {
  RunScript(R"(printf 'file,territories,territories\na.mp4,de,at\n' >list.csv)");
  EXPECT_THAT(ListIngestJobs({.paths = {GetPath("list.csv")}})->errors,
              ElementsAre(HasMessage("the column \"territories\" twice")));
}

TEST_F(RightsColumnsTest, FilesAreNotPublishedBesideTheManifestThatHasTheirRights) {
  RunScript(R"(mkdir films; touch {a,b,films/c}.mp4 b.en.srt; printf 'file\nb.mp4\n' >plain.csv
      printf 'file,id,territories\na.mp4,final,de\nfilms/c.mp4,,de\n' >list.csv)");
  for (const char* name : {"a.mp4", "films"}) {
    const IngestJobList list =
        ListIngestJobs({.paths = {GetPath(name), GetPath("list.csv")}}).value();
    EXPECT_THAT(list.jobs, ElementsAre());
    EXPECT_THAT(list.errors, ElementsAre(HasMessage("name that manifest without")));
  }
  EXPECT_THAT(ListIngestJobs({.paths = {GetPath("a.mp4"), GetPath("plain.csv")}})->jobs,
              ElementsAre(HasRights({}), HasRights({})));
  const RightsChange rights{.territories = {{"de"}}};
  EXPECT_THAT(
      ListIngestJobs({.paths = {GetPath("b.en.srt"), GetPath("list.csv"), GetPath("plain.csv")}})
          ->jobs,
      ElementsAre(HasRights(rights), HasRights(rights), HasRights({})));
}

TEST_F(RightsColumnsTest, ATitleWhoseRowsStateDifferentRightsIsPublishedByNoPart) {
  RunScript(R"(touch {a,b,c}.mp4 b.de.srt
      printf 'file,territories\na.mp4,\nb.mp4,\nc.mp4,at\na.mp4,de\nb.de.srt,de\n' >list.csv)");
  std::vector<IngestJob> jobs;
  for (size_t index = 0; index < 3; ++index) {
    const IngestJobList list =
        ListIngestJobs({.paths = {GetPath("list.csv")}, .part_count = 3, .part_index = index})
            .value();
    jobs.insert(jobs.end(), list.jobs.begin(), list.jobs.end());
  }
  EXPECT_THAT(jobs, ElementsAre(Field(&IngestJob::title_id, "c")));
  EXPECT_THAT(ListIngestJobs({.paths = {GetPath("list.csv")}})->errors,
              ElementsAre(HasMessage("line 5"), HasMessage("line 6"),
                          HasMessage("title \"a\" is not published"),
                          HasMessage("title \"b\" is not published")));
}

}  // namespace
}  // namespace wavelength
