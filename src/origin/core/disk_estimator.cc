#include "origin/core/disk_estimator.h"

#include <algorithm>

#include "capacity/link_rates.h"

namespace wavelength {
namespace {

// A disk that stops once, as for a flush of its cache, has one low sample however long it stops,
// and the median of three omits both that and a sample that began before a drop.
constexpr size_t kMinLowSampleCount = 3;
// As for a link: a rate rises only if all samples of this time exceed it by more than their error.
constexpr Duration kHoldDown = 4s;
constexpr double kMinHighRatio = 1.04;
constexpr Duration kHighTestInterval = 500ms;
// One read is timed less exactly than a sample of a full queue.
constexpr double kMaxBusyDeviation = 0.1;
// A test fills the queue for about 100 ms, so tests that change nothing take 1% of the disk.
constexpr Duration kMinTestBackoff = 250ms;
constexpr Duration kMaxTestBackoff = 8s;
// A test without CPU time ends after this long.
constexpr Duration kMaxDisturbedTestTime = 1s;
// Three probe intervals. It leaves the rest of P1's second to a sample and the report.
constexpr Duration kConfirmationLifetime = 600ms;
// Of serving at the capacity. It has 200 loads of 20 ms, whose count scatters by 7%, so only a
// greater change of the miss ratio changes the capacity. A backlog needs the ratio within P3's 1 s.
constexpr Duration kMissAveragingTime = 4s;
constexpr Duration kBackloggedMissAveragingTime = 500ms;
constexpr double kMinMissRatioChange = 0.1;

}  // namespace

void DiskEstimator::AddSaturatedSample(Rate rate, bool is_disturbed, Instant now) {
  sample_time_ = now;
  if (rate >= std::min(rate_.ScaleBy(kMinHighRatio), max_rate_)) {
    AddHighSample(rate, now);
    // The completions that follow a stop arrive together, so such a sample refutes no low one.
    if (is_disturbed && (!low_rates_.empty() || !IsConfirmed(now))) return HandleLateWakeup(now);
    nominal_rate_ = std::max(nominal_rate_, rate_);
    return EndTest(now);
  }
  if (is_disturbed) return HandleLateWakeup(now);
  first_high_time_.reset();
  if (rate < rate_.ScaleBy(kUsableGoodputFraction)) return AddLowSample(rate, now);
  nominal_rate_ = std::max(nominal_rate_, rate_);
  EndTest(now);
}

void DiskEstimator::AddLowSample(Rate rate, Instant now) {
  low_rates_.push_back(rate);
  test_start_time_ = now;
  if (low_rates_.size() < kMinLowSampleCount) return;
  std::ranges::sort(low_rates_);
  SetRate(low_rates_[kMinLowSampleCount / 2], now);
}

void DiskEstimator::AddHighSample(Rate rate, Instant now) {
  if (rate_ == max_rate_) return;
  min_high_rate_ = first_high_time_ ? std::min(min_high_rate_, rate) : rate;
  first_high_time_ = first_high_time_.value_or(now);
  is_test_scheduled_ = true;
  if (now - *first_high_time_ < kHoldDown) return;
  SetRate(min_high_rate_, now);
  // The queue's depth follows rate_, so a disk with several devices may be faster still.
  first_high_time_ = now - kHoldDown + 2 * kHighTestInterval;
  min_high_rate_ = max_rate_;
}

void DiskEstimator::SetRate(Rate rate, Instant now) {
  rate_ = std::clamp(rate, 1_kbps, max_rate_);
  nominal_rate_ = std::max(nominal_rate_, rate_);
  EndTest(now);
  test_backoff_ = {};
}

void DiskEstimator::EndTest(Instant now) {
  if (test_start_time_ && !is_test_scheduled_) {
    const bool is_repeated = now - false_alarm_time_ < 2 * kMaxTestBackoff;
    test_backoff_ =
        std::clamp(is_repeated ? 2 * test_backoff_ : 0us, kMinTestBackoff, kMaxTestBackoff);
    false_alarm_time_ = now;
  }
  test_start_time_.reset();
  is_test_scheduled_ = false;
  low_rates_.clear();
  scheduled_test_time_ = now + (first_high_time_ ? kHighTestInterval : kMaxTestBackoff);
  confirmation_time_ = now;
}

void DiskEstimator::AddBusySample(Rate rate, Instant now) {
  sample_time_ = now;
  if (is_testing()) return;
  const double deviation = std::min(rate, max_rate_) / rate_ - 1;
  is_test_scheduled_ = rate_ < max_rate_ && now >= scheduled_test_time_;
  const bool is_suspect = deviation < -kMaxBusyDeviation ||
                          (deviation > kMaxBusyDeviation && !first_high_time_.has_value());
  if (is_test_scheduled_ || (is_suspect && now >= false_alarm_time_ + test_backoff_)) {
    test_start_time_ = now;
    return;
  }
  if (rate >= rate_) nominal_rate_ = std::max(nominal_rate_, rate_);
  confirmation_time_ = now;
}

void DiskEstimator::HandleCachedProbe(Instant now) {
  if (is_testing()) EndTest(now);
  confirmation_time_ = now;
  if (now - sample_time_ >= kHoldDown) rate_ = max_rate_;
}

void DiskEstimator::HandleLateWakeup(Instant now) {
  if (is_testing() && now - *test_start_time_ > kMaxDisturbedTestTime) EndTest(now);
  // The disk may have slowed during a long stop, and a low sample is evidence that it has.
  if (!IsConfirmed(now)) {
    is_test_scheduled_ |= !is_testing();
    test_start_time_ = test_start_time_.value_or(now);
  } else if (low_rates_.empty()) {
    confirmation_time_ = now;
  }
}

bool DiskEstimator::IsConfirmed(Instant now) const {
  return confirmation_time_ && now - *confirmation_time_ < kConfirmationLifetime;
}

void DiskEstimator::AddServedBytes(Bytes size, Bytes read_size, bool is_backlogged) {
  const Duration time = is_backlogged ? kBackloggedMissAveragingTime : kMissAveragingTime;
  const Bytes window_size = std::max(ConvertToServedRate(rate_) * time, size + 1_B);
  mean_miss_ratio_ += read_size / window_size - mean_miss_ratio_ * (size / window_size);
  // Reading ahead can exceed the bytes served only briefly.
  mean_miss_ratio_ = std::min(mean_miss_ratio_, 1 + kMinMissRatioChange);
  const double ratio = std::min(mean_miss_ratio_, 1.0);
  if (std::abs(ratio - miss_ratio_) > kMinMissRatioChange * miss_ratio_) miss_ratio_ = ratio;
}

Rate DiskEstimator::ConvertToServedRate(Rate disk_rate) const {
  return disk_rate / max_rate_ >= miss_ratio_ ? max_rate_ : disk_rate.ScaleBy(1 / miss_ratio_);
}

pb::LinkCapacity DiskEstimator::GetCapacity(Instant now) const {
  const Rate limit = ConvertToServedRate(rate_);
  return MakeLinkCapacity(IsConfirmed(now) ? limit : Rate(), limit,
                          nominal_rate_ > Rate() ? ConvertToServedRate(nominal_rate_) : Rate());
}

}  // namespace wavelength
