#include "tests/ingest/media_fixture.h"

namespace wavelength {
namespace {

using AacProfileTest = MediaFixture;

TEST_F(AacProfileTest, ALadderEncodesTheMainProfileAgain) {
  RunScript("generate $V $A -t 0.4 -profile:a aac_main in.mp4");
  BuildTitle({"in.mp4", "in.mp4"}).value();
  EXPECT_THAT(ProbeValues("a", "stream=profile"), testing::Each("LC"));
  EXPECT_THAT(warnings_, testing::ElementsAre(testing::HasSubstr("encoded again")));
}

}  // namespace
}  // namespace wavelength
