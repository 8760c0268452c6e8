#include "media/trace.h"

#include <algorithm>

#include "base/file.h"
#include "base/standard_streams.h"
#include "base/table_reader.h"
#include "media/trace_record.h"

namespace wavelength {
namespace {

constexpr double kDefaultFrameRate = 25;
constexpr Duration kDefaultKeyframeInterval = 2s;
// H.264 displays a frame at most this many frames from its position in decode order.
constexpr size_t kMaxReorderCount = 16;

using Records = std::vector<TraceRecord>;

// Returns one time column in ascending order, or nothing if the column is absent. A container may
// omit the times of the few frames at either end that a decoder reorders; those are extrapolated.
std::vector<double> CollectTimes(const Records& records,
                                 std::optional<double> TraceRecord::* column) {
  std::vector<double> times;
  size_t leading_count = 0;
  for (const TraceRecord& record : records) {
    if (record.*column) times.push_back(*(record.*column));
    leading_count += times.empty();
  }
  std::ranges::sort(times);
  if (times.size() == records.size()) return times;
  if (times.size() < 2 || records.size() - times.size() > kMaxReorderCount) return {};
  const double interval = times[1] - times[0];
  for (; leading_count > 0; --leading_count) times.insert(times.begin(), times[0] - interval);
  while (times.size() < records.size()) times.push_back(times.back() + interval);
  return times;
}

// A constant-rate trace that is cut in decode order lacks some display times just before its end.
void CloseTrailingGaps(std::vector<double>& times) {
  if (times.size() < 2 * kMaxReorderCount) return;
  const size_t regular_count = times.size() - kMaxReorderCount;
  const double interval = (times[regular_count - 1] - times[0]) / (regular_count - 1);
  for (size_t index = 1; index < regular_count; ++index) {
    if (std::abs(times[index] - times[index - 1] - interval) > interval / 10) return;
  }
  for (size_t index = regular_count; index < times.size(); ++index) {
    if (times[index] - times[index - 1] > 1.5 * interval)
      times[index] = times[index - 1] + interval;
  }
}

Result<std::vector<double>> ChooseDecodeTimes(const Records& records, const TraceOptions& options,
                                              std::vector<std::string>& warnings) {
  std::vector<double> times = CollectTimes(records, &TraceRecord::decode_time);
  if (times.empty() || std::ranges::adjacent_find(times) != times.end()) {
    std::vector<double> display_times = CollectTimes(records, &TraceRecord::display_time);
    CloseTrailingGaps(display_times);
    if (!display_times.empty()) times = std::move(display_times);
  }
  if (const auto repeated = std::ranges::adjacent_find(times); repeated != times.end()) {
    return MakeInvalidArgument("two frames have the time {} s; a trace holds one video stream",
                               *repeated);
  }
  if (!times.empty()) return times;

  const double frame_rate = options.frame_rate.value_or(kDefaultFrameRate);
  if (!(frame_rate >= 0.01 && frame_rate <= 1000)) {
    return MakeInvalidArgument("frame rate {} is not between 0.01 and 1000", frame_rate);
  }
  if (!options.frame_rate) {
    warnings.push_back(fmt::format("no time_s column; assuming {} frames a second", frame_rate));
  }
  for (size_t index = 0; index < records.size(); ++index) times.push_back(index / frame_rate);
  return times;
}

}  // namespace

Duration ExtrapolateDuration(std::span<const Duration> decode_times) {
  if (decode_times.size() == 1) return FromSeconds(1 / kDefaultFrameRate);
  return decode_times.back() + decode_times.back() / (std::ssize(decode_times) - 1);
}

Result<ImportedTrace> ParseTrace(std::string_view text, const TraceOptions& options) {
  text = RemoveByteOrderMark(text);
  const bool is_table = !IsFfprobeTrace(text);
  WL_ASSIGN_OR_RETURN(const Records records,
                      is_table ? ParseTraceTable(text) : ParseFfprobeTrace(text));
  if (records.empty()) return MakeInvalidArgument("the trace has no video frames");
  if (is_table && !records[0].decode_time && !records[0].display_time && !options.frame_rate) {
    return MakeInvalidArgument("the header has no column time_s, and no frame rate is given");
  }

  ImportedTrace trace;
  WL_ASSIGN_OR_RETURN(const auto times, ChooseDecodeTimes(records, options, trace.warnings));
  if (!records[0].is_keyframe.has_value()) {
    trace.warnings.push_back(fmt::format("no keyframe column; assuming a keyframe every {} s",
                                         ToSeconds(kDefaultKeyframeInterval)));
  }
  FrameIndex& frames = trace.frames;
  for (size_t index = 0; index < records.size(); ++index) {
    const Duration time = FromSeconds(times[index] - times[0]);
    const bool is_keyframe =
        index == 0 ||
        records[index].is_keyframe.value_or(time - frames.decode_times[frames.keyframes.back()] >=
                                            kDefaultKeyframeInterval);
    frames.AppendFrame(time, records[index].size, is_keyframe);
  }
  frames.duration = ExtrapolateDuration(frames.decode_times);
  WL_RETURN_IF_ERROR(ValidateFrameIndex(frames));
  return trace;
}

Result<FrameIndex> LoadTrace(const std::filesystem::path& path, const TraceOptions& options) {
  WL_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  Result<ImportedTrace> trace = ParseTrace(text, options);
  if (!trace) return trace.error().WithContext(path.string());
  for (const std::string& warning : trace->warnings) {
    PrintDiagnostic("{}: {}\n", path.string(), warning);
  }
  return std::move(trace->frames);
}

}  // namespace wavelength
