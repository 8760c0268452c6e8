#pragma once

#include <map>

#include "admission/replanning/reported_stream.h"

namespace wavelength {

// The rate above its floor that a playing stream reserves on `link` at `time`.
Rate ComputeExcessRate(const Reservation& reservation, ResourceId link, LedgerTime time);

// Applies the plan options of a drop to one batch of streams, until the link's peak is within its
// limit. See journal/renegotiation.md.
class LoadShedder {
 public:
  // `video_fraction` is the mean rate of the link's video divided by its peak load. The changes of
  // paused streams and cache fills, which are not among `streams`, are appended to `other_changes`.
  // The arguments must outlive this object.
  LoadShedder(PlannerState& state, SheddingTarget& target, double video_fraction,
              std::span<ReportedStream> streams, std::vector<StreamChange>& other_changes);

  // Returns `facts`, with kFloorsExhausted if the batch has shown that.
  Situation ShedLoad(Situation facts);

 private:
  Rate FindExcess(Duration horizon = 0s) const {
    return Rate(state_.ledger.scale().ConvertToAmount(target_.FindExcess(horizon)));
  }
  // Changes each stream at most once. Returns whether it has changed any.
  bool ApplyOption(const PlanOption& option, const SendOptions& schedule);
  bool IsEligible(const PlanOption& option, const ReportedStream& reported) const;
  // What the option removes from the link at `time` for its harm; 0 skips the stream.
  double ComputeScore(const PlanOption& option, const ReportedStream& reported,
                      LedgerTime time) const;
  bool ChangeStream(const PlanOption& option, SendOptions schedule, ReportedStream& reported);
  void RecordChange(const PlanOption& option, ReportedStream& reported);

  bool DowngradeStream(const SendOptions& schedule, ReportedStream& reported);
  void UndoDowngrades();
  bool ReplanStream(const PlannedStream& stream, PlaybackPosition position, uint32_t rendition,
                    const SendOptions& schedule);
  // Whether the stream can leave the link by another origin, or by another relay.
  bool HasOtherOrigin(const PlannedStream& stream) const;
  bool HasOtherRelay(const PlannedStream& stream) const;
  bool MoveStream(ReportedStream& reported, Priority priority);
  void ParkIdleStreams(const PlanOption& option);
  void ShedLateStreams(const PlanOption& option);

  PlannerState& state_;
  SheddingTarget& target_;
  LedgerResource& link_;
  const std::span<ReportedStream> streams_;
  std::vector<StreamChange>& other_changes_;
  const double video_fraction_;
  std::optional<Rate> video_share_;  // Of the excess before the first downgrade.
  Rate removed_video_rate_;
  // The same for each stream that had no change before the first downgrade.
  std::map<ReportedStream*, Rate> removed_rates_;
  Rate initial_excess_;     // Before the first option that may leave a fraction of it.
  LedgerTime peak_time_{};  // When the present option began.
  Rate downgradable_rate_;  // At peak_time_, of the streams that it has not tried yet.
};

}  // namespace wavelength
