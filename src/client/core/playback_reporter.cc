#include "client/core/playback_reporter.h"

#include <algorithm>
#include <utility>

namespace wavelength {

void PlaybackReporter::RecordEvent(ClientEventKind kind, Instant time) {
  using enum ClientEventKind;
  if (kind == kStalled) stall_begin_time_ = time;
  if (kind == kPlaybackStarted && startup_begin_time_) {
    GetOrCreateReport().startup = time - *startup_begin_time_;
    startup_begin_time_.reset();
  }
  const bool ends_stall =
      kind == kPlaybackStarted || kind == kPaused || kind == kSeekStarted || IsLastEvent(kind);
  if (ends_stall && stall_begin_time_) {
    PlaybackReport& report = GetOrCreateReport();
    if (++report.stall_count == 1 || stall_count_ <= kMaxDelayDoublingCount) {
      const Duration max_delay =
          kMaxStallReportDelay * (1 << std::min(stall_count_, kMaxDelayDoublingCount));
      stall_report_time_ = time + Duration(random_.DrawIndex(max_delay.count()));
    }
    ++stall_count_;
    report.stall_time += time - *stall_begin_time_;
    stall_begin_time_.reset();
  }
}

std::optional<PlaybackReport> PlaybackReporter::TakeReport() {
  stall_report_time_ = Instant::max();
  return std::exchange(report_, std::nullopt);
}

}  // namespace wavelength
