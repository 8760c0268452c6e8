#include "checker/segment_playout.h"

#include <algorithm>

#include "media/position_track.h"

namespace wavelength {

using enum ViewerEventKind;

namespace {

// The limits of docs/hls.md. A relay learns how far ahead a player loads the position track only
// within this playing time.
constexpr Duration kSkipCalibrationTime = 6s;
// Until a skip has a new plan: the track's next request, the open video request, and the plan.
constexpr Duration kSkipDetectionTime = 2 * kPositionSegmentDuration;

}  // namespace

SegmentPlayout::SegmentPlayout(Options options, Duration position, Duration request_time)
    : options_(std::move(options)), awaited_start_({kStarted, request_time}) {
  MoveTo(position);
}

void SegmentPlayout::MoveTo(Duration position) {
  const std::vector<Duration>& times = options_.segment_times;
  next_segment_index_ =
      std::upper_bound(times.begin() + 1, times.end() - 1, position) - times.begin() - 1;
  position_ = position;
  next_frame_index_.reset();
  next_position_index_ = 0;
  skip_segment_index_.reset();
  played_time_ = excused_wait_ = 0s;
  excuse_end_time_ = Duration::max();
  unplayed_segments_.clear();
}

bool SegmentPlayout::Seek(Duration position, Duration now) {
  Advance(now);
  if (is_finished_) return false;
  const std::vector<Duration>& times = options_.segment_times;
  position = std::min(position, times.back() - 1ms);
  const bool is_skip = next_frame_index_ && position >= position_ &&
                       position < times[next_segment_index_ + !HasLastSegment()];
  if (!is_skip) RecordDisconnection(now);
  RecordEvent(kSeekStarted, now, is_skip);
  awaited_start_ = {kSeekCompleted, now};
  is_paused_ = false;
  const Duration distance = position - position_;
  const bool is_detectable =
      options_.player.signal != PositionSignal::kNone && played_time_ >= kSkipCalibrationTime;
  if (!is_skip) {
    const uint32_t former_index = next_segment_index_;
    MoveTo(position);
    // The relay may have sent all of the former segment, and then sees a consecutive request.
    if (next_segment_index_ == former_index + 1) excused_wait_ = distance;
    if (is_detectable) excuse_end_time_ = kSkipDetectionTime;
    return true;
  }
  // A skip that a relay may miss altogether does not end the excuse of an earlier one.
  const bool is_lasting = excused_wait_ > 0s && excuse_end_time_ == Duration::max() &&
                          distance < kPositionSegmentDuration;
  excuse_end_time_ =
      is_detectable && !is_lasting ? played_time_ + kSkipDetectionTime : Duration::max();
  excused_wait_ += distance;
  position_ = position;
  skip_segment_index_ = next_segment_index_;
  StartIfBuffered(now);
  return false;
}

void SegmentPlayout::SetPaused(bool is_paused, Duration now) {
  Advance(now);
  if (is_finished_ || std::exchange(is_paused_, is_paused) == is_paused) return;
  if (is_paused) return RecordEvent(kPaused, now);
  if (!awaited_start_ || awaited_start_->kind == kStallEnded) awaited_start_ = {kResumed, now};
  StartIfBuffered(now);
}

void SegmentPlayout::Finish(ViewerEventKind kind, std::string detail, Duration now) {
  Advance(now);
  if (!std::exchange(is_finished_, true)) RecordEvent(kind, now, 0, std::move(detail));
}

void SegmentPlayout::RecordSuspension(Duration now) {
  Advance(now);
  if (is_finished_ || std::exchange(is_suspended_, true)) return;
  RecordEvent(kSuspended, now);
  if (awaited_start_ && awaited_start_->kind == kStallEnded) awaited_start_ = {kResumed};
}

void SegmentPlayout::BeginSegment(const std::string& relay, Duration now) {
  Advance(now);
  if (relay != relay_) RecordDisconnection(now);
  relay_ = relay;
  if (std::exchange(is_suspended_, false) && is_playing()) RecordEvent(kResumed, now, rendition_);
  // A playback's first connection is recorded once its first frame's index is known.
  if (next_frame_index_ && !std::exchange(is_connected_, true)) {
    RecordEvent(kConnected, now, *next_frame_index_, relay_);
  }
}

void SegmentPlayout::RecordDisconnection(Duration now) {
  Advance(now);
  if (std::exchange(is_connected_, false) && !is_finished_) {
    RecordEvent(kDisconnected, now, *next_frame_index_ - 1);
  }
}

void SegmentPlayout::CompleteSegment(std::span<const ParsedFrame> frames, Duration now) {
  Advance(now);
  if (is_finished_) return;
  if (frames.empty()) return Finish(kCorrupt, "", now);
  if (!std::exchange(is_connected_, true)) RecordEvent(kConnected, now, frames[0].index, relay_);
  VerifyFrames(frames, now);
  BufferedSegment segment{GetBufferEnd(), frames[0].rendition};
  for (const ParsedFrame& frame : frames) segment.size += frame.size;
  unplayed_segments_.push_back(segment);
  ++next_segment_index_;
  StartIfBuffered(now);
  // A player with a full buffer awaits nothing from its relay, so no failover time counts.
  if (!NeedsSegment() && !is_finished_) {
    is_connected_ = false;
    RecordEvent(kDisconnected, now, *next_frame_index_ - 1, std::string(kReplanDetail));
  }
}

void SegmentPlayout::VerifyFrames(std::span<const ParsedFrame> frames, Duration now) {
  // A playlist rounds each duration to a microsecond.
  const bool has_right_start =
      frames[0].is_keyframe && std::chrono::abs(frames[0].decode_time - GetBufferEnd()) < 5ms;
  for (const ParsedFrame& frame : frames) {
    const uint32_t expected_index = next_frame_index_.value_or(frame.index);
    next_frame_index_ = frame.index + 1;
    if (frame.index != expected_index) {
      RecordEvent(frame.index > expected_index ? kGap : kDuplicate, now, frame.index);
    } else if (frame.is_corrupt || !has_right_start || frame.rendition != frames[0].rendition) {
      RecordEvent(kCorrupt, now, frame.index);
    }
  }
}

void SegmentPlayout::StartIfBuffered(Duration now) {
  if (!awaited_start_ || is_paused_ || position_ >= GetBufferEnd()) return;
  // No server can deliver the next segment within a remainder that is shorter than a request.
  if (!HasLastSegment() && !unplayed_segments_.empty() &&
      unplayed_segments_.back().start_time < position_ &&
      skip_segment_index_ != next_segment_index_) {
    return;
  }
  while (unplayed_segments_.size() > 1 && unplayed_segments_[1].start_time <= position_) {
    unplayed_segments_.erase(unplayed_segments_.begin());
  }
  if (!unplayed_segments_.empty() && unplayed_segments_[0].start_time <= position_) {
    rendition_ = unplayed_segments_[0].rendition;
  }
  const AwaitedStart start = *std::exchange(awaited_start_, std::nullopt);
  RecordEvent(start.kind, now, rendition_, {}, now - start.request_time.value_or(now));
}

Duration SegmentPlayout::Advance(Duration now) {
  const Duration elapsed = now - std::exchange(advance_time_, now);
  if (awaited_start_ && awaited_start_->is_excused) ContinueSkipWait(elapsed, now);
  if (!is_playing()) return Duration::max();
  position_ += elapsed;
  played_time_ += elapsed;
  if (played_time_ > excuse_end_time_) excused_wait_ = 0s;
  while (!unplayed_segments_.empty() && unplayed_segments_[0].start_time <= position_) {
    const BufferedSegment segment = unplayed_segments_[0];
    unplayed_segments_.erase(unplayed_segments_.begin());
    played_size_ += segment.size;
    if (std::exchange(rendition_, segment.rendition) != segment.rendition) {
      RecordEvent(kRenditionChanged, now - (position_ - segment.start_time), rendition_);
    }
  }
  if (position_ < GetBufferEnd()) {
    Duration next_position =
        unplayed_segments_.empty() ? GetBufferEnd() : unplayed_segments_[0].start_time;
    if (const Duration request_position = GetBufferEnd() - options_.player.window;
        request_position > position_) {
      next_position = std::min(next_position, request_position);
    }
    return now + (next_position - position_);
  }
  const Duration end_time = now - (std::exchange(position_, GetBufferEnd()) - GetBufferEnd());
  if (HasLastSegment()) {
    is_finished_ = true;
    RecordEvent(kEnded, end_time, 0, "finished");
  } else if (const bool is_first_wait = skip_segment_index_ == next_segment_index_;
             !is_suspended_ && (is_first_wait || excused_wait_ > 0s)) {
    RecordEvent(kSeekStarted, end_time, /*value=*/1);
    awaited_start_ = {kSeekCompleted, end_time, !is_first_wait};
    if (!is_first_wait) ContinueSkipWait(now - end_time, now);
  } else {
    awaited_start_ = {is_suspended_ ? kResumed : kStallEnded};
    if (!is_suspended_) RecordEvent(kStalled, end_time, next_frame_index_.value_or(0));
  }
  return Duration::max();
}

void SegmentPlayout::ContinueSkipWait(Duration elapsed, Duration now) {
  if (is_paused_ || is_finished_ || is_suspended_) return;
  excused_wait_ -= elapsed;
  if (excused_wait_ >= 0s) return;
  awaited_start_ = {kStallEnded};
  RecordEvent(kStalled, now + std::exchange(excused_wait_, 0s), *next_frame_index_);
}

uint32_t SegmentPlayout::GetPositionIndex() const {
  return std::max(next_position_index_,
                  static_cast<uint32_t>(position_ / kPositionSegmentDuration));
}

Duration SegmentPlayout::GetPositionRequestDelay() const {
  if (is_finished_ || options_.player.signal != PositionSignal::kPositionTrack)
    return Duration::max();
  const Duration time = kPositionSegmentDuration * GetPositionIndex();
  const Duration delay = time - position_ - options_.player.window;
  if (delay <= 0s) return 0s;
  return is_playing() ? delay : Duration::max();
}

uint32_t SegmentPlayout::TakePositionIndex() {
  const uint32_t index = GetPositionIndex();
  next_position_index_ = index + 1;
  return index;
}

std::optional<ClientMediaData> SegmentPlayout::GetClientData() const {
  if (options_.player.signal != PositionSignal::kCmcd) return std::nullopt;
  return ClientMediaData{
      .buffer_length = std::max(GetBufferEnd() - position_, 0us),
      .object_duration = options_.segment_times[next_segment_index_ + 1] - GetBufferEnd(),
      .is_waiting = awaited_start_.has_value()};
}

bool SegmentPlayout::NeedsSegment() const {
  return !is_finished_ && !HasLastSegment() && GetBufferEnd() - position_ <= options_.player.window;
}

void SegmentPlayout::RecordEvent(ViewerEventKind kind, Duration time, int64_t value,
                                 std::string detail, Duration latency) const {
  options_.record_event(
      {time, options_.viewer, options_.stream_id, kind, latency, value, std::move(detail)});
}

}  // namespace wavelength
