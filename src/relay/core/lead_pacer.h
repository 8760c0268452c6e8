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

  // Returns how much of `size` a stream whose viewer holds `buffered_time` of video may gain: none
  // if leads have used their rate, or if a stream with far less video waits for it.
  Bytes GrantBytes(Bytes size, Duration buffered_time, Instant now);
  // What the shared links of the relay leave idle. 0 is no limit.
  void SetMaxRate(Rate rate);

 private:
  void UpdateRate(Instant now);

  const LinkPacer& ingress_;
  const LinkPacer& egress_;
  std::mutex mutex_;
  Rate max_rate_;
  LinkPacer pacer_{Rate()};
  // Of the recently refused stream that had the least video.
  Duration refused_buffered_time_{};
  Instant refusal_time_{};
  // The start of the current measurement, and each pacer's total then.
  Instant update_time_{};
  Bytes ingress_size_;
  Bytes egress_size_;
  Bytes lead_size_;
};

}  // namespace wavelength
