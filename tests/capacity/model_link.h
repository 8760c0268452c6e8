#pragma once

#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <numbers>

#include "base/random.h"
#include "capacity/link_estimator.h"
#include "capacity/link_rates.h"

namespace wavelength {

inline const Rate kFullRate = ConvertWireRateToGoodput(10_Gbps);
constexpr Duration kMaxQueueDelay = 50ms;
inline constexpr Duration kMaxObservationDelay = 130ms;

// An estimator on a fluid link that media and padding share in proportion to their backlogs.
class ModelLink {
 public:
  ModelLink(double demand_fraction, double media_fraction, Rate wire_rate = 10_Gbps)
      : full_rate_(ConvertWireRateToGoodput(wire_rate)), estimator_(wire_rate, 1) {
    SetLoad(demand_fraction, media_fraction);
    RunFor(2s);
  }

  // The fractions are of the usable part of the configured rate.
  void SetLoad(double demand_fraction, double media_fraction) {
    estimator_.SetDemand(full_rate_.ScaleBy(demand_fraction * kUsableGoodputFraction));
    media_rate_ = full_rate_.ScaleBy(media_fraction * kUsableGoodputFraction);
  }

  void RunFor(Duration duration, bool takes_samples = true) {
    for (const Instant end = sample_.time + duration; sample_.time < end; sample_.time += 1ms) {
      history_.push_front(sample_);
      history_.resize(kMaxObservationDelay / 1ms + 1, sample_);
      if (takes_samples && sample_.time >= estimator_.GetNextSampleTime()) {
        const double former_limit = GetLimit();
        LinkSample observed = sample_;
        const LinkSample& acknowledged = history_.at(acknowledgement_delay / 1ms);
        observed.media_delivered =
            history_.at((acknowledgement_delay + media_round_trip) / 1ms).media_delivered;
        observed.padding_delivered = acknowledged.padding_delivered;
        observed.media_round_trip = media_round_trip;
        observed.queue_delays = queue_delays;
        observed.is_media_backlogged &= reports_media_backlog;
        observed.media_delivered -= max_counter_lag.ScaleBy(random_.DrawUniform());
        const Bytes total = sample_.media_delivered + sample_.padding_delivered;
        observed.media_delivered -= Bytes(total.count() % packet_size.count());
        if (is_padding_stalled) observed.padding.state = PaddingState::kStalled;
        if (are_peers_busy) observed.padding.state = PaddingState::kDraining;
        sample_.padding.outstanding += estimator_.HandleSample(observed).size;
        limit_change_count += GetLimit() != former_limit;
      }
      TransferFor(1ms);
    }
  }

  double GetLimit() const { return ToFraction(estimator_.GetCapacity().limit_bps()); }
  double GetMeasured() const { return ToFraction(estimator_.GetCapacity().measured_bps()); }
  double GetPacingRate() const { return estimator_.GetPacingRate() / full_rate_; }
  Bytes media_delivered() const { return sample_.media_delivered; }
  Bytes padding_delivered() const { return sample_.padding_delivered; }

  double capacity = 1;
  double peer_capacity = 100;         // The peers report that they limit the padding to this.
  double media_capacity = 100;        // Of a bottleneck that no padding crosses.
  bool is_padding_stalled = false;    // As the estimator observes it.
  bool are_peers_busy = false;        // Their padding is then never observed as backlogged.
  bool reports_media_backlog = true;  // An ingress link does not.
  Duration acknowledgement_delay{};
  Duration media_round_trip{};
  QueueDelays queue_delays;
  Bytes max_counter_lag;
  Bytes packet_size = 1_B;  // The counters advance in steps of this size.
  int limit_change_count = 0;
  Bytes media_backlog;

 private:
  double ToFraction(int64_t bps) const {
    return Rate(bps) / full_rate_.ScaleBy(kUsableGoodputFraction);
  }

  void TransferFor(Duration step) {
    PaddingStatus& padding = sample_.padding;
    const Bytes submitted = std::min(media_rate_, estimator_.GetPacingRate()) * step;
    media_backlog += submitted;
    sample_.media_submitted += submitted;
    const Bytes budget = full_rate_.ScaleBy(capacity) * step;
    const Bytes peer_budget = full_rate_.ScaleBy(peer_capacity) * step;
    const Bytes media_budget = full_rate_.ScaleBy(media_capacity) * step;
    const Bytes ready_media =
        media_capacity < capacity ? std::min(media_backlog, media_budget) : media_backlog;
    const double share = budget / std::max(ready_media + padding.outstanding, budget);
    const Bytes padding_size = std::min(padding.outstanding.ScaleBy(share), peer_budget);
    const Bytes media_size = std::min(ready_media, budget - padding_size);
    media_backlog -= media_size;
    padding.outstanding -= padding_size;
    sample_.media_delivered += media_size;
    sample_.padding_delivered += padding_size;
    sample_.is_media_backlogged = media_backlog > media_rate_ * 20ms;
    const bool is_backlogged = padding.outstanding > 0_B && padding_size < peer_budget;
    padding.state = is_backlogged ? PaddingState::kBacklogged : PaddingState::kDraining;
    if (peer_capacity == 0) padding = {PaddingState::kStalled};
  }

  const Rate full_rate_;
  LinkEstimator estimator_;
  LinkSample sample_{.time = Instant(1h)};
  std::deque<LinkSample> history_;  // One for each millisecond, newest first.
  Rate media_rate_;
  Random random_{1};
};

}  // namespace wavelength
