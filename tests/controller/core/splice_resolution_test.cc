#include "controller/core/splice_resolution.h"

#include <gtest/gtest.h>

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

std::optional<int> ResolveLastRendition(const SpliceList& current, const SpliceList& previous,
                                        int offset, std::optional<int> rendition = std::nullopt) {
  const auto splices =
      ResolveSplices(current, previous, {.offset = Bytes(offset), .rendition = rendition});
  return splices ? std::optional<int>(splices->back().rendition()) : std::nullopt;
}

TEST(SpliceResolutionTest, BareOffsetPastAnUnresolvedSwitchIsNotGuessed) {
  const SpliceList current = MakeSplices({{0, 0}, {100, 1}});
  const SpliceList previous = MakeSplices({{0, 0}});
  EXPECT_EQ(ResolveLastRendition(current, previous, 100), 1);
  EXPECT_EQ(ResolveLastRendition(current, previous, 101), std::nullopt);
  EXPECT_EQ(ResolveLastRendition(current, {}, 101), 1);
}

TEST(SpliceResolutionTest, RenditionDecidesBetweenTwoSwitches) {
  const SpliceList current = MakeSplices({{0, 0}, {200, 2}});
  const SpliceList previous = MakeSplices({{0, 0}, {100, 1}});
  EXPECT_EQ(ResolveLastRendition(current, previous, 150, 0), 2);
  EXPECT_EQ(ResolveLastRendition(current, previous, 150, 1), 1);
  EXPECT_EQ(ResolveLastRendition(current, previous, 250, 0), std::nullopt);
}

}  // namespace
}  // namespace wavelength
