#pragma once

#include "admission/placement/full_region_memo.h"
#include "admission/placement/plan_options.h"

namespace wavelength {

using PlanResult = std::variant<StreamChange, Shortage>;

// Thousands of viewers can wait for windows, and each search tries every plan option. So a search
// is repeated after a quarter of the wait so far, and at least this often.
inline constexpr Duration kMaxWindowViewerBackoff = 5s;

// For how long the stream's viewer has repeated a call that finds no source outside its window.
Duration ComputeWindowWait(const StreamTableEntry& entry, LedgerTime now);

// Takes the first plan option that fits a stream, as a pending change.
class PlaybackPlanner {
 public:
  // The arguments must outlive this object.
  PlaybackPlanner(Ledger& ledger, StreamTable& streams, StreamPlacer& placer)
      : ledger_(ledger), streams_(streams), placer_(placer) {}

  // Moves a stream off its draining relay with its rendition unchanged, into the spare if need be.
  PlanResult PlanDrain(const PlannedStream& stream, PlaybackPosition& position);

  // Plans a seek, resume, reconnection or failover. Stops the clock of `position` if the client's
  // buffer may be empty. For a stream that has a path, it fails only if no relay can be reached, if
  // a link cannot carry the floors, or if
  // the stream leaves its cache fill for full origins. `required_relay` is for one without a path.
  PlanResult PlanContinuation(const PlannedStream& stream, PlaybackPosition& position,
                              pb::ChangeCause cause, std::optional<NodeIndex> avoided_node = {},
                              std::optional<NodeIndex> required_relay = {});

  // Starts a new playback at `time`. If no cache fill has reached it and no origin has free
  // capacity, a cached stream is paused there, and its startup delay states when its own fills
  // arrive.
  PlanResult PlanSeek(const PlannedStream& stream, Duration time);

 private:
  // `facts` describe the stream. Its client has reported the relay if that is `avoided_node`.
  PlanResult PlanFailover(const PlannedStream& stream, PlaybackPosition& position,
                          pb::ChangeCause cause, std::optional<NodeIndex> avoided_node,
                          Situation facts);

  Ledger& ledger_;
  StreamTable& streams_;
  StreamPlacer& placer_;
  FullRegionMemo full_regions_;
};

}  // namespace wavelength
