#include "admission/admission_queue.h"

#include <algorithm>

#include "admission/placement/playback_planner.h"

namespace wavelength {
namespace {

constexpr Duration kRetryInterval = 100ms;
constexpr size_t kMaxChangesPerCall = 256;

// A request is queued if the forecast for this multiple of the demand ahead of it, plus the margin,
// is within its max_wait. The stated wait is about twice that, if max_wait permits.
constexpr double kDemandSafetyFactor = 2;
constexpr Duration kWaitMargin = 3s;
// A timeout is decided this long before the deadline, so that its answer is on time even across a
// controller takeover.
constexpr Duration kAnswerTime = 1500ms;
constexpr Duration kMaxRetryAfter = 30s;
// The forecast relies on this fraction of the early departures seen within about this time.
constexpr double kTrustedDepartureFraction = 0.6;
constexpr Duration kDepartureTimeConstant = 20s;

// The forecast counts the startups that end within this time.
constexpr Duration kLoadDeclineTime = 20s;

uint64_t MakeRegionKey(const Region& region) { return uint64_t{region.index} * 3; }
uint64_t MakeLinkKey(ResourceId link) {
  return link.is_shared_link() ? uint64_t{link.shared_link} * 3 + 2 : uint64_t{link.node} * 3 + 1;
}

// The queues that gain capacity when the playing stream ends.
void VisitQueueKeys(Ledger& ledger, const PlannedStream& stream, auto visit) {
  visit(MakeRegionKey(*stream.region));
  if (!stream.reservation.uses_origin()) return;
  const StreamPath& path = stream.reservation.path;
  for (const LedgerResource* link : ledger.ListFetchLinks(path.origin, path.relay)) {
    if (link->id.node != path.relay) visit(MakeLinkKey(link->id));
  }
}

// By how much the reserved load falls for good within kLoadDeclineTime.
Rate FindLoadDecline(Ledger& ledger, ResourceId id) {
  const std::span peaks(ledger.GetResource(id).GetLoad().reserved().peaks.excess);
  const size_t block_count = (ledger.now() % kBlockDuration + kLoadDeclineTime) / kBlockDuration;
  const LoadUnits later_peak = FindMaximum(peaks.subspan(std::min(peaks.size(), block_count)));
  return Rate(ledger.scale().ConvertToAmount(FindMaximum(peaks) - later_peak));
}

LedgerTime GetEndTime(const PlannedStream& stream) {
  return stream.reservation.clock_origin + stream.title->title->duration();
}

Rate GetRequestedRate(const PlannedStream& stream) {
  return stream.GetCurveRate(stream.renditions.best);
}

}  // namespace

void AdmissionQueue::CountReservation(const PlannedStream& stream, int sign) {
  const Reservation& reservation = stream.reservation;
  if (reservation.send) {
    VisitQueueKeys(state_.ledger, stream, [&](QueueKey key) { CountEndTime(key, stream, sign); });
  } else if (reservation.state == pb::STREAM_QUEUED && sign > 0) {
    deadlines_.emplace(reservation.queue_deadline, stream.id);
    JoinQueue(stream, {});
  } else if (reservation.state == pb::STREAM_QUEUED) {
    deadlines_.erase({reservation.queue_deadline, stream.id});
    LeaveQueue(stream);
  }
}

void AdmissionQueue::RecountEndTimes(const LedgerResource& link) {
  const QueueKey key = MakeLinkKey(link.id);
  erase_if(ending_rates_, [&](const auto& entry) { return entry.first.first == key; });
  for (const StreamTableEntry& entry : state_.streams.entries()) {
    if (entry.is_playing && entry.UsesLink(link)) CountEndTime(key, *entry.stream, 1);
  }
}

Rate AdmissionQueue::Queue::GetDepartedRate(LedgerTime now) const {
  return departed_rate.ScaleBy(
      std::exp(ToSeconds(last_departure_time - now) / ToSeconds(kDepartureTimeConstant)));
}

void AdmissionQueue::CountDeparture(const PlannedStream& stream) {
  const LedgerTime now = state_.now();
  if (!stream.reservation.send || now + 1s >= GetEndTime(stream)) return;
  VisitQueueKeys(state_.ledger, stream, [&](QueueKey key) {
    Queue& queue = queues_[key];
    queue.departed_rate =
        queue.GetDepartedRate(now) + stream.reservation.send->stored->curve_rate();
    queue.last_departure_time = now;
  });
}

void AdmissionQueue::CountEndTime(QueueKey key, const PlannedStream& stream, int sign) {
  const auto entry = ending_rates_.try_emplace({key, GetEndTime(stream) / 1s}).first;
  entry->second += stream.reservation.send->stored->curve_rate() * sign;
  if (entry->second == Rate()) ending_rates_.erase(entry);
}

AdmissionQueue::QueueKey AdmissionQueue::ChooseQueue(const PlannedStream& stream,
                                                     const Shortage& shortage) const {
  const bool is_before_relays =
      shortage.resource &&
      !std::ranges::binary_search(stream.region->relays, shortage.resource->node);
  return is_before_relays ? MakeLinkKey(*shortage.resource) : MakeRegionKey(*stream.region);
}

void AdmissionQueue::JoinQueue(const PlannedStream& stream, const Shortage& shortage) {
  const QueueKey key = queue_keys_[stream.id] = ChooseQueue(stream, shortage);
  Queue& queue = queues_[key];
  queue.arrivals.emplace(stream.reservation.planned_at, stream.id);
  queue.demand += GetRequestedRate(stream);
  if (shortage.resource) queue.shortage = shortage;
  if (key != MakeRegionKey(*stream.region)) PublishFirstArrival(queue);
}

void AdmissionQueue::LeaveQueue(const PlannedStream& stream) {
  const QueueKey key = queue_keys_.at(stream.id);
  queue_keys_.erase(stream.id);
  Queue& queue = queues_.at(key);
  queue.arrivals.erase({stream.reservation.planned_at, stream.id});
  queue.demand -= GetRequestedRate(stream);
  if (key != MakeRegionKey(*stream.region)) PublishFirstArrival(queue);
}

void AdmissionQueue::PublishFirstArrival(const Queue& link_queue) {
  const auto& arrivals = link_queue.arrivals;
  state_.ledger.GetResource(*link_queue.shortage.resource).budget.first_arrival_time =
      arrivals.empty() ? LedgerTime::max() : arrivals.begin()->first;
}

PlacementFailure AdmissionQueue::FindWaitingShortage(const Region& region) const {
  if (queue_keys_.empty()) return std::nullopt;
  const auto queue = queues_.find(MakeRegionKey(region));
  if (queue == queues_.end() || queue->second.arrivals.empty()) return std::nullopt;
  return queue->second.shortage;
}

Duration AdmissionQueue::ForecastWait(const PlannedStream& stream, const Shortage& shortage,
                                      Duration horizon) {
  const LedgerTime now = state_.now();
  const QueueKey key = ChooseQueue(stream, shortage);
  const Queue& queue = queues_[key];
  const Rate departures_per_second = queue.GetDepartedRate(now).ScaleBy(
      kTrustedDepartureFraction / ToSeconds(kDepartureTimeConstant));
  // The full link stands for each of the links that the queue waits for.
  const size_t link_count = key == MakeRegionKey(*stream.region) ? stream.region->relays.size() : 1;

  Rate demand = queue.demand.ScaleBy(kDemandSafetyFactor) + GetRequestedRate(stream);
  Duration wait{};
  for (; demand > Rate() && wait < horizon; wait += 1s) {
    demand -= departures_per_second;
    const auto entry = ending_rates_.find({key, (now + wait) / 1s});
    if (entry != ending_rates_.end()) demand -= entry->second;
    if (wait == kLoadDeclineTime && shortage.resource) {
      demand -= FindLoadDecline(state_.ledger, *shortage.resource) * link_count;
    }
  }
  // The oldest request shows delays that the ledger cannot predict, such as a missing backup.
  return queue.arrivals.empty() ? wait : std::max(wait, 2 * (now - queue.arrivals.begin()->first));
}

std::optional<Refusal> AdmissionQueue::Enqueue(const PlannedStream& stream,
                                               const Shortage& shortage, Duration max_wait) {
  const Duration forecast = ForecastWait(stream, shortage, std::max(max_wait, kMaxRetryAfter));
  const Duration min_wait = forecast + kWaitMargin;
  if (min_wait > max_wait) return Refusal{shortage.reason, shortage.resource, "", forecast};
  if (std::ssize(queue_keys_) >= state_.config.max_queue_length) {
    return Refusal{RefusalReason::kQueueFull, shortage.resource, "", forecast};
  }

  Reservation queued =
      DraftStopped(stream, pb::STREAM_QUEUED, MakeStartPosition(stream, stream.requested_position));
  queued.queue_deadline = state_.now() + std::min(max_wait, 2 * (min_wait + kWaitMargin));
  state_.streams.ReplaceReservation(stream, std::move(queued));
  LeaveQueue(stream);
  JoinQueue(stream, shortage);
  return std::nullopt;
}

bool AdmissionQueue::ServeHead(QueueKey key, Queue& queue, std::vector<StreamChange>& changes) {
  const StreamTableEntry& entry = state_.streams.GetEntry(queue.arrivals.begin()->second);
  if (entry.is_pending) return false;
  const PlannedStream& stream = *entry.stream;
  const auto failure = PlanAdmission(state_, stream);
  if (!failure) {
    changes.push_back({stream.id, pb::CAUSE_DEQUEUE, pb::CLOCK_STARTS_ON_CONNECT});
    return true;
  }
  if (failure->reason == RefusalReason::kUnmeasured || ChooseQueue(stream, *failure) == key) {
    queue.next_attempt_time = state_.now() + kRetryInterval;
    return false;
  }
  LeaveQueue(stream);
  JoinQueue(stream, *failure);
  return true;
}

void AdmissionQueue::ServeRequests(std::vector<StreamChange>& changes) {
  if (queue_keys_.empty()) return;
  const size_t max_size = changes.size() + kMaxChangesPerCall;
  for (auto& [key, queue] : queues_) {
    bool is_moving = state_.now() >= queue.next_attempt_time;
    while (is_moving && !queue.arrivals.empty() && changes.size() < max_size) {
      is_moving = ServeHead(key, queue, changes);
    }
  }
  for (auto next = deadlines_.begin();
       next != deadlines_.end() && next->first - kAnswerTime <= state_.now();) {
    const StreamTableEntry& entry = state_.streams.GetEntry((next++)->second);
    if (entry.is_pending) continue;
    const auto resource = queues_.at(queue_keys_.at(entry.stream->id)).shortage.resource;
    changes.push_back(EndStream(state_, *entry.stream, pb::CAUSE_QUEUE_TIMEOUT));
    changes.back().resource = resource;
  }
}

}  // namespace wavelength
