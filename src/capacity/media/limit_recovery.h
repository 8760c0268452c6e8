#pragma once

#include <optional>

#include "capacity/media/sustained_offer.h"

namespace wavelength {

// Decides when a lowered limit is tested, and when it rises. A test lets one batch leave faster
// than the limit. The limit rises once all tests of a hold-down time have exceeded it, the last of
// which is a SustainedOffer.
class LimitRecovery {
 public:
  // `max_rate` is the limit of the healthy link.
  explicit LimitRecovery(Rate max_rate) : max_rate_(max_rate) {}

  // `expected_rate` is present if a starved host may have imitated the drop. The limit then needs
  // no hold-down, if its first tests reach that rate.
  void HandleDrop(Rate limit, Instant now, std::optional<Rate> expected_rate = std::nullopt);
  // The rate at which the cycle that begins `now` tests the link, if it does.
  std::optional<Rate> StartTest(Rate limit, Instant now);
  // `proven_rate` is the best of the test. May start the sustained offer.
  void EndTest(Rate limit, Rate proven_rate, Instant now);
  // Returns the new limit, if the sustained offer ends with `slot` and has confirmed one.
  std::optional<SustainedOffer::Result> AddSlot(const LinkSlot& slot, Rate limit);

  const std::optional<SustainedOffer>& sustained_offer() const { return sustained_offer_; }
  bool has_passed_test() const { return first_pass_time_.has_value(); }

 private:
  Rate max_rate_;
  Duration hold_down_{};
  Instant next_test_time_ = Instant::min();
  std::optional<SustainedOffer> sustained_offer_;
  std::optional<Instant> first_pass_time_;  // Of the tests that have passed in a row.
  Rate passed_rate_;                        // The proof of the last of them.
  bool has_reached_max_rate_ = false;       // In one of them.
  std::optional<Instant> increase_time_;
  std::optional<Rate> expected_rate_;
  Instant drop_time_;
};

}  // namespace wavelength
