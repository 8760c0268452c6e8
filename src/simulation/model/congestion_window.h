#pragma once

#include "base/units.h"

namespace wavelength {

inline constexpr Bytes kTcpSegmentSize = 1448_B;

enum class CongestionControl {
  kNone,   // No window: for a path without delay and loss.
  kCubic,  // Reduces the window after each loss, and after an idle period.
  kBbr,    // Keeps the largest window that it has used, except during a retransmission timeout.
};

// The congestion window of one TCP sender, as Linux maintains it.
class CongestionWindow {
 public:
  explicit CongestionWindow(CongestionControl algorithm) : algorithm_(algorithm) {}

  Bytes GetSize() const;

  // `peak_flight_size` is the largest size in flight during the last round trip. A window that the
  // sender does not fill does not grow.
  void HandleAcknowledgement(Bytes size, Bytes peak_flight_size, Duration now);
  // Once for each window with losses.
  void HandleLoss();
  void HandleTimeout();
  // The sender was idle for `timeout_count` retransmission timeouts.
  void RestartAfterIdle(int64_t timeout_count);

 private:
  static constexpr double kInitialWindow = 10;

  void AvoidCongestion(double acknowledged_count, Duration now);

  CongestionControl algorithm_;
  // All windows are in segments.
  double window_ = kInitialWindow;
  double slow_start_threshold_ = 1e9;
  double window_before_loss_ = 0;
  bool has_timed_out_ = false;
  // The current period of congestion avoidance.
  Duration epoch_start_ = Duration::max();
  double plateau_seconds_ = 0;  // From epoch_start_ until window_before_loss_ is reached again.
  double reno_window_ = 0;
};

}  // namespace wavelength
