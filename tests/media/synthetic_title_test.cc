#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>

#include "base/file.h"
#include "media/frame_parser.h"
#include "media/media_source.h"
#include "smoothing/exact_curve.h"

namespace wavelength {
namespace {

constexpr uint64_t kTitleVersion = 77;
const FrameIndex kTrace{{0s, 1s, 2s, 3s, 4s}, {9000, 0, 300, 50'000, 700}, {0, 3}, 5s};
const std::vector<uint64_t> kPackedTrace = PackTrace(kTrace);

// Includes frames without payload and frames longer than the payload pattern.
SyntheticRecipe DrawRecipe(uint64_t seed) {
  Random random(seed);
  const auto frame_count = static_cast<uint32_t>(1 + random.DrawIndex(1 << (seed % 12)));
  const Bytes size(1 + random.DrawIndex(400'000));
  return {{seed,
           40ms * frame_count,
           frame_count,
           static_cast<uint32_t>(1 + random.DrawIndex(70)),
           {size, size / 20}},
          seed % 5 < 2 ? kPackedTrace : PackedTrace()};
}

std::vector<std::byte> ReadAll(const MediaSource& source) {
  std::vector<std::byte> bytes(source.size().count());
  source.Read(0_B, bytes).value();
  return bytes;
}

std::vector<ParsedFrame> ParseInChunks(const SyntheticRecipe& recipe,
                                       std::span<const std::byte> bytes) {
  const auto parser = MakeFrameParser(
      {true, kTitleVersion, recipe.parameters.frame_count, recipe.parameters.duration});
  std::vector<ParsedFrame> frames;
  Random random(bytes.size());
  while (!bytes.empty()) {
    std::span chunk = bytes.first(std::min(bytes.size(), random.DrawIndex(400)));
    bytes = bytes.subspan(chunk.size());
    while (const auto frame = parser->ParseNext(chunk)) frames.push_back(*frame);
  }
  if (const auto frame = parser->Finish()) frames.push_back(*frame);
  return frames;
}

TEST(SyntheticTitleTest, BytesParseIntoFrameIndex) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    const SyntheticRecipe recipe = DrawRecipe(seed);
    const int rendition = seed % 7 % 2;
    FrameIndex parsed{.duration = recipe.parameters.duration};
    for (const ParsedFrame& frame :
         ParseInChunks(recipe, ReadAll(*MakeSyntheticSource(recipe, kTitleVersion, rendition)))) {
      ASSERT_FALSE(frame.is_corrupt) << seed;
      ASSERT_EQ(frame.index, parsed.frame_count());
      ASSERT_EQ(frame.rendition, rendition);
      parsed.AppendFrame(frame.decode_time, frame.size.count(), frame.is_keyframe);
    }
    ASSERT_EQ(parsed, BuildSyntheticFrameIndex(recipe, rendition)) << seed;
    ASSERT_TRUE(ValidateFrameIndex(parsed));
    ASSERT_EQ(parsed.keyframes, BuildSyntheticFrameIndex(recipe, 1 - rendition).keyframes);
  }
}

TEST(SyntheticTitleTest, RandomAccessMatchesSequentialRead) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    const auto source = MakeSyntheticSource(DrawRecipe(seed), kTitleVersion, seed % 7 % 2);
    const std::vector<std::byte> expected = ReadAll(*source);
    Random random(seed);
    for (int read_index = 0; read_index < 50; ++read_index) {
      const size_t offset = random.DrawIndex(expected.size());
      std::vector<std::byte> actual(std::min<size_t>(expected.size() - offset, 2000));
      source->Read(Bytes(offset), actual).value();
      ASSERT_TRUE(std::equal(actual.begin(), actual.end(), expected.begin() + offset)) << seed;
    }
  }
}

TEST(SyntheticTitleTest, ParserDetectsAnyChangedByteTruncationAndWrongTitle) {
  const SyntheticRecipe recipe{{1, 1s, 6, 3, {600_B}}};
  const auto is_corrupt = [&](std::span<const std::byte> bytes) {
    return std::ranges::any_of(ParseInChunks(recipe, bytes), &ParsedFrame::is_corrupt);
  };
  std::vector<std::byte> bytes = ReadAll(*MakeSyntheticSource(recipe, kTitleVersion, 0));
  for (std::byte& byte : bytes) {
    byte ^= std::byte{4};
    EXPECT_TRUE(is_corrupt(bytes));
    byte ^= std::byte{4};
  }
  EXPECT_TRUE(is_corrupt(std::span(bytes).first(599)));
  EXPECT_TRUE(is_corrupt(ReadAll(*MakeSyntheticSource(recipe, kTitleVersion + 1, 0))));
}

TEST(SyntheticTitleTest, TraceCopyIsRepeatedAndRescaled) {
  const SyntheticRecipe recipe{{kUnrotatedTraceSeed, 10s, 10, 0, {240'180_B}}, kPackedTrace};
  const FrameIndex index = BuildSyntheticFrameIndex(recipe, 0);
  EXPECT_THAT(index.keyframes, testing::ElementsAre(0, 3, 5, 8));
  for (size_t frame = 0; frame < 10; ++frame) {
    EXPECT_EQ(index.frame_sizes[frame], 16 + 2 * (kTrace.frame_sizes[frame % 5] + 1));
  }
}

// Stored catalogs depend on these values.
TEST(SyntheticTitleTest, FrameSizesAreStable) {
  const auto hash_sizes = [](PackedTrace trace) {
    const FrameIndex index = BuildSyntheticFrameIndex({{5, 600s, 18'000, 60, {150_MiB}}, trace}, 0);
    return std::accumulate(index.frame_sizes.begin(), index.frame_sizes.end(), uint64_t{0},
                           DeriveSeed);
  };
  EXPECT_EQ(hash_sizes({}), 2575070533584555946U);
  EXPECT_EQ(hash_sizes(kPackedTrace), 11748353850251898113U);
}

TEST(SyntheticTitleTest, MedianTitleNeedsTwiceItsMeanRateWithEightSecondsOfBuffer) {
  std::vector<double> ratios;
  for (uint64_t seed = 0; seed < 21; ++seed) {
    const FrameIndex index =
        BuildSyntheticFrameIndex({{seed, 1h, 108'000, 60, {2_Mbps * Duration(1h)}}}, 0);
    ratios.push_back(ComputeMinRate(index, 2_Mbps * Duration(8s)).value() / 2_Mbps);
  }
  std::ranges::sort(ratios);
  EXPECT_NEAR(ratios[10], 2, 0.3);
}

}  // namespace
}  // namespace wavelength
