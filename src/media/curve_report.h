#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <string>
#include <vector>

#include "smoothing/frame_index.h"

namespace wavelength {

// The exact trade-off between buffer size and rate of one trace, without guard time.
struct CurveReport {
  struct Point {
    Bytes buffer_size;
    Rate min_rate;
  };

  size_t frame_count = 0;
  Duration duration{};
  Rate mean_rate;
  Bytes max_frame_size;
  std::vector<Point> points;  // For the largest frame, then each power of two below the total size.
  std::optional<Point> requested_point;
};

// Fails if `requested_buffer_size` is smaller than a frame.
Result<CurveReport> ComputeCurveReport(const FrameIndex& frames,
                                       std::optional<Bytes> requested_buffer_size);

std::string FormatCurveTable(const CurveReport& report);
boost::json::object FormatCurveJson(const CurveReport& report);
std::string FormatCurveSvg(const CurveReport& report);

}  // namespace wavelength
