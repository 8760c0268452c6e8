#include "ingest/truncation_check.h"

#include "ingest/source_probe.h"
#include "tests/ingest/media_fixture.h"

namespace wavelength {
namespace {

using testing::HasSubstr;

class TruncationCheckTest : public MediaFixture {
 protected:
  std::string GetProbeError(std::string_view name) const {
    const Result<SourceMedia> source = ProbeSource(GetPath(name));
    return source ? "" : source.error().message;
  }
};

TEST_F(TruncationCheckTest, RefusesACutWhoseSizeSuitsAnotherPacketSize) {
  RunScript(R"(generate $V $A whole.ts; generate $V $A whole.m2ts
      head -c $((192 * 300)) whole.ts >192.ts; head -c $((204 * 300)) whole.ts >204.ts
      head -c $((188 * 300)) whole.m2ts >188.m2ts; tail -c +100 whole.ts >late.ts)");
  for (const char* name : {"192.ts", "204.ts", "188.m2ts"})
    EXPECT_THAT(GetProbeError(name), HasSubstr("truncated")) << name;
  for (const char* name : {"whole.ts", "whole.m2ts", "late.ts"})
    EXPECT_EQ(GetProbeError(name), "") << name;
}

TEST_F(TruncationCheckTest, RefusesCutAsfOggAndDvFiles) {
  RunScript(R"(generate $V $A a.wmv; generate $V $A a.ogv; generate $V -t 1 -target pal-dv a.dv
      for name in a.wmv a.ogv a.dv; do head -c $(($(stat -c %s $name) / 2)) $name >cut-$name; done)");
  for (const std::string name : {"a.wmv", "a.ogv", "a.dv"}) {
    EXPECT_EQ(GetProbeError(name), "") << name;
    EXPECT_THAT(GetProbeError("cut-" + name), HasSubstr("truncated")) << name;
  }
}

TEST_F(TruncationCheckTest, RefusesADvFileThatChangesItsFrameRate) {
  RunScript(R"(generate $V -t 1 -target pal-dv 50.dv; generate $V -frames 25 -target ntsc-dv 60.dv
      cat 50.dv 60.dv >50-60.dv; cat 60.dv 50.dv >60-50.dv)");
  EXPECT_THAT(GetProbeError("50-60.dv"), HasSubstr("between 50 Hz and 60 Hz at byte 3600000"));
  EXPECT_THAT(GetProbeError("60-50.dv"), HasSubstr("between 50 Hz and 60 Hz at byte 3000000"));
}

TEST_F(TruncationCheckTest, KnowsWhichFilesStateTheirDuration) {
  RunScript(
      R"(generate $V a.mp4; for name in a.mkv a.avi a.ts a.nut; do generate -i a.mp4 -c copy $name; done
      generate $V a.wmv; generate $V a.mpg
      generate -i a.mp4 -c copy -movflags empty_moov fragments.mp4
      generate $V -g 25 -movflags frag_keyframe keyframes.mp4; generate $V -f avi - > piped.avi
      generate -i a.mp4 -c copy -live 1 live.mkv)");
  for (const char* name : {"a.mp4", "a.mkv", "a.avi", "a.wmv"})
    EXPECT_NEAR(ToSeconds(FindStatedDuration(GetPath(name)).value().value()), 4, 0.1) << name;
  for (const char* name :
       {"a.ts", "a.nut", "a.mpg", "fragments.mp4", "keyframes.mp4", "piped.avi", "live.mkv"})
    EXPECT_FALSE(FindStatedDuration(GetPath(name)).value()) << name;
}

TEST_F(TruncationCheckTest, AcceptsAnAviFileThatWasWrittenToAPipe) {
  RunScript("generate $V $A -f avi - > piped.avi");
  EXPECT_EQ(GetProbeError("piped.avi"), "");
}

TEST_F(TruncationCheckTest, RefusesFilesWhoseMiddleIsZeros) {
  RunScript(R"(generate -f lavfi -i testsrc2=s=160x90:d=12 -f lavfi -i sine=d=12 -g 25 a.mp4
      for name in a.mkv a.flv; do generate -i a.mp4 -c copy $name; done
      generate -i a.mp4 -an -c copy silent.mkv; generate -i a.mp4 a.wmv; generate -i a.mp4 a.avi
      for name in *.*; do
        size=$(stat -c %s $name)
        dd if=/dev/zero of=$name bs=$((size / 4)) seek=1 count=2 conv=notrunc status=none
      done)");
  for (const char* name : {"a.mp4", "a.mkv", "silent.mkv", "a.flv", "a.wmv", "a.avi"})
    EXPECT_FALSE(BuildTitle({name})) << name;
  for (const char* name : {"a.mp4", "a.mkv"}) EXPECT_FALSE(BuildTitle({name, name})) << name;
}

using TraceVersionTest = MediaFixture;

TEST_F(TraceVersionTest, TracesWithSwappedFramesHaveDifferentVersions) {
  const auto build_version = [&](int first_size, int second_size) {
    std::string text = "time_s,size_bytes,keyframe\n";
    for (int index = 0; index < 250; ++index) {
      const int size = index == 105 ? first_size : index == 106 ? second_size : 5000;
      text +=
          fmt::format("{},{},{:d}\n", index / 25.0, index == 0 ? 90'000 : size, index % 25 == 0);
    }
    WriteFileAtomically(GetPath("film.csv"), text).value();
    return BuildTitle({"film.csv"}).value()->version();
  };
  EXPECT_NE(build_version(4990, 5010), build_version(5010, 4990));
}

}  // namespace
}  // namespace wavelength
