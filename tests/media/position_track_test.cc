#include "media/position_track.h"

#include <gmock/gmock.h>

namespace wavelength {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

TEST(PositionTrackTest, PlaylistCoversTheTitleAndTheLargestWindow) {
  EXPECT_THAT(FormatPositionPlaylist(1s), HasSubstr("TARGETDURATION:4\n#EXTINF:4,\n0.vtt\n"));
  EXPECT_THAT(FormatPositionPlaylist(60s), EndsWith("\n174.vtt\n#EXT-X-ENDLIST\n"));
  EXPECT_THAT(FormatPositionPlaylist(61s), EndsWith("\n175.vtt\n#EXT-X-ENDLIST\n"));
  EXPECT_THAT(FormatPositionPlaylist(kMaxPositionTrackDuration),
              EndsWith("\n10959.vtt\n#EXT-X-ENDLIST\n"));
}

}  // namespace
}  // namespace wavelength
