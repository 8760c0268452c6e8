#include "media/curve_report.h"

#include <algorithm>
#include <bit>
#include <boost/json/value.hpp>

#include "base/unit_text.h"
#include "smoothing/exact_curve.h"

namespace wavelength {
namespace {

// Maps buffer sizes logarithmically, and rates linearly, to the plot area of the SVG.
class PlotAxes {
 public:
  static constexpr double kLeft = 90, kRight = 750, kTop = 50, kBottom = 410;

  explicit PlotAxes(const CurveReport& report)
      : min_exponent_(std::floor(std::log2(report.max_frame_size.count()))),
        max_exponent_(std::floor(std::log2(report.points.back().buffer_size.count())) + 1) {
    const Rate top_rate = std::max({report.points.front().min_rate, report.mean_rate, Rate(10)});
    rate_step_ = Rate(std::llround(std::pow(10, std::floor(std::log10(top_rate.count())))));
    if (top_rate < rate_step_ * 4) rate_step_ = rate_step_ / 2;
    max_rate_ = rate_step_ * (top_rate.count() / rate_step_.count() + 1);
  }

  double MapBufferSize(Bytes size) const {
    const double fraction =
        (std::log2(size.count()) - min_exponent_) / (max_exponent_ - min_exponent_);
    return std::lerp(kLeft, kRight, std::min(fraction, 1.0));
  }

  double MapRate(Rate rate) const { return std::lerp(kBottom, kTop, rate / max_rate_); }

  std::string FormatGrid() const {
    std::string svg;
    for (Rate rate; rate <= max_rate_; rate += rate_step_) {
      svg += fmt::format(R"(<path d="M{0} {2:.1f}H{1}" stroke="#ddd"/>)"
                         R"(<text x="{0}" y="{2:.1f}" dx="-8" dy="4" text-anchor="end">{3}</text>)",
                         kLeft, kRight, MapRate(rate), FormatRate(rate));
    }
    for (int exponent = min_exponent_; exponent <= max_exponent_; exponent += 2) {
      const Bytes size(int64_t{1} << exponent);
      svg += fmt::format(R"(<path d="M{2:.1f} {0}V{1}" stroke="#ddd"/>)"
                         R"(<text x="{2:.1f}" y="{1}" dy="20" text-anchor="middle">{3}</text>)",
                         kTop, kBottom, MapBufferSize(size), FormatBytes(size));
    }
    return svg;
  }

 private:
  int min_exponent_;
  int max_exponent_;
  Rate rate_step_;
  Rate max_rate_;
};

}  // namespace

Result<CurveReport> ComputeCurveReport(const FrameIndex& frames,
                                       std::optional<Bytes> requested_buffer_size) {
  const Bytes total_size = frames.ComputeTotalSize();
  CurveReport report{.frame_count = frames.frame_count(),
                     .duration = frames.duration,
                     .mean_rate = total_size / frames.duration,
                     .max_frame_size = Bytes(std::ranges::max(frames.frame_sizes))};
  const auto compute_point = [&](Bytes size) {
    return CurveReport::Point{size, ComputeMinRate(frames, size).value()};
  };
  if (requested_buffer_size) {
    if (*requested_buffer_size < report.max_frame_size) {
      return MakeInvalidArgument("a buffer of {} bytes cannot hold the largest frame, {} bytes",
                                 requested_buffer_size->count(), report.max_frame_size.count());
    }
    report.requested_point = compute_point(*requested_buffer_size);
  }
  Bytes size = report.max_frame_size;
  do {
    report.points.push_back(compute_point(size));
    size = Bytes(std::bit_ceil<uint64_t>(size.count() + 1));
  } while (size < total_size);
  return report;
}

std::string FormatCurveTable(const CurveReport& report) {
  std::string table = fmt::format(
      "{} frames, {:.2f} s, mean rate {}, largest frame {}\n\n{:>12}{:>16}{:>16}{:>12}\n",
      report.frame_count, ToSeconds(report.duration), FormatRate(report.mean_rate),
      FormatBytes(report.max_frame_size), "buffer", "minimum rate", "bits/s", "rate/mean");
  for (const auto& [size, rate] :
       report.requested_point ? std::vector{*report.requested_point} : report.points) {
    table += fmt::format("{:>12}{:>16}{:>16}{:>12.2f}\n", FormatBytes(size), FormatRate(rate),
                         rate.count(), rate / report.mean_rate);
  }
  return table;
}

boost::json::object FormatCurveJson(const CurveReport& report) {
  const auto format_point = [](const CurveReport::Point& point) {
    return boost::json::object{{"buffer_bytes", point.buffer_size.count()},
                               {"min_rate_bps", point.min_rate.count()}};
  };
  boost::json::object json;
  if (report.requested_point) json = format_point(*report.requested_point);
  json["frame_count"] = report.frame_count;
  json["duration_s"] = ToSeconds(report.duration);
  json["mean_rate_bps"] = report.mean_rate.count();
  json["max_frame_bytes"] = report.max_frame_size.count();
  boost::json::array& points = json["curve"].emplace_array();
  for (const CurveReport::Point& point : report.points) points.push_back(format_point(point));
  return json;
}

std::string FormatCurveSvg(const CurveReport& report) {
  const PlotAxes axes(report);
  std::string points;
  for (const auto& [size, rate] : report.points) {
    points += fmt::format("{:.1f},{:.1f} ", axes.MapBufferSize(size), axes.MapRate(rate));
  }
  std::string marker;
  if (const auto& point = report.requested_point) {
    marker =
        fmt::format(R"(<circle cx="{0:.1f}" cy="{1:.1f}" r="5" fill="#0b62c4"/>)"
                    R"(<text x="{0:.1f}" y="{1:.1f}" dy="-14" text-anchor="middle">{2}</text>)",
                    axes.MapBufferSize(point->buffer_size), axes.MapRate(point->min_rate),
                    FormatRate(point->min_rate));
  }
  return fmt::format(
      R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 800 470" font-family="sans-serif"
 font-size="13"><rect width="800" height="470" fill="white"/>
<text x="{left}" y="30" font-size="17">Minimum constant rate by buffer size</text>
<text x="{right}" y="30" text-anchor="end" fill="#b45309">Dashed: mean rate, {mean_rate}</text>
<text x="420" y="458" text-anchor="middle">Buffer size</text>
{grid}
<path d="M{left} {mean_y:.1f}H{right}" stroke="#b45309" stroke-dasharray="6 4"/>
<polyline points="{points}" fill="none" stroke="#0b62c4" stroke-width="2"/>
{marker}</svg>
)",
      fmt::arg("left", PlotAxes::kLeft), fmt::arg("right", PlotAxes::kRight),
      fmt::arg("mean_rate", FormatRate(report.mean_rate)), fmt::arg("grid", axes.FormatGrid()),
      fmt::arg("mean_y", axes.MapRate(report.mean_rate)), fmt::arg("points", points),
      fmt::arg("marker", marker));
}

}  // namespace wavelength
