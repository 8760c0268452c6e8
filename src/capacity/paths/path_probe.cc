#include "capacity/paths/path_probe.h"

#include <algorithm>

#include "capacity/backlog_detector.h"

namespace wavelength {
namespace {

// Larger steps of padding would themselves build the queue that marks a saturated link.
constexpr Duration kOrderInterval = 5ms;
constexpr Duration kSampleInterval = 20ms;
// The window opens a round trip after this much padding was sent. A long probe first fills a queue.
constexpr Duration kShortRampTime = 20ms;
constexpr Duration kLongRampTime = 60ms;
constexpr Duration kShortWindow = 60ms;
constexpr Duration kLongWindow = 220ms;
constexpr Duration kMaxRoundTrip = 200ms;
// Padding that has waited for this long stops further orders, so it displaces little media.
constexpr Duration kMaxPaddingDelay = 60ms;
constexpr double kMaxReplacedFraction = 0.35;       // Of the offered rate, at that delay.
constexpr Duration kMinSaturatedQueueDelay = 50ms;  // Bursts add less to the queue of a link.
// A longer gap between samples means that this machine was overloaded or paused.
constexpr Duration kMaxSampleInterval = 50ms;
// Of the offered rate. TCP shares a link equally among connections, so padding that replaced
// waiting media would keep the share that it has taken. This much still saturates the link.
constexpr double kMaxCompetingFraction = 0.1;
constexpr double kMinFullEgressFraction = 0.93;

// is_media_backlogged needs several samples, but queueing_delay is valid from a probe's first.
bool IsMediaDelayed(const RegionSample& sample) {
  return sample.is_media_backlogged || sample.queueing_delay >= kSampleInterval + kMinQueueingDelay;
}

bool IsBacklogged(const RegionSample& sample) {
  return sample.padding.state == PaddingState::kBacklogged || IsMediaDelayed(sample);
}

}  // namespace

Duration GetPathProbeDuration(bool is_long) {
  return is_long ? kLongRampTime + kLongWindow : kShortRampTime + kShortWindow;
}

void PathProbe::StartProbe(uint32_t shard, const pb::PathProbeOrder& order, Instant now) {
  // Two shards that replaced each other's probes would never get a report.
  if (report_ && report_->shard() != shard) return;
  report_.emplace();
  report_->set_shard(shard);
  report_->set_id(order.id());
  report_->set_is_long(order.is_long());
  regions_.clear();
  for (const auto& padding : order.padding()) {
    regions_[padding.region()] = {.order = padding, .padding_rate = Rate(padding.rate_bps())};
  }
  round_trip_ = std::clamp(Duration(order.round_trip_us()), 0us, kMaxRoundTrip);
  order_time_ = next_sample_time_ = now;
  window_start_ = now + round_trip_ + (order.is_long() ? kLongRampTime : kShortRampTime);
  window_end_ = window_start_ + (order.is_long() ? kLongWindow : kShortWindow);
  first_sample_.reset();
  start_time_.reset();
}

Instant PathProbe::Flush(Instant now) {
  if (!report_) return Instant::max();
  const bool needs_sample = now >= next_sample_time_;
  if (needs_sample) {
    AddSample(effects_.TakePathSample());
    if (now >= window_end_ && last_sample_.time > first_sample_->time) {
      FinishProbe();
      return Instant::max();
    }
    // Samples fall on both ends of the window.
    const Duration phase = (window_end_ - now) % kSampleInterval;
    next_sample_time_ = now + (phase > 0us ? phase : kSampleInterval);
  }
  // Later padding would be acknowledged after the window.
  if (now >= window_end_ - round_trip_) return next_sample_time_;
  OrderPadding(now, needs_sample);
  return std::min(order_time_, next_sample_time_);
}

void PathProbe::OrderPadding(Instant now, bool has_sampled) {
  Duration duration{};
  if (now >= order_time_) {
    duration = std::min(now + kOrderInterval - order_time_, kSampleInterval);
    order_time_ = now + kOrderInterval;
  }
  for (auto& [name, region] : regions_) {
    const Bytes max_size = region.max_outstanding - region.outstanding;
    const PaddingOrder order{
        .size = std::max(std::min(region.padding_rate * duration, max_size), 0_B),
        .uses_all_peers = has_sampled && region.needs_markers};
    region.outstanding += order.size;
    region.ordered += order.size;
    if (order.size > 0_B || order.uses_all_peers) effects_.OrderPadding(name, order);
  }
}

void PathProbe::AdjustPaddingRate(const RegionSample& sample, Instant now,
                                  RegionState& region) const {
  if (now == start_time_) region.initial_media = sample.media_delivered;
  const Rate offered(region.order.offered_bps());
  if (sample.is_media_waiting && !report_->is_long()) {
    region.padding_rate =
        std::min(offered.ScaleBy(kMaxCompetingFraction), Rate(region.order.rate_bps()));
    return;
  }
  if (!region.order.replaces_media()) {
    // After a burst of admissions, the media far exceeds the rate that the order assumes.
    const Duration elapsed = now - *start_time_;
    const Rate media =
        elapsed > 0s ? (sample.media_delivered - region.initial_media) / elapsed : Rate();
    region.padding_rate = std::clamp(offered - media, Rate(), Rate(region.order.rate_bps()));
    return;
  }
  const Bytes deficit = offered * (now - *start_time_) -
                        (sample.media_delivered - region.initial_media) - region.ordered;
  // An earlier surplus, as of the ramp, must not reduce the padding of the window.
  if (deficit < 0_B) region.initial_media -= deficit;
  region.padding_rate =
      std::min(Rate(region.order.rate_bps()) + std::max(deficit, 0_B) / kSampleInterval, offered);
}

// TCP shares a full link equally among connections, so padding must yield to media explicitly.
Bytes PathProbe::ComputeMaxOutstanding(const RegionSample& sample,
                                       const RegionState& region) const {
  // A long probe that yielded to each burst would leave the link idle between them.
  const bool yields = IsMediaDelayed(sample) && !(report_->is_long() && region.has_media_caught_up);
  // Unsent media keeps the link full without padding.
  if (yields && sample.has_unsent_media) return 0_B;
  // Such a queue keeps the link busy between bursts. The media that is missing is then delayed, and
  // padding that replaced it would keep its streams from catching up.
  if (sample.queueing_delay >= kMinSaturatedQueueDelay) {
    return Rate(region.order.rate_bps()) * (round_trip_ + kSampleInterval);
  }
  const Rate replaced_rate = region.order.replaces_media()
                                 ? Rate(region.order.offered_bps()).ScaleBy(kMaxReplacedFraction)
                                 : Rate();
  // With kSampleInterval, padding has its full rate only once the queue has drained.
  return std::max(Rate(region.order.rate_bps()), replaced_rate) *
         (round_trip_ + (yields ? kSampleInterval : kMaxPaddingDelay));
}

uint32_t PathProbe::ComputeIntervalMask(Instant time) const {
  const auto compute_mask_until = [&](Instant end) {
    const Duration elapsed = std::clamp(end - window_start_, 0us, kLongWindow);
    return (1U << (elapsed + kSampleInterval / 2) / kSampleInterval) - 1;
  };
  return compute_mask_until(time) & ~compute_mask_until(last_sample_.time);
}

void PathProbe::AddSample(PathSample sample) {
  start_time_ = start_time_.value_or(sample.time);
  const Duration interval = sample.time - last_sample_.time;
  for (auto& [name, region] : regions_) {
    const RegionSample& current = sample.regions[name];
    if (sample.time == start_time_) {
      region.initial_sent = current.GetTotalDelivered() + current.in_flight;
    } else if (interval > 2 * kSampleInterval ||
               current.GetTotalDelivered() == last_sample_.regions[name].GetTotalDelivered()) {
      region.silent_interval_mask |= ComputeIntervalMask(sample.time);
    }
    region.outstanding = current.padding.outstanding;
    AdjustPaddingRate(current, sample.time, region);
    region.is_connected = current.padding.state != PaddingState::kUnconnected;
    region.has_media_caught_up |= !IsMediaDelayed(current) || !current.has_unsent_media;
    region.max_outstanding = ComputeMaxOutstanding(current, region);
    region.needs_markers =
        !IsMediaDelayed(current) && (report_->is_long() || !first_sample_ || IsBacklogged(current));
    if (first_sample_ && current.queueing_delay) {
      region.min_queueing_delay =
          std::min(*current.queueing_delay, region.min_queueing_delay.value_or(Duration::max()));
    }
    if (first_sample_ && interval <= kMaxSampleInterval && IsBacklogged(current)) {
      region.backlog_time += interval;
    }
    report_->set_round_trip_us(
        std::max(report_->round_trip_us(), current.padding.round_trip.count()));
  }
  if (!first_sample_ && sample.time >= window_start_) first_sample_ = sample;
  if (!media_start_sample_) media_start_sample_ = sample;
  last_sample_ = std::move(sample);
}

void PathProbe::FinishProbe() {
  const Duration window = last_sample_.time - first_sample_->time;
  const Rate egress = (last_sample_.egress_delivered - first_sample_->egress_delivered) / window;
  report_->set_is_egress_full(egress >= last_sample_.egress_rate.ScaleBy(kMinFullEgressFraction));
  for (const auto& [name, region] : regions_) {
    const RegionSample& first = first_sample_->regions[name];
    const RegionSample& last = last_sample_.regions[name];
    const Bytes carried = last.GetTotalDelivered() - first.GetTotalDelivered();
    const Bytes media = last.media_delivered - media_start_sample_->regions[name].media_delivered;
    pb::RegionDelivery& delivery = *report_->add_regions();
    delivery.set_region(name);
    delivery.set_offered_bps(region.order.offered_bps());
    delivery.set_carried_bps((std::max(carried, 0_B) / window).count());
    // No byte crosses a link during the round trip that it and its acknowledgement need.
    const Duration transfer_time = last_sample_.time - *start_time_ - last.padding.round_trip;
    const Bytes proven = last.GetTotalDelivered() - region.initial_sent;
    delivery.set_proven_bps((std::max(proven, 0_B) / std::max(transfer_time, window)).count());
    delivery.set_media_bps(
        (std::max(media, 0_B) / (last_sample_.time - media_start_sample_->time)).count());
    delivery.set_silent_interval_mask(region.silent_interval_mask);
    if (region.min_queueing_delay) {
      delivery.set_min_queueing_delay_us(region.min_queueing_delay->count());
    }
    if (region.is_connected) {
      delivery.set_backlog_fraction(
          static_cast<float>(ToSeconds(region.backlog_time) / ToSeconds(window)));
    }
  }
  media_start_sample_ = last_sample_;
  effects_.SendProbeReport(*std::exchange(report_, std::nullopt));
}

}  // namespace wavelength
