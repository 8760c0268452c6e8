// Drives random playbacks through the joins, checks each result frame by frame, and reports the
// time, rates and prefix lengths.
//
//   join_benchmark BYTE_SCALE KEYFRAME_SPACING_S [TRACE...]
#include <algorithm>
#include <array>
#include <numeric>

#include "base/percentile.h"
#include "base/unit_text.h"
#include "catalog/title_generator.h"
#include "media/trace.h"
#include "tests/smoothing/playback_model.h"

namespace wavelength {
namespace {

constexpr size_t kTitleCount = 14;
constexpr int kRequestsPerTitle = 200;

struct EventSamples {
  int refusal_count = 0;
  std::vector<double> send_microseconds;
  std::vector<double> fetch_microseconds;
  std::vector<double> point_counts;
  std::vector<double> peak_ratios;    // The prefix's peak rate over the rendition's mean rate.
  std::vector<double> floor_seconds;  // The startup delay at the curve rate.
};

std::string FormatMeanAndP99(std::vector<double> values) {
  if (values.empty()) return "-";
  const double mean = std::reduce(values.begin(), values.end()) / values.size();
  return fmt::format("{:.2f}/{:.2f}", mean, ComputePercentile(values, 990));
}

// The frame-by-frame checks empty the caches, so an untimed call comes first.
auto MeasureCall(std::vector<double>& microseconds, const auto& function) {
  function();
  const auto start = std::chrono::steady_clock::now();
  auto result = function();
  microseconds.push_back((std::chrono::steady_clock::now() - start) / 1.0us);
  return result;
}

std::optional<SendJoin> SampleJoin(const ModelTitle& title, SendJoinRequest request,
                                   Bytes relay_share, EventSamples& samples) {
  const Rendition& rendition = title.ladder[request.splices.back().rendition];
  if (request.client_buffer_size < rendition.min_buffer_size()) return std::nullopt;
  auto join = MeasureCall(samples.send_microseconds,
                          [&] { return JoinSendSchedule(title.ladder, request); });
  if (!join) {
    // A request is refused needlessly only if the client has video left to play.
    const auto frames = ListStreamFrames(title, request.splices);
    const auto missing =
        std::ranges::upper_bound(frames, request.sent_offset, {}, &StreamFrame::end_offset);
    samples.refusal_count += missing->decode_time - request.clock >= kFirstFrameGuardTime;
    return std::nullopt;
  }
  const HopSchedule& send = join->schedule;
  const StoredSchedule& stored =
      rendition.schedules()[*rendition.FindScheduleIndex(request.client_buffer_size + relay_share)];
  const HopSchedule fetch =
      MeasureCall(samples.fetch_microseconds, [&] { return JoinFetchSchedule(send, stored, 0_B); });
  CheckSendSchedule(title, request, send).value();
  CheckFetchSchedule(send, fetch, ComputeRelayBufferSize(send, stored, 0_B, kDefaultOriginLead, 0s),
                     0s)
      .value();

  samples.point_counts.push_back(send.prefix.size());
  samples.peak_ratios.push_back(ComputePeakRate(send.prefix) / rendition.mean_rate());
  if (!request.is_clock_running) {
    request.max_rate = send.stored->curve_rate();
    if (const auto slow = JoinSendSchedule(title.ladder, request)) {
      samples.floor_seconds.push_back(ToSeconds(slow->startup_delay));
    }
  }
  return join;
}

template <typename... Cells>
void PrintRow(const Cells&... cells) {
  fmt::print("{:9}{:9}{:>6}{:>8}{:>15}{:>12}{:>13}{:>13}{:>15}\n", cells...);
}

void ReportBufferSize(std::span<const ModelTitle> titles, Bytes buffer_size, double byte_scale) {
  std::array<EventSamples, kPlaybackEventCount> samples_by_event;
  Random random(1);
  for (const ModelTitle& title : titles) {
    RandomPlayback playback(title.ladder, buffer_size.ScaleBy(byte_scale), random);
    for (int step = 0; step < kRequestsPerTitle; ++step) {
      const size_t event = playback.is_playing() ? random.DrawIndex(kPlaybackEventCount) : 0;
      const SendJoinRequest request = playback.DrawRequest(static_cast<PlaybackEvent>(event));
      const auto join =
          SampleJoin(title, request, (4_MiB).ScaleBy(byte_scale), samples_by_event[event]);
      if (join) playback.AcceptJoin(*join);
    }
  }
  constexpr std::array kEventNames = {"seek", "resume", "failover", "switch"};
  for (size_t event = 0; event < kPlaybackEventCount; ++event) {
    const EventSamples& samples = samples_by_event[event];
    PrintRow(FormatBytes(buffer_size), kEventNames[event], samples.point_counts.size(),
             samples.refusal_count, FormatMeanAndP99(samples.send_microseconds),
             FormatMeanAndP99(samples.fetch_microseconds), FormatMeanAndP99(samples.point_counts),
             FormatMeanAndP99(samples.peak_ratios), FormatMeanAndP99(samples.floor_seconds));
  }
}

std::vector<ModelTitle> BuildTitles(const GeneratedCatalogSpec& spec,
                                    const PrecomputeOptions& options) {
  ValidateCatalogSpec(spec).value();
  const TitleGenerator generator(spec);
  std::vector<ModelTitle> titles;
  titles.reserve(kTitleCount);
  for (size_t index = 0; index < kTitleCount; ++index) {
    titles.emplace_back(generator.BuildFrameIndices(generator.DrawRecipe(index)), options);
  }
  return titles;
}

}  // namespace
}  // namespace wavelength

int main(int argc, char** argv) {
  using namespace wavelength;
  if (argc < 3) {
    fmt::print(stderr, "usage: join_benchmark BYTE_SCALE KEYFRAME_SPACING_S [TRACE...]\n");
    return 2;
  }
  GeneratedCatalogSpec spec{.byte_scale = std::stod(argv[1])};
  for (int index = 3; index < argc; ++index) spec.traces.push_back(LoadTrace(argv[index]).value());
  const auto titles = BuildTitles(spec, {spec.byte_scale, FromSeconds(std::stod(argv[2]))});
  Bytes stored_size;
  for (const ModelTitle& title : titles) stored_size += Bytes(ViewAsBytes(title.words).size());
  fmt::print("{} stored for each title; cells are mean/p99\n",
             FormatBytes(stored_size / titles.size()));
  PrintRow("buffer", "event", "joins", "refused", "send us", "fetch us", "points", "peak/mean",
           "floor delay s");
  for (const Bytes buffer_size : {512_KiB, 1_MiB, 4_MiB, 32_MiB}) {
    ReportBufferSize(titles, buffer_size, spec.byte_scale);
  }
}
