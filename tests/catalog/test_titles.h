#pragma once

#include "catalog/catalog_file.h"
#include "tests/smoothing/test_frames.h"

namespace wavelength {

inline PrecomputedTitle MakeShortTitle(TitleMetadata metadata) {
  const std::vector renditions{MakeConstantRateFrames(6s, 1_Mbps),
                               MakeConstantRateFrames(6s, 200_kbps)};
  return PrecomputeTitle(std::move(metadata), renditions).value();
}

}  // namespace wavelength
