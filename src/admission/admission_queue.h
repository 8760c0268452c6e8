#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "admission/ending_rates.h"
#include "admission/placement/placement.h"

namespace wavelength {

// The requests that wait for capacity. There is one first-come queue for the relays of each region
// and one for each link before them, so that a request delays only those that need the same
// capacity.
class AdmissionQueue {
 public:
  // The arguments must outlive this object.
  AdmissionQueue(Ledger& ledger, StreamTable& streams, StreamPlacer& placer)
      : ledger_(ledger), streams_(streams), placer_(placer) {}

  // The StreamTable::Listener of `streams`.
  void CountReservation(const PlannedStream& stream, int sign);
  // Call it before a stream ends. Streams that end early shorten the forecast.
  void CountDeparture(const PlannedStream& stream);

  // The shortage of the requests that wait for the region's relays, or of a burst that waits for
  // probes, if any do.
  PlacementFailure FindWaitingShortage(const Region& region);

  // False if Enqueue refuses every request with `max_wait`.
  static bool PermitsQueueing(Duration max_wait);
  // Queues `stream` as a pending change, or returns the refusal without its detail.
  std::optional<Refusal> Enqueue(const PlannedStream& stream, const Shortage& shortage,
                                 Duration max_wait);

  // The full resource that a queued request waits for. Absent for any other stream.
  std::optional<ResourceId> FindAwaitedResource(StreamId id) const;

  // Admits the queued requests that fit, and ends those that reach their deadline.
  void ServeRequests(std::vector<StreamChange>& changes);

 private:
  // Requests that wait only for a probe hold back no other request, except in a burst. Nor do
  // those that no departure can help, because a node is unavailable or a whole link is too slow.
  // Nor do those that wait for a window of their title to open.
  enum class QueueKind { kRegion, kLink, kProbe, kRecovery, kWindow };
  struct QueueKey {
    auto operator<=>(const QueueKey&) const = default;

    QueueKind kind = QueueKind::kRegion;
    uint32_t region_index = 0;   // Unless `kind` is kLink.
    ResourceId link;             // An origin's egress or a shared link.
    uint64_t title_version = 0;  // Only if `kind` is kRecovery or kWindow.
  };
  using TimedStream = std::pair<LedgerTime, StreamId>;
  using RequestRates = std::pair<Rate, Rate>;  // The curve rates of the best and lowest rendition.

  struct Queue {
    std::set<TimedStream> arrivals;
    // Sums of curve rates, except for mean_demand.
    Rate demand;
    Rate mean_demand;
    Rate playing_rate;
    Shortage shortage;
    LedgerTime next_attempt_time{};
    LedgerTime last_restored_arrival_time = LedgerTime::min();  // Of the requests from the log.
    // The exponentially decayed sum of the rates of streams that ended early.
    Rate departed_rate;
    LedgerTime last_departure_time{};
    EndingRates ending_rates;

    Rate GetDepartedRate(LedgerTime now) const;
  };

  QueueKey ChooseQueue(const PlannedStream& stream, const Shortage& shortage) const;
  // Calls visit(queue) for each queue that gains capacity when the playing stream ends.
  void VisitQueues(const PlannedStream& stream, auto visit);
  void JoinQueue(const PlannedStream& stream, QueueKey key, const Shortage& shortage);
  void LeaveQueue(const PlannedStream& stream);
  // A request needs several links at once, and moves between their queues. So it keeps later
  // requests off each link that it has waited for and that lacks room for it, until ReleaseLinks.
  void AwaitLink(const PlannedStream& stream, ResourceId link);
  void ReleaseLinks(const PlannedStream& stream);
  void PublishFirstArrival(ResourceId link);
  // How long until enough capacity is freed for `stream` and the requests ahead of it. It looks no
  // further than `horizon`.
  Duration ForecastWait(const PlannedStream& stream, const Shortage& shortage, Duration horizon);
  // False if the request stays at the head of the queue.
  bool ServeHead(QueueKey key, Queue& queue, std::vector<StreamChange>& changes);

  Ledger& ledger_;
  StreamTable& streams_;
  StreamPlacer& placer_;
  std::map<QueueKey, Queue> queues_;
  boost::unordered_flat_map<StreamId, QueueKey> queue_keys_;
  // The queues to which admitted requests return if their pending changes are aborted.
  boost::unordered_flat_map<StreamId, QueueKey> dequeued_keys_;
  std::set<TimedStream> deadlines_;
  // No set is empty. The requests of one set need the same capacity.
  std::map<ResourceId, std::map<RequestRates, std::set<TimedStream>>> waiters_by_link_;
  std::multimap<StreamId, ResourceId> awaited_links_;
};

}  // namespace wavelength
