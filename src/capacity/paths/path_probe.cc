#include "capacity/paths/path_probe.h"

#include <algorithm>

namespace wavelength {
namespace {

// Larger steps of padding would themselves build the queue that marks a saturated link.
constexpr Duration kOrderInterval = 5ms;
constexpr Duration kSampleInterval = 20ms;
// The window opens a round trip after this much padding was sent. A long probe first fills a queue.
constexpr Duration kShortRampTime = 20ms;
constexpr Duration kLongRampTime = 60ms;
constexpr Duration kShortWindow = 60ms;
constexpr Duration kLongWindow = 240ms;
constexpr Duration kMaxRoundTrip = 200ms;
// Padding that has waited for this long stops further orders, so it displaces little media.
constexpr Duration kMaxPaddingDelay = 60ms;
constexpr double kMaxReplacedFraction = 0.35;  // Of the offered rate, at that delay.
// A longer gap between samples means that this machine was overloaded or paused.
constexpr Duration kMaxSampleInterval = 50ms;
constexpr double kMinFullEgressFraction = 0.93;

bool IsBacklogged(const RegionSample& sample) {
  return sample.padding.state == PaddingState::kBacklogged || sample.is_media_backlogged;
}

}  // namespace

void PathProbe::StartProbe(uint32_t shard, const pb::PathProbeOrder& order, Instant now) {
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
    const Rate max_rate =
        std::max(Rate(region.order.rate_bps()),
                 region.order.replaces_media()
                     ? Rate(region.order.offered_bps()).ScaleBy(kMaxReplacedFraction)
                     : Rate());
    const Bytes max_size = max_rate * (round_trip_ + kMaxPaddingDelay) - region.outstanding;
    const PaddingOrder order{
        .size = std::max(std::min(region.padding_rate * duration, max_size), 0_B),
        .uses_all_peers = has_sampled && (report_->is_long() || region.needs_markers)};
    region.outstanding += order.size;
    region.ordered += order.size;
    if (order.size > 0_B || order.uses_all_peers) effects_.OrderPadding(name, order);
  }
}

void PathProbe::AdjustPaddingRate(const RegionSample& sample, Instant now,
                                  RegionState& region) const {
  if (now == start_time_) region.initial_media = sample.media_delivered;
  const Rate offered(region.order.offered_bps());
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

void PathProbe::AddSample(PathSample sample) {
  start_time_ = start_time_.value_or(sample.time);
  const Duration interval = sample.time - last_sample_.time;
  for (auto& [name, region] : regions_) {
    const RegionSample& current = sample.regions[name];
    region.outstanding = current.padding.outstanding;
    AdjustPaddingRate(current, sample.time, region);
    region.is_connected = current.padding.state != PaddingState::kUnconnected;
    region.needs_markers = !first_sample_ || IsBacklogged(current);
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
    const Bytes carried = last.media_delivered + last.padding_delivered - first.media_delivered -
                          first.padding_delivered;
    const Bytes media = last.media_delivered - media_start_sample_->regions[name].media_delivered;
    pb::RegionDelivery& delivery = *report_->add_regions();
    delivery.set_region(name);
    delivery.set_offered_bps(region.order.offered_bps());
    delivery.set_carried_bps((std::max(carried, 0_B) / window).count());
    delivery.set_media_bps(
        (std::max(media, 0_B) / (last_sample_.time - media_start_sample_->time)).count());
    if (region.is_connected) {
      delivery.set_backlog_fraction(
          static_cast<float>(ToSeconds(region.backlog_time) / ToSeconds(window)));
    }
  }
  media_start_sample_ = last_sample_;
  effects_.SendProbeReport(*std::exchange(report_, std::nullopt));
}

}  // namespace wavelength
