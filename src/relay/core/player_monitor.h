#pragma once

#include <optional>

#include "protocol/cmcd.h"
#include "protocol/stream_api.h"
#include "relay/core/skip_detector.h"

namespace wavelength {

// What the requests of one segment player reveal about its playout: its skips, from the position
// track or from CMCD, and its startup time and stalls, from CMCD. Pure.
class PlayerMonitor {
 public:
  // How a request for a video segment follows the previous one.
  enum class Order { kFirst, kNext, kRepeated, kSeek };

  // A startup counts from this request, unless the player states its own time.
  void RecordPlaylistRequest(Instant now);
  void RecordSegmentRequest(Order order, const std::optional<ClientMediaData>& data, Instant now);
  // A request for a segment of the position track; see media/position_track.h.
  void RecordPositionRequest(uint32_t index, Instant now);

  // Whether the player has skipped or sought since the last ClearSkip, and so may hold less video
  // than its plan assumes.
  bool has_skipped() const { return has_skipped_; }
  void ClearSkip() { has_skipped_ = false; }

  // What the player has observed since the previous call, if anything.
  std::optional<PlaybackReport> TakeReport() { return std::exchange(report_, std::nullopt); }

 private:
  // A segment request with a buffer length.
  struct Sample {
    Instant time;
    Duration buffer_end{};  // The duration of the earlier segments of this playback.
    Duration buffer_length{};
    Duration segment_duration{};
    bool is_waiting = false;

    Duration GetPosition() const { return buffer_end - buffer_length; }
  };

  void RecordStartup(const Sample& sample, const ClientMediaData& data);
  void RecordStall(const Sample& previous, const Sample& sample, const ClientMediaData& data);

  SkipDetector track_detector_;
  std::optional<Instant> track_request_time_;
  bool is_track_buffered_ = false;  // The player has loaded the track as far ahead as it will.
  bool has_skipped_ = false;

  SkipDetector buffer_detector_;
  std::optional<Sample> last_sample_;
  std::optional<Instant> playlist_time_;  // Until the startup has been reported.
  std::optional<Instant> first_segment_end_time_;
  bool is_stalled_ = false;
  std::optional<PlaybackReport> report_;
};

}  // namespace wavelength
