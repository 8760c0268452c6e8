#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "admission/stream_types.h"
#include "base/admission_config.h"
#include "protocol/log.pb.h"

namespace wavelength {

class TitleRegistry;
struct PlanSource;

// What the other shards that have a leader hold of a link. Requests may wait for it.
struct OtherShardsState {
  Rate measured;
  Rate limit;
  Rate limit_in_transit;          // Donated, and not yet in its receiver's notice.
  double spare_fraction = 0;      // They do not require it.
  double transient_fraction = 0;  // They require it only until their startups end.
  // The link takes no request that arrived later.
  LedgerTime first_arrival_time = LedgerTime::max();
  bool has_returning_viewers = false;  // See Planner::HasReturningViewers.
};

struct LoggedStream {
  StreamId id = 0;
  const std::shared_ptr<const PlacedTitle>* title = nullptr;
  NodeIndex relay = 0;  // A hint: one thread restores the streams of a relay.
};

// Decides the path, rendition and schedules of every stream of one shard. Deterministic, also after
// StartLedgerWorker, with no I/O and no clock. Not thread-safe. AbortChange, ConfirmChange and the
// queries require a known stream.
class Planner {
 public:
  // `origin_rate` is the sum of the origins' egress, which no shared link exceeds. It chooses the
  // ledger's unit.
  Planner(const AdmissionConfig& config, uint32_t shard, uint64_t seed, Rate origin_rate = {});
  Planner(Planner&&) noexcept;
  ~Planner();

  // Lets streams, requests and cache fills follow replicas that move. `titles` must outlive this.
  void SetTitleRegistry(const TitleRegistry& titles);
  // Moves the ledger's updates of paths with ample free capacity to another thread. Such paths are
  // then compared by upper bounds of their load. See journal/deferred-ledger-updates.md.
  void StartLedgerWorker();

  void SetNode(NodeIndex index, const NodeDescription& node, LedgerTime now);
  // The relays of `fallbacks` take the streams of `region` that fit none of its own.
  void SetFallbackRegions(const std::string& region, const std::vector<std::string>& fallbacks);
  // Adds or changes a link at any time, with the streams that already cross it. Links may overlap.
  // A change of its members, or of whether it has a budget, scans the streams.
  void SetSharedLink(SharedLinkIndex index, const SharedLinkDescription& link, LedgerTime now);
  void SetTitlePinned(std::shared_ptr<const PlacedTitle> title, bool is_pinned);
  // Unpins every version of the title and discards its popularity, so that it gets no new fill.
  void ClearTitleDemand(std::string_view title_id);

  // The new state is STREAM_ADMITTED or STREAM_QUEUED. `viewer_key` is equal in the requests of one
  // viewer, or 0 if the viewer is unknown. Capacity that is not measured yet gives kUnmeasured,
  // unless `queues_for_probe` is set and `max_wait` permits queueing. If neither holds, so does
  // capacity that other shards can give; see RequestsSpare. `preferred_relay` is the relay that the
  // viewer has called, and may be any index. The stream gets it unless it is unfit or would waste
  // capacity; see NodeRanker::RankRelays.
  PlanOutcome AdmitStream(StreamId id, std::shared_ptr<const PlacedTitle> title,
                          const pb::StreamRequest& request, Duration max_wait, LedgerTime now,
                          uint64_t viewer_key = 0, bool queues_for_probe = false,
                          std::optional<NodeIndex> preferred_relay = std::nullopt);
  // Admits a stream with the capacity and the precedence of `replaced_id`, which has no pending
  // change and ends. It is never queued, and a refusal leaves `replaced_id` unchanged. Unless
  // `can_await_probe`, a lower rendition precedes kUnmeasured.
  PlanOutcome ReplaceStream(StreamId replaced_id, StreamId id,
                            std::shared_ptr<const PlacedTitle> title,
                            const pb::StreamRequest& request, LedgerTime now, bool can_await_probe,
                            std::optional<NodeIndex> preferred_relay = std::nullopt);
  // SeekStream and ContinueStream are refused for capacity only if the stream is parked or
  // suspended. They leave a relay that is not kUp, and ContinueStream leaves `failed_relay`, using
  // the reserved backup if needed. A seek that must wait for a cache fill leaves the stream paused
  // at its new position, and ContinueStream is then refused until a fill or an origin can supply
  // it.
  PlanOutcome SeekStream(StreamId id, Duration position, LedgerTime now);
  // Resume, reconnect or failover.
  PlanOutcome ContinueStream(const StreamProgress& progress, std::optional<NodeIndex> failed_relay,
                             LedgerTime now);
  // Applies to the stream's later plans, and enters the log with the next one.
  void SetGuardMargin(StreamId id, Duration margin);
  // Whether a relay's report of a slow access link limits the stream's renditions.
  bool HasAccessLimit(StreamId id) const;
  // Lowers the window of a segment player for its later plans. Returns ComputeFullBufferTime.
  Duration LimitSegmentWindow(StreamId id, Duration max_window);
  // The video that the client holds at `progress`.
  Duration EstimateBufferedTime(const StreamProgress& progress, LedgerTime now) const;
  StreamChange PauseStream(const StreamProgress& progress, LedgerTime now);  // Stores the position.
  // For a stream without a path whose viewer waits for capacity on `link`.
  StreamChange SuspendStream(StreamId id, ResourceId link, LedgerTime now);
  StreamChange ParkStream(StreamId id, LedgerTime now,
                          pb::ChangeCause cause = pb::CAUSE_PAUSE_TIMEOUT);
  StreamChange EndStream(StreamId id, pb::ChangeCause cause,
                         LedgerTime now);  // ConfirmChange erases the stream.
  // Where the reservation says that the stream is, with its splices; the stored position if it is
  // not playing.
  StreamProgress EstimateProgress(StreamId id, LedgerTime now) const;

  // Takes the offset that the relay of the cache fill `id` has reported.
  void RecordFillProgress(StreamId id, Bytes offset, LedgerTime now);

  // Takes the rate of the viewer's own link, which limits the rendition for kAccessLimitLifetime.
  void LimitAccessRate(StreamId id, Rate rate, LedgerTime now);

  // Called on each tick of the leader's timer and after a capacity change. Bounded work per call.
  // Changes that need no progress: dequeues, queue timeouts, re-protection, cache fills, evictions.
  // `batch_size` scales that bound, here and in SelectStreamsToReplan.
  std::vector<StreamChange> RunMaintenance(LedgerTime now, size_t batch_size = kMaxReplanBatchSize);
  // Streams to replan for an overcommitment, a drain or an upgrade. The caller asks their relays
  // and passes the answers that come within 100 ms (and streams that are off plan) to
  // ReplanStreams, and does not call this again before then.
  std::vector<StreamId> SelectStreamsToReplan(LedgerTime now,
                                              size_t batch_size = kMaxReplanBatchSize);
  std::vector<StreamChange> ReplanStreams(std::span<const StreamProgress> streams, LedgerTime now);

  // For a pending change: the input of a PlanEncoder, and the plan that it gives.
  PlanSource CapturePlan(const StreamChange& change) const;
  void WritePlan(const StreamChange& change, pb::StreamPlan& plan) const;
  // False if capacity that the stream needs has been lost since it was planned, to a lower
  // measurement or to a failover (P1, P2).
  bool FitsMeasuredCapacity(StreamId id, LedgerTime now);
  // True if the stream's change may enter the log whatever becomes of other pending changes: where
  // it raises the load, that fits the measured capacity less the holds.
  bool FitsWithHolds(StreamId id, LedgerTime now);
  // True if it may enter the log once all other pending changes have.
  bool FitsAfterPendingChanges(StreamId id, LedgerTime now);
  // Those of the pending changes `ids` that fit beside what is in the log. The caller must log them
  // in one batch, in the returned order.
  std::vector<StreamId> SelectChangesToLog(std::span<const StreamId> ids, LedgerTime now);
  void RecordLoggedChange(StreamId id);        // The pending change precedes all later records.
  CapacityHold ConfirmChange(StreamId id);     // The change is in the log.
  void ReleaseHold(const CapacityHold& hold);  // The old relay has stopped or is fenced.
  void AbortChange(StreamId id,
                   LedgerTime now);  // Restores the previous reservation; erases a new stream.

  Rate GetMaxLinkRate() const;  // The most that the ledger can use of one link.
  // Whether a relay of the region is up.
  bool IsRegionServed(std::string_view region) const;

  // A hint that these streams are about to be used. Ignores unknown IDs.
  void PrefetchStreams(std::span<const StreamId> ids) const;
  // These see a pending change.
  StreamSummary SummarizeStream(StreamId id) const;
  // True if the stream loads `resource` while no node has failed.
  bool UsesResource(StreamId id, ResourceId resource) const;
  // True if a link of the stream is saturated, or has just had a large drop.
  bool IsPathCongested(StreamId id, LedgerTime now) const;
  void WriteReservation(StreamId id, pb::Reservation& reservation) const;
  // Log replay: inserts, replaces or (STREAM_ENDED) erases, with no planning and no capacity check.
  void RestoreStream(StreamId id, std::shared_ptr<const PlacedTitle> title,
                     const pb::Reservation& reservation, LedgerTime now);
  // The same for streams that the planner lacks and that have not ended, on `thread_count` threads.
  // `read_record` fills its second argument for an index of `streams`, on any of them. The
  // streams are then inserted in their order on this thread, each followed by `handle_insertion`.
  // The result does not depend on `thread_count`.
  void RestoreStreams(
      std::span<const LoggedStream> streams, size_t thread_count,
      const std::function<void(size_t index, pb::StreamRecord& record)>& read_record,
      const std::function<void(size_t index)>& handle_insertion, LedgerTime now);

  // "relay-3/egress", or the name of a shared link.
  std::string FormatResource(ResourceId resource) const;
  // For a shared link without a budget, the load in the calls below is that of its origins or of
  // its relays, whichever is less, and has no spare. The rate that probes should confirm: the peak
  // of reserved plus backup load, plus recent kUnmeasured refusals. Cheap: called for each command
  // to a node.
  Rate GetDemand(ResourceId link, LedgerTime now);
  // Reserved now, backup spare, floors, stream count, unprotected count, a coarse future profile.
  ResourceUsage GetUsage(ResourceId resource, LedgerTime now);

  // For sharing a link with other shards. The least fraction of the link's present budget with
  // which its reservations, backups, floors and holds are valid; above 1 if they need more. A
  // measured rate below `min_measured` counts as that rate.
  double GetRequiredFraction(ResourceId link, Rate min_measured, LedgerTime now);
  // The part of that fraction that startups are about to release. 0 on a link with ample room.
  double GetTransientFraction(ResourceId link, LedgerTime now);
  Rate GetPeakLoad(ResourceId link, LedgerTime now);
  Rate GetLoggedPeakLoad(ResourceId link, LedgerTime now);  // Without unlogged changes.
  // The most that the log holds on the link, or can hold until its measured capacity rises.
  Rate GetMaxLoggedLoad(ResourceId link, LedgerTime now);
  // Whether cache fills wait for capacity on the link, or admitted streams do: for an upgrade, for
  // a backup or to continue. False while this shard's share has ample room for them.
  bool HasWaitingStreams(ResourceId link, LedgerTime now);
  // Whether admitted streams wait for the link in order to continue, which precedes upgrades.
  bool HasReturningViewers(ResourceId link, LedgerTime now);
  // Of the oldest request that is queued for the link, or 0.
  Duration GetQueueWait(ResourceId link, LedgerTime now);
  // Whether a play that cannot be queued waits for the other shards' spare on the link.
  bool RequestsSpare(ResourceId link, LedgerTime now);
  // `state` applies until `end_time`.
  void SetOtherShards(ResourceId link, const OtherShardsState& state, LedgerTime end_time);
  // Keeps new admissions off the link for about a second.
  void CloseLink(ResourceId link, LedgerTime now, ClosureReason reason);

  // Takes a node's pb::NodeMessage::cpu_load. Above max_cpu_load, the node gets no new
  // streams until it reports less, and requests that need it are refused with kNoCpuTime.
  void RecordCpuLoad(NodeIndex node, double load, LedgerTime now);

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace wavelength
