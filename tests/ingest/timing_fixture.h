#pragma once

#include "tests/ingest/media_fixture.h"

namespace wavelength {

// A part has a flash and a tone from 2 s to 3 s of its 4 s.
inline constexpr char kPartFunction[] = R"(append_part() {
      generate -f lavfi -i "color=black:s=64x36:r=25:d=4,negate=enable='between(t,2,3)'" \
          -f lavfi -i "aevalsrc='between(t,2,3)*sin(3000*t)':s=48000:d=$2" $3 -output_ts_offset $1 - >> $input
    }
    )";

class SourceTimingTest : public MediaFixture {
 protected:
  // The times in the top rendition at which the filter's condition ends, without that at its end.
  std::vector<double> DetectEnds(std::string_view filter, std::string_view name) const {
    std::istringstream output(
        RunScript(fmt::format("ffmpeg -i title/rendition-0.ts {} -f null - 2>&1 | grep -oP "
                              "'{}_end: ?\\K[0-9.]+' | head -2",
                              filter, name)));
    return {std::istream_iterator<double>(output), {}};
  }

  double GetFirstTime(std::string_view streams) const {
    return std::stod(ProbeValues(streams, "packet=pts_time").front());
  }
  double GetLastTime(std::string_view streams) const {
    return std::stod(ProbeValues(streams, "packet=pts_time").back());
  }

  void ExpectTwoPartsInSync(std::initializer_list<std::string_view> names) {
    const auto title = BuildTitle(names).value();
    EXPECT_EQ(title->frame_count(), 200);
    EXPECT_NEAR(ToSeconds(title->duration()), 8, 0.15);
    EXPECT_NEAR(GetLastTime("a"), GetLastTime("v"), 0.2);
    const std::vector<double> flashes = DetectEnds("-vf blackdetect=d=0.5", "black");
    ASSERT_THAT(flashes,
                testing::ElementsAre(testing::DoubleNear(2, 0.1), testing::DoubleNear(6, 0.15)));
    EXPECT_THAT(DetectEnds("-af aresample=async=1:first_pts=0,silencedetect=d=0.5", "silence"),
                testing::ElementsAre(testing::DoubleNear(flashes[0], 0.04),
                                     testing::DoubleNear(flashes[1], 0.04)));
    EXPECT_THAT(warnings_, testing::Each(testing::HasSubstr("discontinuit")));
  }
};

}  // namespace wavelength
