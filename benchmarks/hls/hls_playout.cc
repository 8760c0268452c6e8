#include "benchmarks/hls/hls_playout.h"

namespace wavelength {

using enum ViewerEventKind;

HlsPlayout::HlsPlayout(int64_t viewer, Duration request_time,
                       ValueInterval<Duration> measurement_window)
    : viewer_(viewer),
      measurement_window_(measurement_window),
      time_(request_time),
      pending_start_({kStarted, request_time}) {
  RecordEvent(kAdmitted);
}

void HlsPlayout::AdvanceTo(Duration time) {
  while (is_playing() && time_ < time) {
    HlsSegment& segment = segments_.front();
    const Duration step = std::min(segment.duration, time - time_);
    const Rate rate = segment.size / segment.duration;
    const auto [low, high] = measurement_window_;
    played_size_ += rate * (std::clamp(time_ + step, low, high) - std::clamp(time_, low, high));
    segment.size -= rate * step;
    segment.duration -= step;
    time_ += step;
    if (segment.duration == 0s) FinishSegment();
  }
  time_ = std::max(time_, time);
}

void HlsPlayout::AddSegment(const HlsSegment& segment) {
  segments_.push_back(segment);
  StartIfReady();
}

void HlsPlayout::PausePlayback() {
  is_paused_ = true;
  RecordEvent(kPaused);
}

void HlsPlayout::ResumePlayback(Duration request_time) {
  is_paused_ = false;
  pending_start_ = {kResumed, request_time};
  StartIfReady();
}

void HlsPlayout::StartSeek(Duration request_time) {
  segments_.clear();
  is_paused_ = false;
  pending_start_ = {kSeekCompleted, request_time};
  RecordEvent(kSeekStarted);
}

void HlsPlayout::EndPlayback(std::string reason) {
  has_ended_ = true;
  RecordEvent(kEnded).detail = std::move(reason);
}

Duration HlsPlayout::buffered_duration() const {
  Duration total{};
  for (const HlsSegment& segment : segments_) total += segment.duration;
  return total;
}

Bytes HlsPlayout::buffered_size() const {
  Bytes total;
  for (const HlsSegment& segment : segments_) total += segment.size;
  return total;
}

void HlsPlayout::StartIfReady() {
  if (!pending_start_ || is_paused_ || segments_.empty()) return;
  RecordEvent(pending_start_->kind, segments_.front().rendition).latency =
      time_ - pending_start_->request_time;
  pending_start_.reset();
}

void HlsPlayout::FinishSegment() {
  const HlsSegment finished = segments_.front();
  segments_.pop_front();
  if (finished.is_last) {
    EndPlayback("finished");
  } else if (segments_.empty()) {
    pending_start_ = {kStallEnded, time_};
    RecordEvent(kStalled);
  } else if (segments_.front().rendition != finished.rendition) {
    RecordEvent(kRenditionChanged, segments_.front().rendition);
  }
}

ViewerEvent& HlsPlayout::RecordEvent(ViewerEventKind kind, int64_t value) {
  return events_.emplace_back(
      ViewerEvent{.time = time_, .viewer = viewer_, .kind = kind, .value = value});
}

}  // namespace wavelength
