#include "catalog/generated_catalog.h"

#include <gmock/gmock.h>

#include <limits>

#include "base/file.h"
#include "base/unit_text.h"
#include "media/media_source.h"
#include "tests/smoothing/test_frames.h"

namespace wavelength {
namespace {

using testing::HasSubstr;

GeneratedCatalogSpec MakeSpec() {
  return {.byte_scale = 0.5, .title_count = 6, .min_duration = 20s, .max_duration = 40s};
}

std::vector<uint64_t> ListVersions(const Result<TitleList>& titles) {
  std::vector<uint64_t> versions;
  for (const auto& title : titles.value()) versions.push_back(title->version());
  return versions;
}

void ExpectTitlesFollowSpec(const GeneratedCatalogSpec& spec, double frame_rate) {
  const TitleList titles = GenerateTitles(spec).value();
  EXPECT_EQ(titles.back()->id(), "title-5");
  for (const auto& title : titles) {
    EXPECT_NEAR(ToSeconds(title->duration()), 30, 10.1);
    EXPECT_NEAR(title->frame_count() / ToSeconds(title->duration()), frame_rate, 0.001);
    for (int index = 0; index < 4; ++index) {
      const Rendition& rendition = title->renditions()[index];
      EXPECT_NEAR(rendition.mean_rate() / 1_Mbps, spec.ladder[index], 0.001);
      EXPECT_EQ(rendition.size(),
                MakeSyntheticSource(title->recipe(), title->version(), index)->size());
    }
  }
}

TEST(GeneratedCatalog, GeneratedTitlesFollowTheSpec) { ExpectTitlesFollowSpec(MakeSpec(), 30); }

TEST(GeneratedCatalog, TraceCopiesHaveTheFrameRateOfTheTrace) {
  GeneratedCatalogSpec spec = MakeSpec();
  spec.traces = {MakeConstantRateFrames(8s, 300_kbps), MakeConstantRateFrames(60s, 9_Mbps)};
  ExpectTitlesFollowSpec(spec, 25);
}

TEST(GeneratedCatalog, DependsOnTheSeedButNotOnTheThreadCount) {
  GeneratedCatalogSpec spec = MakeSpec();
  const auto versions = ListVersions(GenerateTitles(spec, {.thread_count = 1}));
  EXPECT_EQ(ListVersions(GenerateTitles(spec, {.thread_count = 4})), versions);
  ++spec.seed;
  EXPECT_NE(ListVersions(GenerateTitles(spec)), versions);
}

TEST(GeneratedCatalog, BuildsOnlyMissingAndDamagedFiles) {
  const auto cache = TemporaryDirectory::Create().value();
  GeneratedCatalogSpec spec{
      .title_count = 2003, .min_duration = 1s, .max_duration = 1s, .ladder = {1}};
  size_t built_count = 0;
  const auto build_catalog = [&] {
    built_count = 0;
    const CatalogBuildOptions options{.thread_count = 2,
                                      .report_progress = [&](size_t, size_t) { ++built_count; }};
    return BuildGeneratedCatalog(spec, cache.path(), options).value();
  };
  const std::filesystem::path directory = build_catalog();
  const auto versions = ListVersions(OpenCatalogDirectory(directory));
  EXPECT_EQ(versions.size(), 2003);
  EXPECT_EQ(built_count, 2003);

  EXPECT_EQ(build_catalog(), directory);
  EXPECT_EQ(built_count, 0);

  std::filesystem::resize_file(directory / "titles-0002000.catalog", 100);
  const auto partial_path = directory / "titles-0002000.catalog.tmp-123456";
  ASSERT_TRUE(WriteFileAtomically(partial_path, "partial"));
  build_catalog();
  EXPECT_EQ(built_count, 3);
  EXPECT_EQ(ListVersions(OpenCatalogDirectory(directory)), versions);
  EXPECT_FALSE(std::filesystem::exists(partial_path));

  spec.title_count = 1;
  EXPECT_NE(build_catalog(), directory);
}

TEST(GeneratedCatalog, ErrorsNameTheKeyAndTheValue) {
  const std::pair<GeneratedCatalogSpec, std::string> cases[] = {
      {{.byte_scale = 0}, "byte_scale is 0"},
      {{.title_count = 2'000'000}, "catalog.title_count is 2000000"},
      {{.min_duration = 9s, .max_duration = 8s}, "catalog.duration_s is [9, 8]"},
      {{.max_mean_rate = 100_Gbps}, "catalog.mean_rate is [2 Mb/s, 100 Gb/s]"},
      {{.ladder = {0.5, 1}}, "catalog.ladder is [0.5, 1]"},
      {{.frame_rate = std::numeric_limits<double>::quiet_NaN()}, "catalog.frame_rate is nan"},
      {{.keyframe_interval = 0s}, "catalog.keyframe_interval_s is 0"},
      {{.traces = {FrameIndex()}}, "catalog.traces[0]: frame_count is 0"}};
  for (const auto& [spec, expected] : cases) {
    EXPECT_THAT(GenerateTitles(spec).error().message, HasSubstr(expected));
  }
}

}  // namespace
}  // namespace wavelength
