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

}  // namespace
}  // namespace wavelength
