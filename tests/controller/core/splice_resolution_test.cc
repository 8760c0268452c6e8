#include "controller/core/splice_resolution.h"

#include <gtest/gtest.h>

#include "admission/playback_position.h"
#include "admission/reservation_codec.h"
#include "base/random.h"
#include "catalog/generated_catalog.h"

namespace wavelength {
namespace {

// Each pair is a stream offset and a rendition.
SpliceList MakeSplices(std::initializer_list<std::pair<int, int>> pairs) {
  SpliceList splices;
  for (const auto& [offset, rendition] : pairs) {
    splices.emplace_back().set_stream_offset(offset);
    splices.back().set_rendition(rendition);
  }
  return splices;
}

std::optional<int> ResolveLastRendition(const SpliceList& current,
                                        const std::vector<SpliceList>& previous, int offset,
                                        std::optional<int> rendition = std::nullopt) {
  const auto splices =
      ResolveSplices(current, previous, {.offset = Bytes(offset), .rendition = rendition});
  return splices ? std::optional<int>(splices->back().rendition()) : std::nullopt;
}

TEST(SpliceResolutionTest, BareOffsetPastAnUnresolvedSwitchIsNotGuessed) {
  const SpliceList current = MakeSplices({{0, 0}, {100, 1}});
  const SpliceList previous = MakeSplices({{0, 0}});
  EXPECT_EQ(ResolveLastRendition(current, {previous}, 100), 1);
  EXPECT_EQ(ResolveLastRendition(current, {previous}, 101), std::nullopt);
  EXPECT_EQ(ResolveLastRendition(current, {}, 101), 1);
}

TEST(SpliceResolutionTest, RenditionDecidesBetweenTwoSwitches) {
  const SpliceList current = MakeSplices({{0, 0}, {200, 2}});
  const SpliceList previous = MakeSplices({{0, 0}, {100, 1}});
  EXPECT_EQ(ResolveLastRendition(current, {previous}, 150, 0), 2);
  EXPECT_EQ(ResolveLastRendition(current, {previous}, 150, 1), 1);
  EXPECT_EQ(ResolveLastRendition(current, {previous}, 250, 0), std::nullopt);
}

TEST(SpliceResolutionTest, RenditionDecidesBetweenTheHistoriesOfSuccessiveSwitches) {
  std::vector<SpliceList> previous;
  const SpliceList current = MakeSplices({{0, 3}});
  RecordSwitch(MakeSplices({{0, 1}}), MakeSplices({{0, 2}}), previous);
  RecordSwitch(MakeSplices({{0, 2}}), current, previous);
  for (const int rendition : {1, 2, 3}) {
    EXPECT_EQ(ResolveLastRendition(current, previous, 100, rendition), rendition);
  }
  EXPECT_EQ(ResolveLastRendition(current, previous, 0), 3);
  EXPECT_EQ(ResolveLastRendition(current, previous, 100, 0), std::nullopt);
}

TEST(SpliceResolutionTest, HistoriesAreNotRepeated) {
  std::vector<SpliceList> previous;
  for (int i = 0; i < 10; ++i) {
    RecordSwitch(MakeSplices({{0, i % 2}}), MakeSplices({{0, 1 - i % 2}}), previous);
    ASSERT_EQ(previous.size(), 1);
    EXPECT_EQ(previous[0][0].rendition(), i % 2);
  }
}

// `switch_unresolved` is impossible for a client that names its rendition, whichever plan it got.
TEST(SpliceResolutionTest, RenditionResolvesEverySwitchThatThePlannerMakes) {
  GeneratedCatalogSpec spec;
  spec.min_duration = spec.max_duration = 30s;
  const auto title = GenerateTitles(spec).value().front();
  const PlannedStream stream{.ladder = title->renditions()};
  const auto encode_splices = [&](const PlaybackPosition& position) {
    SpliceList splices;
    for (const StreamSplice& splice : position.splices) {
      splices.push_back(EncodeSplice(stream.ladder, splice));
    }
    return splices;
  };
  const auto truncate_splices = [](SpliceList splices, Bytes offset) {
    while (Bytes(splices.back().stream_offset()) >= offset) splices.pop_back();
    return splices;
  };
  Random random(1);
  const auto draw_offset = [&] {
    return 1_B * random.DrawIndex(stream.ladder.back().size().count());
  };

  PlaybackPosition position = MakeStartPosition(stream, 0s);
  for (int i = 0; i < 20'000; ++i) {
    position.min_switch_offset = random.DrawBernoulli(0.05) ? 0_B : draw_offset();
    const auto next = SwitchRendition(stream, position, random.DrawIndex(stream.ladder.size()));
    if (!next) continue;
    const SpliceList previous = encode_splices(std::exchange(position, *next));
    const SpliceList current = encode_splices(position);
    for (const SpliceList& sent : {previous, current}) {
      const Bytes offset = draw_offset() + 1_B;
      const SpliceList received = truncate_splices(sent, offset);
      const auto resolved = ResolveSplices(
          current, {&previous, 1}, {.offset = offset, .rendition = received.back().rendition()});
      ASSERT_TRUE(resolved);
      ASSERT_TRUE(HaveSameLastSplice(truncate_splices(*resolved, offset), received));
    }
  }
}

}  // namespace
}  // namespace wavelength
