#include "relay/core/lead_pacer.h"

#include <algorithm>
#include <utility>

#include "protocol/guard_margin.h"

namespace wavelength {
namespace {

// Several steps of a starting stream, and a quarter of the longest step interval.
constexpr Duration kMeasurementInterval = 240ms;
// The rest absorbs the difference between one interval's reserved load and the next one's.
constexpr double kIdleRateFraction = 0.5;
// Of the slower link. On a full link, deadlines give this to streams that have the least buffered.
constexpr double kMinRateFraction = 0.1;
// A stream yields to a refused one if it holds more than this multiple of that one's video.
constexpr double kMaxBufferedTimeRatio = 1.5;

}  // namespace

LeadPacer::LeadPacer(const LinkPacer& ingress, const LinkPacer& egress)
    : ingress_(ingress), egress_(egress) {}

Bytes LeadPacer::GrantBytes(Bytes size, Duration buffered_time, Instant now) {
  if (size == 0_B) return 0_B;
  const std::lock_guard lock(mutex_);
  if (now - update_time_ >= kMeasurementInterval) UpdateRate(now);
  const bool has_waiting_stream = now - refusal_time_ < kMeasurementInterval;
  if (has_waiting_stream && buffered_time > refused_buffered_time_ * kMaxBufferedTimeRatio)
    return 0_B;
  if (!pacer_.IsReady(now)) {
    if (!has_waiting_stream || buffered_time <= refused_buffered_time_) {
      refused_buffered_time_ = buffered_time;
      refusal_time_ = now;
    }
    return 0_B;
  }
  // A larger grant would refuse a stream that starts next for more than one step.
  size = std::min(size, pacer_.GetRate() * kMinGuardWriteInterval);
  pacer_.ConsumeBytes(size, now);
  return size;
}

void LeadPacer::SetMaxRate(Rate rate) {
  const std::lock_guard lock(mutex_);
  max_rate_ = rate;
  if (rate > Rate()) pacer_.SetRate(std::min(pacer_.GetRate(), rate));
}

void LeadPacer::UpdateRate(Instant now) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  const auto take_size = [](const LinkPacer& pacer, Bytes& total_size) {
    const Bytes previous_size = std::exchange(total_size, pacer.GetConsumedSize());
    return total_size - previous_size;
  };
  const Bytes lead_size = take_size(pacer_, lead_size_);
  const auto measure_idle_rate = [&](const LinkPacer& link, Bytes& total_size) {
    return link.GetRate() - std::max(take_size(link, total_size) - lead_size, 0_B) / elapsed;
  };
  const Rate idle_rate = std::min(measure_idle_rate(ingress_, ingress_size_),
                                  measure_idle_rate(egress_, egress_size_));
  const Rate min_rate = std::min(ingress_.GetRate(), egress_.GetRate()).ScaleBy(kMinRateFraction);
  // A mean over a longer time does not show the streams that have just started.
  const bool is_current = elapsed < 2 * kMeasurementInterval;
  const Rate rate =
      is_current ? std::max(min_rate, idle_rate.ScaleBy(kIdleRateFraction)) : min_rate;
  pacer_.SetRate(max_rate_ > Rate() ? std::min(rate, max_rate_) : rate);
}

}  // namespace wavelength
