#include "ingest/truncation_check.h"
#include "tests/ingest/timing_fixture.h"

namespace wavelength {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;
using testing::Pair;
using testing::Pointwise;

class TrackSpanTest : public SourceTimingTest {
 protected:
  // The times, from the first frame, at which the top rendition's brightness changes.
  std::vector<double> ListSceneChanges() const {
    std::istringstream output(RunScript(R"(ffprobe -v error -of csv=p=0 -f lavfi \
        -show_entries frame=pts_time:frame_tags=lavfi.signalstats.YAVG \
        movie=title/rendition-0.ts,signalstats | tr -cs '0-9.\n' ' ')"));
    const std::vector<double> values{std::istream_iterator<double>(output), {}};
    std::vector<double> times;
    for (size_t index = 2; index + 1 < values.size(); index += 2) {
      if (std::abs(values[index + 1] - values[index - 1]) > 10)
        times.push_back(values[index] - values[0]);
    }
    return times;
  }
};

TEST_F(TrackSpanTest, MonoTracksOfDifferentSpansKeepTheirTimes) {
  for (const char* filters :
       {"[1]volume=0,atrim=end=1[a];[1]anull[b]", "[1]anull[a];[1]volume=0,atrim=end=1[b]",
        "[1]volume=0[a];[1]atrim=start=0.6[b]", "[1]volume=0,atrim=start=1.5[a];[1]anull[b]"}) {
    RunScript(fmt::format(R"(generate $V -f lavfi -i "aevalsrc='between(t,2,3)*sin(3000*t)':d=4" \
        -filter_complex '{}' -map 0 -map [a] -map [b] -c:a pcm_s16le in.mov)",
                          filters));
    ASSERT_TRUE(BuildTitle({"in.mov"})) << filters;
    EXPECT_THAT(DetectEnds("-af aresample=async=1:first_pts=0,silencedetect=d=0.5", "silence"),
                ElementsAre(DoubleNear(2, 0.05), DoubleNear(4, 0.1)))
        << filters;
  }
}

TEST_F(TrackSpanTest, AnAsfFileWithALateTrackIsComplete) {
  RunScript("generate $V $A -af atrim=start=2.5 in.wmv");
  EXPECT_EQ(BuildTitle({"in.wmv"}).value()->frame_count(), 100);
  EXPECT_NEAR(ToSeconds(FindStatedDuration(GetPath("in.wmv")).value().value()), 4, 0.2);
}

TEST_F(TrackSpanTest, ReorderedSlidesOfATransportStreamKeepTheirTimes) {
  RunScript(
      R"(generate -f lavfi -i "color=s=160x90:r=25:d=12.04,select='not(mod(n,75))',geq=30+30*N" \
      -f lavfi -i sine=r=48000:d=12.5 -fps_mode vfr -c:v libx264 -c:a aac in.ts)");
  BuildTitle({"in.ts"}).value();
  EXPECT_THAT(ListSceneChanges(), Pointwise(DoubleNear(0.01), {3.0, 6.0, 9.0, 12.0}));
}

TEST_F(TrackSpanTest, SlidesAreRepeatedAndKeepTheirTimes) {
  RunScript(
      R"(generate -f lavfi -i "color=s=160x90:r=25:d=9,select='not(mod(n,77))+eq(n,78)',geq=30+30*N" \
      -f lavfi -i sine=r=48000:d=9 -fps_mode vfr -c:v libx264 -c:a aac in.mkv)");
  BuildTitle({"in.mkv"}).value();
  EXPECT_THAT(ListSceneChanges(), Pointwise(DoubleNear(0.01), {3.08, 3.12, 6.16}));
  const std::vector<std::string> times = ProbeValues("v", "frame=pts_time");
  for (size_t index = 1; index < times.size(); ++index)
    EXPECT_LT(std::stod(times[index]) - std::stod(times[index - 1]), 0.4) << index;
}

TEST_F(TrackSpanTest, TheLastSlideKeepsItsDuration) {
  RunScript(
      R"(slides="-f lavfi -i color=s=160x90:r=1/3:d=9,geq=30+30*N"; generate $slides silent.wmv
      generate -itsoffset 3 $slides -f lavfi -i sine=d=12 -fps_mode vfr -c:a aac late.mkv)");
  EXPECT_NEAR(ToSeconds(BuildTitle({"silent.wmv"}).value()->duration()), 9, 0.3);
  EXPECT_NEAR(ToSeconds(BuildTitle({"late.mkv"}).value()->duration()), 12, 0.3);
  EXPECT_THAT(ListSceneChanges(), Pointwise(DoubleNear(0.1), {6.0, 9.0}));
}

TEST_F(TrackSpanTest, AnIntermediateFileDoesNotTakeTheTitleIdOfAFilm) {
  RunScript("mkdir a; touch a/film.f4v film.h264 film.mp4");
  const IngestJobList list = ListIngestJobs({.paths = {GetPath("")}}).value();
  ASSERT_EQ(list.jobs.size(), 1);
  EXPECT_EQ(list.jobs[0].files.at(0).filename(), "film.mp4");
  EXPECT_THAT(list.errors, testing::IsEmpty());
  EXPECT_THAT(list.skipped_counts_by_extension, ElementsAre(Pair(".f4v", 1), Pair(".h264", 1)));
}

TEST_F(TrackSpanTest, ADirectoryCountsTheFilesThatItSkips) {
  RunScript("touch a.m2t b.F4V c.xyz d.XYZ e a.srt .hidden");
  const IngestJobList list = ListIngestJobs({.paths = {GetPath("")}}).value();
  EXPECT_EQ(list.jobs.size(), 2);
  EXPECT_THAT(list.skipped_counts_by_extension, ElementsAre(Pair("", 1), Pair(".xyz", 2)));
}

}  // namespace
}  // namespace wavelength
