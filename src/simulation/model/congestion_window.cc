#include "simulation/model/congestion_window.h"

#include <algorithm>
#include <utility>

namespace wavelength {
namespace {

// RFC 9438.
constexpr double kCubicScale = 0.4;
constexpr double kCubicDecrease = 0.7;
constexpr double kRenoIncrease = 3 * (1 - kCubicDecrease) / (1 + kCubicDecrease);
constexpr double kMinWindow = 2;

}  // namespace

Bytes CongestionWindow::GetSize() const {
  if (algorithm_ == CongestionControl::kNone) return 1024_GiB;
  return kTcpSegmentSize * (has_timed_out_ ? 1 : static_cast<int64_t>(window_));
}

void CongestionWindow::HandleAcknowledgement(Bytes size, Bytes peak_flight_size, Duration now) {
  has_timed_out_ = false;
  const double acknowledged_count = std::ceil(size / kTcpSegmentSize);
  const double peak_flight_count = std::ceil(peak_flight_size / kTcpSegmentSize);
  if (window_ < slow_start_threshold_) {
    const double limit = std::min(2 * peak_flight_count, slow_start_threshold_);
    window_ = std::max(window_, std::min(window_ + acknowledged_count, limit));
  } else if (peak_flight_count + 1 > window_) {
    AvoidCongestion(acknowledged_count, now);
  }
}

void CongestionWindow::AvoidCongestion(double acknowledged_count, Duration now) {
  if (epoch_start_ == Duration::max()) {
    epoch_start_ = now;
    window_before_loss_ = std::max(window_before_loss_, window_);
    plateau_seconds_ = std::cbrt((window_before_loss_ - window_) / kCubicScale);
    reno_window_ = window_;
  }
  const double fraction = acknowledged_count / window_;
  reno_window_ += kRenoIncrease * fraction;
  const double cubic_window =
      window_before_loss_ +
      kCubicScale * std::pow(ToSeconds(now - epoch_start_) - plateau_seconds_, 3);
  const double target = std::clamp(std::max(cubic_window, reno_window_), window_, 1.5 * window_);
  window_ += (target - window_) * std::min(fraction, 1.0);
}

void CongestionWindow::HandleLoss() {
  if (algorithm_ != CongestionControl::kCubic) return;
  // Fast convergence.
  window_before_loss_ = window_ * (window_ < window_before_loss_ ? (1 + kCubicDecrease) / 2 : 1);
  window_ = slow_start_threshold_ = std::max(window_ * kCubicDecrease, kMinWindow);
  epoch_start_ = Duration::max();
}

void CongestionWindow::HandleTimeout() {
  if (std::exchange(has_timed_out_, true) || algorithm_ != CongestionControl::kCubic) return;
  HandleLoss();
  window_ = 1;
  window_before_loss_ = 0;
}

void CongestionWindow::RestartAfterIdle(int64_t timeout_count) {
  if (algorithm_ != CongestionControl::kCubic || timeout_count == 0) return;
  slow_start_threshold_ = std::max(slow_start_threshold_, window_ * 3 / 4);
  window_ = std::max(window_ * std::pow(0.5, timeout_count), std::min(window_, kInitialWindow));
  epoch_start_ = Duration::max();
}

}  // namespace wavelength
