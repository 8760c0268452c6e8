#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/toml_value.h"
#include "checker/viewer_event.h"

namespace wavelength {

struct HlsSegment {
  int rendition = 0;
  Bytes size;
  Duration duration{};
  bool is_last = false;
};

// The buffer and playout clock of one adaptive player. It plays only complete segments, and starts
// or ends a stall as soon as it has one. It holds no payload and reads no clock: call AdvanceTo
// before any other method. Times count from the start of the load.
class HlsPlayout {
 public:
  HlsPlayout(int64_t viewer, Duration request_time, ValueInterval<Duration> measurement_window);

  void AdvanceTo(Duration time);

  void AddSegment(const HlsSegment& segment);
  void PausePlayback();
  void ResumePlayback(Duration request_time);
  void StartSeek(Duration request_time);
  void EndPlayback(std::string reason);

  Duration buffered_duration() const;
  Bytes buffered_size() const;
  bool has_ended() const { return has_ended_; }
  Bytes played_size() const { return played_size_; }  // Within the measurement window.
  const std::vector<ViewerEvent>& events() const { return events_; }

 private:
  // How the next start of playout is recorded.
  struct PendingStart {
    ViewerEventKind kind;
    Duration request_time;
  };

  bool is_playing() const { return !pending_start_ && !is_paused_ && !has_ended_; }
  void StartIfReady();
  void FinishSegment();
  ViewerEvent& RecordEvent(ViewerEventKind kind, int64_t value = 0);

  int64_t viewer_;
  ValueInterval<Duration> measurement_window_;
  Duration time_;
  std::deque<HlsSegment> segments_;  // The first holds only its unplayed size and duration.
  std::optional<PendingStart> pending_start_;
  bool is_paused_ = false;
  bool has_ended_ = false;
  Bytes played_size_;
  std::vector<ViewerEvent> events_;
};

}  // namespace wavelength
