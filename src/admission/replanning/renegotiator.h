#pragma once

#include <map>

#include "admission/replanning/reported_stream.h"

namespace wavelength {

// Clears the overcommitment of links with a LoadShedder. A large link takes several
// batches in a row, so that other calls are served between them.
class Renegotiator {
 public:
  // `state` must outlive this object.
  explicit Renegotiator(PlannerState& state) : state_(state) {}

  // Appends the next batch of streams of each overcommitted link.
  void SelectStreams(std::vector<StreamId>& ids);
  // Removes that batch's share of each overcommitment, as far as its streams can. The changes of
  // paused streams, which are not among `streams`, are appended to `other_changes`.
  void ClearOvercommitments(std::span<ReportedStream> streams,
                            std::vector<StreamChange>& other_changes);

 private:
  // One attempt to clear a link.
  struct Round {
    // The share of the overcommitment that the batches after the present one remove.
    double GetLaterFraction() const;

    LedgerTime start_time = LedgerTime::min();
    std::vector<StreamId> remaining_ids;  // Of the later batches.
    size_t batch_size = 0;                // Of the present batch.
    double video_fraction = 0;            // See LoadShedder.
    Situation facts = 0;
  };
  struct Overcommitment {
    LedgerTime start_time{};
    LoadUnits limit = 0;
    LedgerTime drop_time = start_time;  // When the limit fell to that value.
    Round round;
  };

  Round StartRound(ResourceId link, const Overcommitment& overcommitment);
  void TakeBatch(Round& round, std::vector<StreamId>& ids) const;

  PlannerState& state_;
  std::map<ResourceId, Overcommitment> overcommitments_;
};

}  // namespace wavelength
