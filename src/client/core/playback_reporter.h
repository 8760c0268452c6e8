#pragma once

#include <optional>
#include <utility>

#include "client/core/client_effects.h"

namespace wavelength {

// Sums a client's events into the startup and stall figures that it sends to the controller.
class PlaybackReporter {
 public:
  void BeginStartup(Instant time) { startup_begin_time_ = time; }
  void RecordEvent(ClientEventKind kind, Instant time);

  // Returns what has been observed since the previous call, if anything.
  std::optional<PlaybackReport> TakeReport() { return std::exchange(report_, std::nullopt); }
  bool has_unreported_stall() const { return report_ && report_->stall_count > 0; }

 private:
  PlaybackReport& GetOrCreateReport() { return report_ ? *report_ : report_.emplace(); }

  std::optional<Instant> startup_begin_time_;
  std::optional<Instant> stall_begin_time_;
  std::optional<PlaybackReport> report_;
};

}  // namespace wavelength
