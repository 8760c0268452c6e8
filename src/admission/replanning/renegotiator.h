#pragma once

#include <map>

#include "admission/replanning/reported_stream.h"

namespace wavelength {

// Clears the overcommitment of links with ShedLoad. A large link takes several
// batches in a row, so that other calls are served between them.
class Renegotiator {
 public:
  // The arguments must outlive this object.
  Renegotiator(Ledger& ledger, StreamTable& streams, StreamPlacer& placer, Random& random)
      : ledger_(ledger), streams_(streams), placer_(placer), random_(random) {}

  // Appends the next batch of streams of each overcommitted link. They total about `max_count` at
  // most.
  void SelectStreams(size_t max_count, std::vector<StreamId>& ids);
  // Removes that batch's share of each overcommitment, as far as its streams can. The changes of
  // paused streams, which are not among `streams`, are appended to `other_changes`.
  void ClearOvercommitments(std::span<ReportedStream> streams,
                            std::vector<StreamChange>& other_changes);
  // Changes the paused streams and cache fills of the links for which no batch is selected.
  void ClearIdleLinks(std::vector<StreamChange>& changes);

 private:
  // One attempt to clear a link.
  struct Round {
    LedgerTime start_time = LedgerTime::min();
    std::vector<StreamId> remaining_ids;  // Of the later batches.
    size_t batch_size = 0;                // Of the present batch.
    double video_fraction = 0;            // See ShedLoad.
    Situation facts = 0;
    bool awaits_idle_clearing = false;  // No playing stream of the link can change.
  };
  // It outlasts an Overcommitment, which ends with changes that can still be aborted.
  struct FirstRound {
    LoadUnits limit = 0;
    LedgerTime time{};
  };

  struct Overcommitment {
    LedgerTime start_time{};
    LoadUnits limit = 0;
    LedgerTime drop_time = start_time;  // When the limit fell to that value.
    Round round;
  };

  Round StartRound(ResourceId link, const Overcommitment& overcommitment);
  size_t ChooseBatchSize(const Round& round) const;

  Ledger& ledger_;
  StreamTable& streams_;
  StreamPlacer& placer_;
  Random& random_;
  std::map<ResourceId, Overcommitment> overcommitments_;
  std::map<ResourceId, FirstRound> first_rounds_;  // For each link's present limit.
};

}  // namespace wavelength
