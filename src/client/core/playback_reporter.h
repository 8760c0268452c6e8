#pragma once

#include <optional>

#include "base/random.h"
#include "client/core/client_effects.h"

namespace wavelength {

// Sums a client's events into the startup and stall figures that it sends to the controller.
class PlaybackReporter {
 public:
  // An overload stalls many viewers at once, and each report costs a handshake and a log record.
  // So a stall's report is due at a random time within this delay after its end. Each further
  // stall doubles the delay, up to 320 s, in which 100,000 viewers send about 600 reports a second.
  static constexpr Duration kMaxStallReportDelay = 10s;
  static constexpr int kMaxDelayDoublingCount = 5;

  // Clients must differ in `seed`.
  explicit PlaybackReporter(uint64_t seed) : random_(seed) {}

  void BeginStartup(Instant time) { startup_begin_time_ = time; }
  void RecordEvent(ClientEventKind kind, Instant time);

  // Returns what has been observed since the previous call, if anything.
  std::optional<PlaybackReport> TakeReport();
  // Instant::max() without an unreported stall.
  Instant stall_report_time() const { return stall_report_time_; }

 private:
  PlaybackReport& GetOrCreateReport() { return report_ ? *report_ : report_.emplace(); }

  Random random_;
  int stall_count_ = 0;  // Of the whole stream.
  Instant stall_report_time_ = Instant::max();
  std::optional<Instant> startup_begin_time_;
  std::optional<Instant> stall_begin_time_;
  std::optional<PlaybackReport> report_;
};

}  // namespace wavelength
