#pragma once

#include <optional>

#include "capacity/link_sample.h"

namespace wavelength {

// Chooses the rate at which a node hands media to a link. Socket queues know no deadlines and
// overflow, so this rate falls before a drop is certain, and afterwards stays below the limit until
// those queues have drained. Not thread-safe.
class PacingPolicy {
 public:
  explicit PacingPolicy(Rate limit) : limit_(limit) {}

  // Call for each sample, before the other methods.
  void AddSample(const LinkSample& sample);
  // The rate of the link according to a running probe, if that has found it saturated.
  void SetProvisionalRate(std::optional<Rate> rate) { provisional_rate_ = rate; }
  void SetLimit(Rate limit);

  Rate GetRate() const;

 private:
  Rate limit_;
  std::optional<Rate> provisional_rate_;
  LinkSample last_sample_;
  std::optional<Instant> drop_time_;
  bool is_draining_ = false;
  bool is_full_ = false;  // Between the last two probes.
  Instant backoff_end_time_ = Instant::min();
};

}  // namespace wavelength
