#include "relay/core/player_monitor.h"

#include "media/position_track.h"

namespace wavelength {
namespace {

// While a player fills its buffer of the position track, its requests are a round trip apart.
constexpr Duration kMinBufferedRequestInterval = kPositionSegmentDuration / 4;
// CMCD rounds a buffer length to 100 ms, and a browser stalls with a few frames left.
constexpr Duration kBufferLengthTolerance = 300ms;

}  // namespace

void PlayerMonitor::RecordPlaylistRequest(Instant now) {
  if (!playlist_time_ && !last_sample_) playlist_time_ = now;
}

void PlayerMonitor::RecordSegmentRequest(Order order, const std::optional<ClientMediaData>& data,
                                         Instant now) {
  if (order == Order::kSeek) {
    *this = {};
    has_skipped_ = true;
  }
  // A player that fails over to this relay has started before.
  if (order == Order::kFirst && !(data && data->is_waiting)) playlist_time_.reset();
  if (!data || !data->object_duration || (!data->buffer_length && !data->is_waiting)) {
    // The serving relay returns a request without its CMCD.
    if (order != Order::kRepeated) last_sample_.reset();
    return;
  }
  Sample sample{now, 0s, data->buffer_length.value_or(0s), *data->object_duration,
                data->is_waiting};
  if (last_sample_) {
    sample.buffer_end =
        last_sample_->buffer_end + (order == Order::kNext ? last_sample_->segment_duration : 0s);
  } else {
    buffer_detector_ = {};
  }
  const std::optional<Sample> previous = std::exchange(last_sample_, sample);
  if (order == Order::kNext && !first_segment_end_time_) first_segment_end_time_ = now;
  RecordStartup(sample, *data);
  // A playback can start anywhere in its first segments, so those requests show no position.
  if (sample.is_waiting && !buffer_detector_.has_position()) return;
  if (buffer_detector_.RecordPosition(sample.GetPosition(), now)) {
    has_skipped_ = true;
    is_stalled_ = false;
  } else if (previous) {
    RecordStall(*previous, sample, *data);
  }
}

void PlayerMonitor::RecordStartup(const Sample& sample, const ClientMediaData& data) {
  if (!playlist_time_ || sample.is_waiting || !first_segment_end_time_) return;
  const Instant start_time = std::max(*first_segment_end_time_, sample.time - sample.GetPosition());
  const Duration estimate = std::min(start_time, sample.time) - *playlist_time_;
  playlist_time_.reset();
  report_ = PlaybackReport{.startup = data.start_delay.value_or(estimate)};
}

// Players also report a starvation for each seek, but then their buffer has not been played out.
void PlayerMonitor::RecordStall(const Sample& previous, const Sample& sample,
                                const ClientMediaData& data) {
  const Duration elapsed = sample.time - previous.time;
  const bool begins_stall = data.has_starved && !is_stalled_ && !previous.is_waiting &&
                            elapsed + kBufferLengthTolerance >= previous.buffer_length;
  if (!begins_stall && !is_stalled_) return;
  is_stalled_ = sample.is_waiting;
  const Duration played_time = sample.GetPosition() - previous.GetPosition();
  PlaybackReport& report = report_ ? *report_ : report_.emplace();
  report.stall_count += begins_stall;
  report.stall_time += std::clamp<Duration>(elapsed - played_time, 0s, elapsed);
}

void PlayerMonitor::RecordPositionRequest(uint32_t index, Instant now) {
  const std::optional<Instant> previous_time = std::exchange(track_request_time_, now);
  is_track_buffered_ |= previous_time && now - *previous_time >= kMinBufferedRequestInterval;
  if (is_track_buffered_) {
    has_skipped_ |= track_detector_.RecordPosition(kPositionSegmentDuration * index, now);
  } else {
    track_detector_.SetMaxPosition(kPositionSegmentDuration * (index + 1), now);
  }
}

}  // namespace wavelength
