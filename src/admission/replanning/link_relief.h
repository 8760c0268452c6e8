#pragma once

#include "admission/replanning/reported_stream.h"

namespace wavelength {

// The rate above its floor that a playing stream reserves on `link` at `time`.
Rate ComputeExcessRate(const Reservation& reservation, ResourceId link, LedgerTime time);

// The steps that lower the load of an overcommitted link within one batch, in order of harm. Each
// ends as soon as the link's peak is within its limit. See journal/renegotiation.md.
class LinkRelief {
 public:
  // `state` and `streams` must outlive this object.
  LinkRelief(PlannerState& state, ResourceId link, std::span<ReportedStream> streams)
      : state_(state), link_(link), streams_(streams) {}

  // By how much the peak load from `min_delay` after the present on exceeds the limit.
  Rate FindExcess(Duration min_delay = 0s) const;

  void AddRelayBuffers();
  // Moves streams to other origins or relays: with kUrgent, also into their backup capacity.
  void MoveStreams(Priority priority);
  // Lowers renditions and spends guard time. `video_fraction` is the mean rate of the link's video
  // divided by its peak load.
  void LowerRates(double video_fraction);
  // Gives viewers whose playback has not begun a lower rate and a longer startup.
  void ExtendStartups();
  // Switches to the lowest rendition at the very next keyframe, with the least guard time that is
  // safe. A relay that reaches it first rejects the plan.
  void AdvanceSwitches();
  // Parks paused streams and evicts cache fills, which are not among `streams`.
  void ShedIdleFloors(std::vector<StreamChange>& changes);
  // Leaves playing streams only the rate that their lowest rendition needs at each time.
  void ReleaseFloors();
  // Suspends the streams that SelectLateStreams returns, whatever the load is.
  void SuspendLateStreams();
  // Suspends the streams that reserve most.
  void SuspendStreams();

 private:
  LedgerResource& GetLink() const { return state_.ledger.GetResource(link_); }
  ResourceLedger& GetLoad() const { return GetLink().GetLoad(); }
  LoadUnits GetLimit() const { return state_.ledger.GetResource(link_).budget.limit; }
  bool IsChangeable(const ReportedStream& reported) const;
  void ChangeStreams(Duration min_delay, auto compute_score, auto try_change);
  auto ScoreByExcess(auto get_weight) const;

  // Whether the stream can leave the link by another origin, or by another relay.
  bool HasOtherOrigin(const PlannedStream& stream) const;
  bool HasOtherRelay(const PlannedStream& stream) const;
  bool MoveStream(ReportedStream& reported, Priority priority);
  void MoveOrSuspendStream(ReportedStream& reported);
  // Returns the mean rate that it has removed.
  Rate DowngradeStreams(Duration min_delay, const SendOptions& options,
                        std::optional<Rate> max_removed_rate = std::nullopt);
  void DeferStreams(const SendOptions& options);
  bool AdvanceSwitch(const ReportedStream& reported, const SendOptions& options);
  bool ReplanStream(const PlannedStream& stream, PlaybackPosition position, uint32_t rendition,
                    const SendOptions& options);

  PlannerState& state_;
  const ResourceId link_;
  const std::span<ReportedStream> streams_;
};

}  // namespace wavelength
