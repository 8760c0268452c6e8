#include "base/file.h"
#include "base/unit_text.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "media/curve_report.h"
#include "media/trace.h"
#include "protocol/json_text.h"

namespace wavelength {
namespace {

struct CurveOptions {
  std::string trace_file;
  TraceOptions trace;
  std::optional<std::string> buffer_size;
  std::string plot_file;
  bool prints_json = false;
};

Status RunCurve(const CurveOptions& options) {
  std::optional<Bytes> buffer_size;
  if (options.buffer_size) {
    const Result<Bytes> parsed = ParseBytes(*options.buffer_size);
    if (!parsed) return parsed.error().WithContext("--buffer");
    buffer_size = *parsed;
  }
  WL_ASSIGN_OR_RETURN(const FrameIndex frames, LoadTrace(options.trace_file, options.trace));
  WL_ASSIGN_OR_RETURN(const CurveReport report, ComputeCurveReport(frames, buffer_size));
  if (!options.plot_file.empty()) {
    WL_RETURN_IF_ERROR(
        WriteFileAtomically(options.plot_file, FormatCurveSvg(report), {.sync = false}));
  }
  fmt::print("{}", options.prints_json ? FormatJson(FormatCurveJson(report)) + '\n'
                                       : FormatCurveTable(report));
  return {};
}

CommandAction ConfigureCurve(CLI::App& command) {
  auto options = std::make_shared<CurveOptions>();
  command
      .add_option("TRACE", options->trace_file,
                  "Frame sizes: a time_s,size_bytes,keyframe table, or the output of ffprobe")
      ->required();
  command.add_option("--buffer", options->buffer_size, "Print the rate for this size, as in 4MiB")
      ->type_name("BYTES");
  command.add_option("--frame-rate", options->trace.frame_rate,
                     "Frames per second of a trace without times (default: 25)");
  command.add_option("--plot", options->plot_file, "Also draw the curve")->type_name("FILE.svg");
  AddJsonFlag(command, options->prints_json);
  return [options] { return RunCurve(*options); };
}

const CommandRegistration kCurve("curve", "Print the least rate for each buffer size of a trace",
                                 ConfigureCurve);

}  // namespace
}  // namespace wavelength
