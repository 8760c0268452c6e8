// Prints the curves of a generated title and the schedules of one playback as "series,x,y" rows,
// which scripts/plot_smoothing draws.
#include "catalog/title_generator.h"
#include "smoothing/exact_curve.h"
#include "tests/smoothing/playback_model.h"

namespace wavelength {
namespace {

void PrintRow(std::string_view series, double x, double y) {
  fmt::print("{},{},{}\n", series, x, y);
}

void PrintCurves(const ModelTitle& title) {
  for (const StoredSchedule& stored : title.ladder[0].schedules()) {
    const Bytes size = stored.buffer_size();
    PrintRow("stored_curve", size / 1_MiB, stored.curve_rate() / 1_Mbps);
    PrintRow("exact_curve", size / 1_MiB, ComputeMinRate(title.frames[0], size).value() / 1_Mbps);
  }
}

void PrintPlayback(const ModelTitle& title) {
  const Rendition& rendition = title.ladder[0];
  const StreamSplice splice{.keyframe_index = 300};
  const SendJoinRequest request{.splices = {&splice, 1},
                                .clock = GetSpliceKeyframe(title.ladder, splice).time,
                                .client_buffer_size = 4_MiB};
  const HopSchedule send = JoinSendSchedule(title.ladder, request).value().schedule;
  const HopSchedule fetch =
      JoinFetchSchedule(send, rendition.schedules()[*rendition.FindScheduleIndex(8_MiB)], 0_B);
  const std::vector<StreamFrame> frames = ListStreamFrames(title, request.splices);

  constexpr Duration kStep = 2s;
  for (Duration elapsed{}; elapsed <= 240s; elapsed += kStep) {
    const Duration clock = request.clock + elapsed;
    const double seconds = ToSeconds(elapsed);
    const Bytes decoded = GetDecodedSize(frames, clock);
    const Bytes sent = send.EvaluateOffset(clock);
    const Bytes fetched = fetch.EvaluateOffset(clock);
    PrintRow("decode_rate", seconds,
             (GetDecodedSize(frames, clock + kStep) - decoded) / kStep / 1_Mbps);
    PrintRow("send_rate", seconds, (send.EvaluateOffset(clock + kStep) - sent) / kStep / 1_Mbps);
    PrintRow("fetch_rate", seconds,
             (fetch.EvaluateOffset(clock + kStep) - fetched) / kStep / 1_Mbps);
    PrintRow("stored_level", seconds,
             (send.stored->EvaluateOffset(clock) + send.offset_shift - decoded) / 1_MiB);
    PrintRow("client_level", seconds, (sent - decoded) / 1_MiB);
    PrintRow("relay_level", seconds, (fetched - sent) / 1_MiB);
  }
}

}  // namespace
}  // namespace wavelength

int main() {
  using namespace wavelength;
  const GeneratedCatalogSpec spec;
  const TitleGenerator generator(spec);
  const ModelTitle title(generator.BuildFrameIndices(generator.DrawRecipe(0)));
  PrintCurves(title);
  PrintPlayback(title);
}
