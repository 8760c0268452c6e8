#pragma once

#include <optional>

#include "checker/viewer_event.h"
#include "client/core/client_effects.h"

namespace wavelength {

// Translates the events of one client into entries of the viewer history.
class ViewerRecorder {
 public:
  // `start_time` is the start of the load on the client's clock.
  ViewerRecorder(int64_t viewer, bool is_slow, Instant start_time)
      : viewer_(viewer), is_slow_(is_slow), start_time_(start_time) {}

  // Sets the scheduled time of the command that the client gets next. Latencies count from it.
  void SetCommandTime(Duration time);

  // Returns nullopt for an event that the history does not hold.
  std::optional<ViewerEvent> TranslateEvent(const ClientEvent& event);
  // Returns nullopt if the viewer has already left.
  std::optional<ViewerEvent> MakeVanishEvent(Instant now) const;
  ViewerEvent MakeEvent(ViewerEventKind kind, Instant time, int64_t value = 0,
                        std::string_view detail = {}) const;

 private:
  ViewerEvent MakeDecisionEvent(const ClientEvent& event);
  ViewerEvent MakeStartEvent(const ClientEvent& event);
  void ExpectStart(ViewerEventKind kind, std::optional<Duration> request_time);

  int64_t viewer_;
  bool is_slow_;
  Instant start_time_;
  Duration command_time_{};
  std::optional<Duration> play_time_;
  StreamId stream_id_ = 0;
  bool has_left_ = false;
  bool was_queued_ = false;
  bool is_suspended_ = false;
  bool is_replanning_startup_ = false;
  // How the next start of playout is recorded, and the time from which its latency counts.
  std::optional<ViewerEventKind> start_kind_;
  std::optional<Duration> start_request_time_;
};

}  // namespace wavelength
