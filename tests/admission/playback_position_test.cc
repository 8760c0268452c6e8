#include "admission/playback_position.h"

#include <gtest/gtest.h>

#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

// Otherwise a client's rendition could not tell which of two splice lists it has received.
TEST(SwitchRenditionTest, ReturnToAPlannedRenditionAddsNoSplice) {
  const PlannedStream stream{.ladder = GetTestTitles()[0]->renditions()};
  PlaybackPosition position = MakeStartPosition(stream, 0s);
  position.offset = position.min_switch_offset = 1_MiB;
  PlaybackPosition switched = SwitchRendition(stream, position, 2).value();
  switched.fetched_offset = 10_MiB;
  const PlaybackPosition restored = SwitchRendition(stream, switched, 0).value();
  EXPECT_EQ(restored.splices, position.splices);
  EXPECT_EQ(restored.fetched_offset, switched.splices.back().stream_offset);
}

}  // namespace
}  // namespace wavelength
