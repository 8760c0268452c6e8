#include "ingest/picture_filters.h"

#include <algorithm>
#include <map>

#include "ingest/ffmpeg_process.h"

namespace wavelength {
namespace {

// The code points of ITU-T H.273, by FFmpeg's names.
using CodePoints = std::map<std::string_view, int>;
struct ColorProperty {
  std::string DisplayProperties::* field;
  std::string_view option;  // Of h264_metadata.
  CodePoints code_points;
};

std::vector<ColorProperty> ListColorProperties() {
  return {{&DisplayProperties::primaries,
           "colour_primaries",
           {{"bt709", 1},
            {"bt470m", 4},
            {"bt470bg", 5},
            {"smpte170m", 6},
            {"smpte240m", 7},
            {"film", 8},
            {"bt2020", 9},
            {"smpte428", 10},
            {"smpte431", 11},
            {"smpte432", 12}}},
          {&DisplayProperties::transfer,
           "transfer_characteristics",
           {{"bt709", 1},
            {"bt470m", 4},
            {"bt470bg", 5},
            {"smpte170m", 6},
            {"smpte240m", 7},
            {"linear", 8},
            {"iec61966-2-4", 11},
            {"iec61966-2-1", 13},
            {"bt2020-10", 14},
            {"bt2020-12", 15},
            {"smpte2084", 16},
            {"arib-std-b67", 18}}},
          {&DisplayProperties::matrix,
           "matrix_coefficients",
           {{"gbr", 0},
            {"bt709", 1},
            {"fcc", 4},
            {"bt470bg", 5},
            {"smpte170m", 6},
            {"smpte240m", 7},
            {"ycgco", 8},
            {"bt2020nc", 9},
            {"bt2020c", 10}}},
          {&DisplayProperties::range, "video_full_range_flag", {{"tv", 0}, {"pc", 1}}}};
}

Result<DisplayProperties> ProbeBitstream(const SourceMedia& source,
                                         const std::filesystem::path& scratch_file) {
  WL_RETURN_IF_ERROR(
      FfmpegCommand("ffmpeg")
          .AddInput(source.path, source.probe_size)
          .AddArguments({"-map", fmt::format("0:{}", source.video.stream_index), "-c", "copy"})
          .AddArguments({"-nostdin", "-frames:v", "25", "-f", "h264"})
          .AddOutput(scratch_file)
          .Run());
  WL_ASSIGN_OR_RETURN(const SourceMedia copy, ProbeSource(scratch_file));
  return copy.display;
}

}  // namespace

std::string BuildColorFilters(const SourceMedia& source) {
  const DisplayProperties& display = source.display;
  if (display.transfer == "smpte2084" || display.transfer == "arib-std-b67") {
    // ITU-R BT.2100 defines both transfer functions with the primaries and the matrix of BT.2020.
    return fmt::format(
        "setparams=color_trc={}:color_primaries={}:colorspace={},zscale=t=linear,format=gbrpf32le,"
        "zscale=p=bt709,tonemap=hable,zscale=t=bt709:m=bt709:r=tv,format=yuv420p",
        display.transfer, display.primaries.empty() ? "bt2020" : display.primaries,
        display.matrix.empty() && !source.IsRgb() ? "bt2020nc" : "auto");
  }
  if (!source.IsRgb()) return "format=yuv420p";
  return "scale=out_color_matrix=bt709:out_range=tv,format=yuv420p,setparams=colorspace=bt709:"
         "range=tv";
}

Result<std::string> BuildDisplayBitstreamFilter(const SourceMedia& source,
                                                const std::filesystem::path& scratch_file) {
  const DisplayProperties& expected = source.display;
  WL_ASSIGN_OR_RETURN(const DisplayProperties actual, ProbeBitstream(source, scratch_file));
  std::vector<std::string> options;
  if (std::string ratio = expected.sample_aspect_ratio;
      !ratio.empty() && ratio != actual.sample_aspect_ratio) {
    std::ranges::replace(ratio, ':', '/');
    options.push_back("sample_aspect_ratio=" + ratio);
  }
  for (const auto& [field, option, code_points] : ListColorProperties()) {
    const auto code_point = code_points.find(expected.*field);
    if (code_point == code_points.end() || expected.*field == actual.*field) continue;
    options.push_back(fmt::format("{}={}", option, code_point->second));
  }
  return options.empty() ? "null" : fmt::format("h264_metadata={}", fmt::join(options, ":"));
}

}  // namespace wavelength
