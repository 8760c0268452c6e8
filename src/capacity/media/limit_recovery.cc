#include "capacity/media/limit_recovery.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "capacity/link_rates.h"
#include "capacity/media/batch_cycle.h"

namespace wavelength {
namespace {

// A test that fails queues 15% of a batch, which is under 30 ms, and the next one follows after
// three cycles without a queue, of which one has passed when the test is evaluated.
constexpr double kFirstTestRatio = 1.15;
constexpr Duration kTestInterval = 2 * kBatchCycle - kSlotTime;
// A link that has recovered from a 90% drop reaches its rate in six tests, within the hold-down.
constexpr double kNextTestRatio = 1.5;
// Twice the usual error of a limit, so that a test does not pass by that error.
constexpr double kMinPassRatio = 1.04;
// A limit rises only after tests have exceeded it for a hold-down time. That of a flapping link is
// longer, which avoids changes of rendition, unless it would prolong the suspensions of a deep
// drop.
constexpr Duration kHoldDown = 4s;
constexpr Duration kFlappingHoldDown = 12s;
constexpr Duration kFlappingWindow = 20s;
// A link behind a bucket passes every batch, and each sustained offer then queues its media. With
// the hold-down, this time limits that to one cycle in 50.
constexpr Duration kRefutedTestInterval = 8s;

}  // namespace

void LimitRecovery::HandleDrop(Rate limit, Instant now, std::optional<Rate> expected_rate) {
  const bool is_flapping = increase_time_ && now - *increase_time_ < kFlappingWindow;
  hold_down_ = is_flapping && !IsDeepDrop(limit, max_rate_) ? kFlappingHoldDown : kHoldDown;
  first_pass_time_.reset();
  sustained_offer_.reset();
  expected_rate_ = is_flapping ? std::nullopt : expected_rate;
  drop_time_ = now;
  // The backlog of the drop drains first.
  next_test_time_ = now + (expected_rate_ ? 1 : 3) * kTestInterval;
}

std::optional<Rate> LimitRecovery::StartTest(Rate limit, Instant now) {
  if (limit >= max_rate_ || now < next_test_time_) return std::nullopt;
  return std::min(
      first_pass_time_ ? passed_rate_.ScaleBy(kNextTestRatio) : limit.ScaleBy(kFirstTestRatio),
      max_rate_.ScaleBy(kMinPassRatio));
}

void LimitRecovery::EndTest(Rate limit, Rate proven_rate, Instant now) {
  spdlog::debug("batch test: rate_bps {} limit_bps {}", proven_rate.count(), limit.count());
  next_test_time_ = now + kTestInterval;
  if (proven_rate >= max_rate_.ScaleBy(kUsableGoodputFraction)) proven_rate = max_rate_;
  if (proven_rate < std::min(limit.ScaleBy(kMinPassRatio), max_rate_)) {
    first_pass_time_.reset();
    return;
  }
  const Rate former_rate = std::exchange(passed_rate_, proven_rate);
  const bool is_rising = !first_pass_time_ || proven_rate > former_rate.ScaleBy(kFirstTestRatio);
  has_reached_max_rate_ = (first_pass_time_ && has_reached_max_rate_) || proven_rate == max_rate_;
  first_pass_time_ = first_pass_time_.value_or(now);
  if (is_rising) next_test_time_ = now;
  const bool was_transient = expected_rate_ && *first_pass_time_ < drop_time_ + kHoldDown &&
                             proven_rate >= expected_rate_->ScaleBy(kUsableGoodputFraction);
  Rate proposed_limit = was_transient ? proven_rate : std::min(proven_rate, former_rate);
  if (has_reached_max_rate_) proposed_limit = max_rate_;
  const SustainedOffer offer(limit, proposed_limit, max_rate_.ScaleBy(kMinPassRatio), now);
  // While the tests still rise, a later one proposes more.
  const Instant end_time = is_rising ? now : offer.end_time();
  if (proposed_limit > limit && (was_transient || end_time - *first_pass_time_ >= hold_down_))
    sustained_offer_ = offer;
}

std::optional<SustainedOffer::Result> LimitRecovery::AddSlot(const LinkSlot& slot, Rate limit) {
  const auto result = sustained_offer_ ? sustained_offer_->AddSlot(slot) : std::nullopt;
  if (!result) return std::nullopt;
  spdlog::debug("sustained test: offered_bps {} rate_bps {} limit_bps {} is_bottleneck {:d}",
                sustained_offer_->rate().count(), result->rate.count(), limit.count(),
                result->is_bottleneck);
  sustained_offer_.reset();
  has_reached_max_rate_ = false;
  if (result->is_bottleneck && result->rate < std::min(limit.ScaleBy(kMinPassRatio), max_rate_)) {
    first_pass_time_.reset();
    expected_rate_.reset();
    next_test_time_ = slot.end_time + kRefutedTestInterval;
    return std::nullopt;
  }
  next_test_time_ = slot.end_time + kTestInterval;
  increase_time_ = slot.end_time;
  return result;
}

}  // namespace wavelength
