#pragma once

#include "admission/replanning/reported_stream.h"

namespace wavelength {

// Undoes the downgrades of one batch that later ones have made unnecessary, before they are
// submitted. See journal/small-buffer-drops.md.
class DowngradeRollback {
 public:
  // Covers those of `streams` that have no pending change yet. The arguments must outlive this
  // object.
  DowngradeRollback(PlannerState& state, ResourceId link, std::span<ReportedStream> streams);

  // Restores the confirmed reservations that fit again, until the remaining downgrades remove a
  // mean rate of at most `max_removed_rate`.
  void RestoreStreams(Rate max_removed_rate);

 private:
  struct Candidate {
    Rate GetRemovedRate() const { return confirmed_rate - reported->stream->GetMeanRate(); }

    ReportedStream* reported;
    Rate confirmed_rate;
  };

  bool TryRestoreStream(ReportedStream& reported);
  bool FitsCapacity(const Reservation& reservation) const;

  PlannerState& state_;
  const ResourceId link_;
  std::vector<Candidate> candidates_;
};

}  // namespace wavelength
