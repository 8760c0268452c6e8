#pragma once

#include <map>

#include "admission/placement/playback_planner.h"

namespace wavelength {

// A stream whose relay has reported its progress, within one batch of replanning.
struct ReportedStream {
  const PlannedStream* stream = nullptr;
  const StreamProgress* progress = nullptr;
  PlaybackPosition position;
  std::optional<StreamChange> change;

  // True if the viewer is connected and playing, and bytes remain to be sent.
  bool CanChangeSchedule() const;
  // Records the pending change that the stream has just been given.
  void RecordChange(pb::ChangeCause cause);
};

// Clears the overcommitment of links, with the least harm first: more relay buffer, another node,
// a lower rendition, and suspension.
class Renegotiator {
 public:
  // `state` must outlive this object.
  explicit Renegotiator(PlannerState& state) : state_(state) {}

  // Appends enough streams of each overcommitted link to clear it.
  void SelectStreams(std::vector<StreamId>& ids);
  // Changes streams until no link is overcommitted, or none of them can help. The changes of
  // paused streams, which are not among `streams`, are appended to `other_changes`.
  void ClearOvercommitments(std::span<ReportedStream> streams,
                            std::vector<StreamChange>& other_changes);

 private:
  struct Overcommitment {
    LedgerTime last_progress_time{};
    LedgerTime next_round_time{};
  };

  void SelectStreamsOnLink(ResourceId link, std::vector<StreamId>& ids);

  PlannerState& state_;
  std::map<ResourceId, Overcommitment> overcommitments_;
};

}  // namespace wavelength
