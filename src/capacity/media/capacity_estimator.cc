#include "capacity/media/capacity_estimator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "capacity/link_rates.h"
#include "capacity/media/batch_cycle.h"

namespace wavelength {
namespace {

// The bucket of a shaper is 3% of this window, which is the slack.
constexpr Duration kMinProofTime = 3 * kSlotTime;
// A higher limit lasts, so its proof takes a window in which the counting error is small too.
constexpr Duration kMinTestProofTime = 6 * kSlotTime;
// From the start of a proof's window. It outlasts the windows of the next two cycles, and leaves
// the rest of P1's second to the report.
constexpr Duration kProofLifetime = 3 * kBatchCycle;
// An offer ends with its proof, or else after this time, which leaves the rest of the cycle to the
// queue that it may have caused.
constexpr Duration kMaxOfferTime = kBatchCycle - 2 * kSlotTime;
// The slots of a test arrive within this time of its end, so the next cycle but one evaluates it.
constexpr Duration kTestReportTime = kBatchCycle / 2;
// The limit of a healthy undeclared link never rises. While it constrains nothing, its tests take
// under 0.5% of the link.
constexpr Duration kUnusedLimitTestInterval = 1min;
// An offer exceeds its target by the bucket time and the unevenness of a short window.
constexpr double kOfferRatio = 1.1;

// The headroom covers what is admitted until the next proof, which is at most two cycles away. It
// is the greatest of the last second's growth and of these, so that a steady demand can jump too.
constexpr Duration kGrowthWindow = 1s;
constexpr double kDemandHeadroomFraction = 0.1;
constexpr double kLinkHeadroomFraction = 0.05;
constexpr Rate kMinHeadroom = 200_Mbps;
// A burst is admitted up to the headroom without a new proof, so that must fit after a 40% drop.
constexpr double kMaxLinkHeadroomFraction = 0.25;

// A proof in every second cycle finds a drop within P3's second, unless reports delay it. They do
// on a shared link, but only a drop of over 90% overcommits one with less demand than this.
constexpr double kIdleDemandFraction = 0.1;

// Of the limit, outside offers. Acknowledgements and handshakes take up to 3% of a link, and TCP
// sends writes unevenly, so a batch at the full rate would leave a queue.
constexpr double kMinRoutinePacingFraction = 0.9;
// A late sender queues at most LinkPacer::kMaxCatchUpTime, and a stopped link drains when it runs.
// So a lack of CPU time does not explain a queue that stays at least this long.
constexpr Duration kMinStandingQueueDelay = 40ms;
// A queue of up to this time comes from the bursts of several senders, and drains by itself.
constexpr Duration kToleratedBacklogTime = 10ms;
// The pacing rate drains the rest within this time, which is several times the delay of a sample.
constexpr Duration kDrainTime = 150ms;
constexpr double kMinPacingFraction = 0.65;
// A transfer that is paced at this fraction of the limit holds the pacer for at most 200 ms, so a
// false suspicion stalls no stream.
constexpr double kMinMeasuringFraction = 0.1;

// A relay's queue lies behind a shared link, and can release all of its time into the window of a
// proof. Timestamps go to only some relays, so they need not show that.
constexpr Duration kMaxReleasedTime = 50ms;
// A link that proves this fraction of its limit has a queue because it is full.
constexpr double kMaxSuspectFraction = 0.9;

// A bottleneck whose queue timestamps show has a limit within this many cycles.
constexpr int kMaxShortCycleCount = 5;

// Each change of `measured` is a log record, so it stays below a proof by the proofs' usual
// scatter.
constexpr double kProofScatterFraction = 0.2;

// For each slot: its duration and queueing delay in ms, and its delivered and submitted bytes.
std::string FormatSlots(const std::vector<LinkSlot>& slots) {
  std::string text;
  for (const LinkSlot& slot : slots) {
    text += fmt::format("{},{},{},{}{} ", slot.duration / 1ms,
                        slot.queue_delay.value_or(-1ms) / 1ms, slot.delivered.count(),
                        slot.submitted.value_or(0_B).count(), slot.has_loss ? ",loss" : "");
  }
  return text;
}

}  // namespace

CapacityEstimator::CapacityEstimator(LinkKind kind, Rate max_rate, double byte_scale)
    : kind_(kind),
      max_rate_(max_rate),
      min_headroom_(std::clamp(kMinHeadroom.ScaleBy(byte_scale),
                               max_rate.ScaleBy(kLinkHeadroomFraction),
                               max_rate.ScaleBy(kMaxLinkHeadroomFraction))),
      limit_(max_rate),
      demands_{{}},
      recovery_(max_rate) {
  UpdateTarget();
}

void CapacityEstimator::RestoreLimit(Rate limit, Instant now) {
  if (limit >= max_rate_.ScaleBy(kUsableGoodputFraction)) return;
  SetLimit(limit);
  recovery_.HandleDrop(limit, now);
}

void CapacityEstimator::SetLimit(Rate limit) {
  if (std::exchange(limit_, limit) != limit) correction_ = {};
  UpdateTarget();
}

Rate CapacityEstimator::GetUsableLimit() const { return limit_.ScaleBy(kUsableGoodputFraction); }

void CapacityEstimator::UpdateTarget() {
  const Rate demand = demands_.back().rate;
  const Rate growth = demand - demands_.front().rate;
  const Rate headroom = std::max({min_headroom_, demand.ScaleBy(kDemandHeadroomFraction), growth});
  target_ = std::min(demand + headroom, GetUsableLimit());
  sufficient_rate_ = std::min(demand + std::max(headroom * 2 / 3, growth), target_);
}

void CapacityEstimator::SetDemand(Rate demand, Instant now) {
  while (!demands_.empty() && demands_.back().rate >= demand) demands_.pop_back();
  demands_.push_back({now, demand});
  while (demands_.front().time < now - kGrowthWindow) demands_.pop_front();
  UpdateTarget();
  // Requests wait, or soon will, and the last offer was too low to help them.
  const Rate needed_rate = std::min(demand + min_headroom_ / 3, target_);
  if (needed_rate > std::max(measured_, offer_target_) && !test_proof_)
    StartOffer(now, /*is_immediate=*/true);
}

void CapacityEstimator::StartOffer(Instant now, bool is_immediate) {
  // No pacer keeps a shared link busy, so only a short queue does.
  const Rate max_rate = kind_ == LinkKind::kNode ? limit_ : limit_.ScaleBy((1 + kOfferRatio) / 2);
  offer_target_ = target_;
  offer_ = {now, now + kMaxOfferTime, std::min(target_.ScaleBy(kOfferRatio), max_rate),
            is_immediate};
}

void CapacityEstimator::RaiseLimit(const LinkSlot& slot) {
  const std::optional<SustainedOffer::Result> result = recovery_.AddSlot(slot, limit_);
  if (!result) return;
  // The link may now be faster than its nodes. If it is not, a batch finds its new limit.
  const bool is_unknown = kind_ == LinkKind::kUndeclared && !result->is_bottleneck;
  SetLimit(is_unknown ? max_rate_ : std::max(result->rate, limit_));
}

void CapacityEstimator::StartCycle(Instant now, bool is_drain_cycle) {
  if (test_proof_ && now >= offer_.end_time + kTestReportTime)
    recovery_.EndTest(limit_, *std::exchange(test_proof_, std::nullopt), now);
  if (is_measuring_drop() || test_proof_ || recovery_.sustained_offer()) return;
  const bool is_short = FindProvenRate(now) < sufficient_rate_.ScaleBy(1 - kProofScatterFraction);
  short_cycle_count_ = is_short ? std::min(short_cycle_count_ + 1, kMaxShortCycleCount) : 0;
  if (is_drain_cycle && short_cycle_count_ == kMaxShortCycleCount) return;
  const bool is_limit_unused = kind_ == LinkKind::kUndeclared && target_ < limit_ / 2;
  if (!is_limit_unused || test_time_ < now - kUnusedLimitTestInterval) {
    if (const std::optional<Rate> rate = recovery_.StartTest(limit_, now)) {
      // A shared link passes the test of its whole rate only if a queue keeps it busy throughout.
      const bool needs_queue = kind_ == LinkKind::kDeclared && *rate > max_rate_;
      offer_ = {now, now + kMaxOfferTime, needs_queue ? rate->ScaleBy(kOfferRatio) : *rate};
      test_time_ = now;
      test_proof_ = Rate();
      return;
    }
  }
  const bool may_skip =
      kind_ == LinkKind::kNode || demands_.back().rate < limit_.ScaleBy(kIdleDemandFraction);
  // Without timestamps, a cycle without a proof counts as a sign of a drop.
  if (may_skip && !history_.lacks_timestamps() &&
      FindProvenRate(now + kBatchCycle + kMaxOfferTime) >= sufficient_rate_) {
    return;
  }
  StartOffer(now, /*is_immediate=*/false);
}

void CapacityEstimator::AddSlot(LinkSlot slot) {
  const Instant now = slot.end_time;
  if (slot.queue_delay) lasting_delay_.AddSlot(*slot.queue_delay);
  if (lasting_delay_.GetDelay() >= kMinStandingQueueDelay) slot.withheld_time = 0us;
  history_.AddSlot(slot);
  // The relays' own queues lie behind a shared link, and can release bytes faster than it delivers.
  // If it has a queue too, it may be slower than it seems, unless it seems as fast as expected.
  const Rate trusted_rate = kind_ != LinkKind::kNode ? GetUsableLimit() : Rate();
  const SlotHistory::Window window = history_.FindBestWindow(kMinProofTime, trusted_rate);
  Proof& proof = proofs_.emplace_back(window.start_time + kProofLifetime, window.rate, window.rate);
  if (kind_ != LinkKind::kNode) {
    proof.min_rate = history_.FindBestWindow(kMinProofTime, trusted_rate, kMaxReleasedTime).rate;
    if (slot.queue_delay >= BusySlotFilter::kMinBusyQueueDelay) queue_time_ = now;
  }
  confirmation_.AddProof(window.rate, limit_, window.start_time);
  is_starved_ = ClassifyStarvation(slot.stolen_fraction) == StarvationLevel::kSevere;
  if (test_proof_) {
    // A shared link's count scatters by more than the first test's margin, so a queue fails that.
    const bool is_first_test = kind_ != LinkKind::kNode && !recovery_.has_passed_test();
    const Rate trusted_test_rate = is_first_test ? max_rate_ : trusted_rate;
    test_proof_ =
        std::max(*test_proof_, history_.FindBestWindow(kMinTestProofTime, trusted_test_rate).rate);
  } else if (window.rate >= std::min(offer_target_, sufficient_rate_) &&
             window.start_time >= offer_.start_time - kSlotTime) {
    offer_.end_time = std::min(offer_.end_time, now);
  }

  if (!is_measuring_drop()) measurement_start_time_ = now;
  // Some window of the last batch has carried it.
  const bool has_proven_demand =
      FindProvenRate(now + kProofLifetime - kBatchCycle - kMaxOfferTime / 2) >=
      std::min(demands_.back().rate, GetUsableLimit());
  // Without timestamps, the only sign of a bottleneck is that the link fails to carry its demand.
  slot.has_loss |= slot.lacks_timestamps && !has_proven_demand;
  if (const auto drop = detector_.AddSlot(slot, history_, limit_, has_proven_demand))
    HandleDrop(*drop, now);
  CorrectLimit(slot);
  RaiseLimit(slot);
  ExpireProofs(now);
}

void CapacityEstimator::CorrectLimit(const LinkSlot& slot) {
  if (limit_ >= max_rate_) return;
  const std::optional<Rate> rate = correction_.AddSlot(slot, history_, limit_);
  if (!rate) return;
  spdlog::debug("corrected limit: rate_bps {} limit_bps {}", rate->count(), limit_.count());
  SetLimit(*rate);
}

void CapacityEstimator::HandleDrop(const MeasuredDrop& drop, Instant now) {
  const Rate demand = demands_.back().rate;
  // A candidate for an inferred link has no demand, because no ledger has it yet.
  const bool has_demand = kind_ != LinkKind::kUndeclared || demand > Rate();
  const std::optional<Rate> rate =
      confirmation_.AddDrop(drop, limit_, has_demand ? demand : limit_, now);
  if (spdlog::should_log(spdlog::level::debug)) {
    spdlog::debug(
        "{} drop: is_shared {:d} rate_bps {} limit_bps {} demand_bps {} withheld_fraction {:.2f} "
        "slots {}",
        rate ? "confirmed" : "postponed", kind_ != LinkKind::kNode, drop.rate.count(),
        limit_.count(), demand.count(), drop.withheld_fraction, FormatSlots(drop.slots));
  }
  if (!rate) return;
  // An undeclared link's former limit may be far above what it has ever carried.
  const Rate expected_rate = kind_ == LinkKind::kUndeclared ? target_ : limit_;
  SetLimit(*rate);
  recovery_.HandleDrop(limit_, now,
                       drop.is_disturbed ? std::optional(expected_rate) : std::nullopt);
  test_proof_.reset();
  offer_.end_time = now;
  offer_target_ = target_;
}

Rate CapacityEstimator::FindProvenRate(Instant time) const {
  Rate rate;
  Rate min_rate;
  for (const Proof& proof : proofs_) {
    if (proof.expiry_time <= time) continue;
    rate = std::max(rate, proof.rate);
    min_rate = std::max(min_rate, std::min(proof.min_rate, proof.rate));
  }
  // The link is then probably a bottleneck whose rate is unknown, so any error overbooks it.
  const bool is_suspect = queue_time_ > time - kProofLifetime &&
                          rate < std::min(sufficient_rate_, limit_.ScaleBy(kMaxSuspectFraction));
  return is_suspect ? min_rate : rate;
}

void CapacityEstimator::ExpireProofs(Instant now) {
  while (!proofs_.empty() && proofs_.front().expiry_time <= now) proofs_.pop_front();
  const Rate proven = GetProvenRate(now);
  const Rate stable = proven.ScaleBy(1 - kProofScatterFraction);
  const Rate rate = proven == GetUsableLimit() ? proven : std::clamp(target_, stable, proven);
  const Rate needed_rate = std::min(sufficient_rate_, rate);
  if (measured_ > proven || measured_ < needed_rate ||
      measured_ < rate.ScaleBy(1 - kProofScatterFraction)) {
    measured_ = rate;
  }
}

// Until the link has a long backlog, the suspected rate may only be what was offered to it.
std::optional<Rate> CapacityEstimator::GetMeasuringRate() const {
  const std::optional<Rate> rate = detector_.GetMeasuringRate();
  if (!rate) return std::nullopt;
  // The origins themselves stop padding a shared link that has a long queue.
  // A starved node needs its whole link to catch up.
  const bool is_backlogged =
      kind_ == LinkKind::kNode && !is_starved_ && detector_.HasLongBacklog(limit_);
  const Rate min_rate =
      is_backlogged ? limit_.ScaleBy(kMinMeasuringFraction) : target_.ScaleBy(kOfferRatio);
  return std::min(std::max(*rate, min_rate), limit_);
}

std::optional<LinkOffer> CapacityEstimator::GetOffer(Instant now) const {
  if (const std::optional<Rate> rate = GetMeasuringRate()) {
    return LinkOffer{measurement_start_time_, measurement_start_time_ + kProofLifetime, *rate,
                     /*is_immediate=*/true};
  }
  if (const std::optional<SustainedOffer>& offer = recovery_.sustained_offer();
      offer && now < offer->end_time()) {
    return LinkOffer{offer->start_time(), offer->end_time(), offer->rate(), /*is_immediate=*/true};
  }
  return now < offer_.end_time ? std::optional(offer_) : std::nullopt;
}

Rate CapacityEstimator::GetPacingRate(Instant now) const {
  if (is_measuring_drop()) return detector_.HasLongBacklog(limit_) ? *GetMeasuringRate() : limit_;
  // Media that fills the routine rate for a cycle gets the whole link.
  const Rate routine_rate =
      std::clamp(history_.ComputeMeanRate(now - kBatchCycle).ScaleBy(kOfferRatio),
                 limit_.ScaleBy(kMinRoutinePacingFraction), limit_);
  const Rate offer_rate = test_proof_ ? offer_.rate : limit_;
  Rate rate = now < offer_.end_time ? offer_rate : routine_rate;
  if (const auto& offer = recovery_.sustained_offer()) rate = offer->rate();
  const Duration excess = std::max(detector_.GetBacklogTime(limit_) - kToleratedBacklogTime, 0us);
  return rate.ScaleBy(std::max(1 - ToSeconds(excess) / ToSeconds(kDrainTime), kMinPacingFraction));
}

pb::LinkCapacity CapacityEstimator::GetCapacity() const {
  pb::LinkCapacity capacity = MakeLinkCapacity(Rate(), limit_, max_rate_);
  capacity.set_measured_bps(measured_.count());
  capacity.set_queue_delay_us(detector_.GetBacklogTime(limit_).count());
  return capacity;
}

}  // namespace wavelength
