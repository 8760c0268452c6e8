#include <gtest/gtest.h>

#include "admission/playback_position.h"
#include "catalog/generated_catalog.h"

namespace wavelength {
namespace {

TEST(SpliceLimitTest, AlternatingSwitchesEndWithADowngrade) {
  const TitleList titles =
      GenerateTitles({.title_count = 1, .min_duration = 4h, .max_duration = 4h}).value();
  const PlannedStream stream{.ladder = titles[0]->renditions()};
  ASSERT_GT(stream.ladder[0].keyframes().size(), kMaxSpliceCount + 100);
  PlaybackPosition position = MakeStartPosition(stream, 0s);
  const auto switch_rendition = [&](uint32_t rendition) {
    position.offset = position.min_switch_offset = position.splices.back().stream_offset + 1_B;
    const std::optional<PlaybackPosition> next = SwitchRendition(stream, position, rendition);
    if (next) position = *next;
    return next.has_value();
  };
  while (switch_rendition(1) && switch_rendition(0)) {
  }
  EXPECT_EQ(position.splices.size(), kMaxSpliceCount);
  EXPECT_TRUE(switch_rendition(2));
}

}  // namespace
}  // namespace wavelength
