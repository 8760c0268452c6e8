#include <gtest/gtest-spi.h>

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

// A known issue: only the first frame's profile is read.
TEST_F(AacProfileTest, ALadderEncodesALaterPartInTheMainProfileAgain) {
  RunScript(R"(generate $V $A -t 0.4 -c:v libx264 -c:a aac -output_ts_offset 1 first.ts
      generate $V $A -t 0.4 -c:v libx264 -c:a aac -profile:a aac_main -output_ts_offset 1.44 last.ts
      cat first.ts last.ts > in.ts)");
  BuildTitle({"in.ts", "in.ts"}).value();
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(warnings_, testing::Contains(testing::HasSubstr("encoded again"))), "warnings_");
}

}  // namespace
}  // namespace wavelength
