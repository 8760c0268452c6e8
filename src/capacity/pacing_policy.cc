#include "capacity/pacing_policy.h"

#include <algorithm>
#include <utility>

namespace wavelength {
namespace {

constexpr Duration kDrainTime = 1s;
constexpr double kMaxDrainFraction = 0.5;  // Of the limit.

}  // namespace

void PacingPolicy::AddSample(const LinkSample& sample) {
  const Bytes offered = std::min(offered_rate_, GetRate()) * (sample.time - last_sample_.time);
  const Bytes delivered = sample.media_delivered - last_sample_.media_delivered;
  backlog_ = std::max(backlog_ + offered - delivered, 0_B);
  last_sample_ = sample;
}

void PacingPolicy::HandlePass(Rate media_rate) {
  offered_rate_ = media_rate;
  backlog_ = 0_B;
}

void PacingPolicy::SetLimit(Rate limit) {
  if (limit >= std::exchange(limit_, limit)) return;
  drain_rate_ = std::min(backlog_ / kDrainTime, limit.ScaleBy(kMaxDrainFraction));
  drain_end_time_ = last_sample_.time + kDrainTime;
}

Rate PacingPolicy::GetRate() const {
  const Rate rate = last_sample_.time < drain_end_time_ ? limit_ - drain_rate_ : limit_;
  return std::min(rate, provisional_rate_.value_or(rate));
}

}  // namespace wavelength
