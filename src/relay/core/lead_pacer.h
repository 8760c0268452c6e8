#pragma once

#include <mutex>

#include "node/core/link_pacer.h"

namespace wavelength {

// Limits how fast the streams of a relay gain on their schedules, in total. Leads are not reserved,
// so they get a share of the capacity that both links have left idle. Thread-safe.
class LeadPacer {
 public:
  // Both pacers must outlive this object.
  LeadPacer(const LinkPacer& ingress, const LinkPacer& egress);

  // Returns false, and consumes nothing, if leads have used their rate.
  bool TryConsumeBytes(Bytes size, Instant now);
  // What the shared links of the relay leave idle. 0 is no limit.
  void SetMaxRate(Rate rate);

 private:
  void UpdateRate(Instant now);

  const LinkPacer& ingress_;
  const LinkPacer& egress_;
  std::mutex mutex_;
  Rate max_rate_;
  LinkPacer pacer_{Rate()};
  // The start of the current measurement, and each pacer's total then.
  Instant update_time_{};
  Bytes ingress_size_;
  Bytes egress_size_;
  Bytes lead_size_;
};

}  // namespace wavelength
