#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "admission/placement/placement.h"

namespace wavelength {

// The requests that wait for capacity. There is one first-come queue for the relays of each region
// and one for each link before them, so that a request delays only those that need the same
// capacity.
class AdmissionQueue final : public ReservationObserver {
 public:
  // Observes state.streams, which must outlive this object.
  explicit AdmissionQueue(PlannerState& state) : state_(state) { state.streams.AddObserver(*this); }
  AdmissionQueue(const AdmissionQueue&) = delete;
  AdmissionQueue& operator=(const AdmissionQueue&) = delete;

  void CountReservation(const PlannedStream& stream, int sign) override;

  // Call it after the members of a shared link have changed.
  void RecountEndTimes(const LedgerResource& link);
  // Call it before a stream ends. Streams that end early shorten the forecast.
  void CountDeparture(const PlannedStream& stream);

  // The shortage of the requests that wait for the region's relays, if any do.
  PlacementFailure FindWaitingShortage(const Region& region) const;

  // Queues `stream` as a pending change, or returns the refusal without its detail.
  std::optional<Refusal> Enqueue(const PlannedStream& stream, const Shortage& shortage,
                                 Duration max_wait);

  // Admits the queued requests that fit, and ends those that reach their deadline.
  void ServeRequests(std::vector<StreamChange>& changes);

 private:
  using QueueKey = uint64_t;  // A region, an origin's egress or a shared link.
  using TimedStream = std::pair<LedgerTime, StreamId>;

  struct Queue {
    std::set<TimedStream> arrivals;
    Rate demand;
    Shortage shortage;
    LedgerTime next_attempt_time{};
    // The exponentially decayed sum of the rates of streams that ended early.
    Rate departed_rate;
    LedgerTime last_departure_time{};

    Rate GetDepartedRate(LedgerTime now) const;
  };

  QueueKey ChooseQueue(const PlannedStream& stream, const Shortage& shortage) const;
  void JoinQueue(const PlannedStream& stream, const Shortage& shortage);
  void LeaveQueue(const PlannedStream& stream);
  void CountEndTime(QueueKey key, const PlannedStream& stream, int sign);
  void PublishFirstArrival(const Queue& link_queue);
  // How long until enough capacity is freed for `stream` and the requests ahead of it. It looks no
  // further than `horizon`.
  Duration ForecastWait(const PlannedStream& stream, const Shortage& shortage, Duration horizon);
  // False if the request stays at the head of the queue.
  bool ServeHead(QueueKey key, Queue& queue, std::vector<StreamChange>& changes);

  PlannerState& state_;
  std::map<QueueKey, Queue> queues_;
  boost::unordered_flat_map<StreamId, QueueKey> queue_keys_;
  std::set<TimedStream> deadlines_;
  // The total rate of the streams that end within each second of ledger time.
  boost::unordered_flat_map<std::pair<QueueKey, int64_t>, Rate> ending_rates_;
};

}  // namespace wavelength
