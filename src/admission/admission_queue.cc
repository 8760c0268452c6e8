#include "admission/admission_queue.h"

#include <algorithm>

#include "admission/ledger/resource_usage.h"

namespace wavelength {
namespace {

constexpr Duration kRetryInterval = 100ms;
constexpr size_t kMaxChangesPerCall = 256;
// For this long, the end of a burst may not take the capacity that is measured for its start.
constexpr Duration kMaxBurstProbeTime = 1s;

// A request is queued if the forecast for this multiple of the demand ahead of it, plus the margin,
// is within its max_wait. The stated wait is about twice that, if max_wait permits.
constexpr double kDemandSafetyFactor = 2;
constexpr Duration kWaitMargin = 3s;
// A timeout is decided this long before the deadline, so that its answer is on time even across a
// controller takeover.
constexpr Duration kAnswerTime = 1500ms;
// A window that has just started can supply a start within this time.
constexpr Duration kWindowWait = 5s;
constexpr Duration kMaxRetryAfter = 30s;
// The forecast relies on this fraction of the early departures seen within about this time.
constexpr double kTrustedDepartureFraction = 0.6;
constexpr Duration kDepartureTimeConstant = 20s;

// What the limits of `link` and of the region's relays leave for new streams, once it is measured.
Rate FindUnreservedRate(Ledger& ledger, const Region& region, ResourceId link) {
  int64_t sum = 0;
  for (const NodeIndex relay : region.relays) {
    if (!ledger.topology().IsUp(relay)) continue;
    sum +=
        std::max(0, std::min(ledger.GetResource({relay, ResourceKind::kEgress}).FindHeadroom(),
                             ledger.GetResource({relay, ResourceKind::kIngress}).FindHeadroom()));
  }
  if (link.is_shared_link()) sum = std::min<int64_t>(sum, ledger.GetResource(link).FindHeadroom());
  return Rate(ledger.scale().ConvertToAmount(sum));
}

// A relay and its backup. Without them the region admits nobody, and its queue keeps its order.
bool HasRelaysForAdmission(const Region& region) {
  return region.up_relay_count >= std::clamp<ptrdiff_t>(region.existing_relay_count, 1, 2);
}

// The earlier requests have been restored from the log, and have not been tried since.
bool FollowsRestoredRequests(const Shortage& shortage) {
  return !shortage.resource && shortage.closure == ClosureReason::kQueue;
}

LedgerTime GetEndTime(const PlannedStream& stream) {
  return stream.reservation.clock_origin + stream.title->title->duration();
}

Rate GetRequestedRate(const PlannedStream& stream) {
  return stream.GetCurveRate(stream.renditions.best);
}

Rate GetRequestedMeanRate(const PlannedStream& stream) {
  return stream.ladder[stream.renditions.best].mean_rate();
}

std::pair<Rate, Rate> GetRequestRates(const PlannedStream& stream) {
  return {GetRequestedRate(stream), stream.GetCurveRate(stream.renditions.lowest)};
}

// Whether `link`, with `peak_demand`, would still have room for a request after a later one of the
// same rates.
bool HasAmpleRoom(Ledger& ledger, LedgerResource& link, LoadUnits peak_demand, Rate best_rate,
                  Rate lowest_rate) {
  const auto compute_load = [&](Rate rate) {
    return ledger.scale().ConvertLoad(rate.ScaleBy(kDemandSafetyFactor).count());
  };
  const ResourceBudget& budget = link.budget;
  const LoadUnits headroom = budget.GetSeekHeadroom() + budget.GetResumeHeadroom();
  return peak_demand + compute_load(best_rate) + headroom <= budget.limit &&
         link.GetBounds().floor + compute_load(lowest_rate) + headroom <= budget.floor_limit;
}

}  // namespace

void AdmissionQueue::VisitQueues(const PlannedStream& stream, auto visit) {
  for (const Claim& claim : ledger_.ListPrimaryClaims(stream.reservation)) {
    if (claim.part != PathPart::kRelay)
      visit(queues_[ChooseQueue(stream, {.resource = claim.resource->id})]);
  }
}

void AdmissionQueue::CountReservation(const PlannedStream& stream, int sign) {
  const Reservation& reservation = stream.reservation;
  if (reservation.send) {
    const Rate rate = reservation.send->stored->curve_rate() * sign;
    VisitQueues(stream, [&, end_time = GetEndTime(stream)](Queue& queue) {
      queue.ending_rates.AddRate(end_time, rate, ledger_.now());
      queue.playing_rate += rate;
    });
  } else if (reservation.state == pb::STREAM_QUEUED && sign > 0) {
    deadlines_.emplace(reservation.queue_deadline, stream.id);
    if (const auto former = dequeued_keys_.find(stream.id); former != dequeued_keys_.end()) {
      return JoinQueue(stream, former->second, {});
    }
    // The log does not have a request's queue, so after a takeover it starts in that of its region.
    const QueueKey key{QueueKind::kRegion, stream.region->index};
    JoinQueue(stream, key, {});
    if (reservation.planned_at < ledger_.now()) {
      LedgerTime& time = queues_[key].last_restored_arrival_time;
      time = std::max(time, reservation.planned_at);
    }
  } else if (reservation.state == pb::STREAM_QUEUED) {
    deadlines_.erase({reservation.queue_deadline, stream.id});
    LeaveQueue(stream);
    ReleaseLinks(stream);
  }
}

Rate AdmissionQueue::Queue::GetDepartedRate(LedgerTime now) const {
  return departed_rate.ScaleBy(
      std::exp(ToSeconds(last_departure_time - now) / ToSeconds(kDepartureTimeConstant)));
}

void AdmissionQueue::CountDeparture(const PlannedStream& stream) {
  const LedgerTime now = ledger_.now();
  if (!stream.reservation.send || now + 1s >= GetEndTime(stream)) return;
  VisitQueues(stream, [&](Queue& queue) {
    queue.departed_rate =
        queue.GetDepartedRate(now) + stream.reservation.send->stored->curve_rate();
    queue.last_departure_time = now;
  });
}

AdmissionQueue::QueueKey AdmissionQueue::ChooseQueue(const PlannedStream& stream,
                                                     const Shortage& shortage) const {
  const Region& region = *stream.region;
  if (shortage.reason == RefusalReason::kUnmeasured) return {QueueKind::kProbe, region.index};
  if (shortage.awaits_window) return {QueueKind::kWindow, region.index, {}, stream.title_version()};
  if (FollowsRestoredRequests(shortage)) return {QueueKind::kRegion, region.index};
  const std::optional<ResourceId> link = shortage.resource;
  if (link ? shortage.exceeds_empty_resource : HasRelaysForAdmission(region)) {
    return {QueueKind::kRecovery, region.index, {}, stream.title_version()};
  }
  // A queue for a fallback's relay would hold back the plays of that relay's own region.
  if (!link || ledger_.topology().FindRegionOfRelay(link->node) != nullptr)
    return {QueueKind::kRegion, region.index};
  return {QueueKind::kLink, 0, *link};
}

void AdmissionQueue::JoinQueue(const PlannedStream& stream, QueueKey key,
                               const Shortage& shortage) {
  queue_keys_[stream.id] = key;
  Queue& queue = queues_[key];
  queue.arrivals.emplace(stream.reservation.planned_at, stream.id);
  queue.demand += GetRequestedRate(stream);
  queue.mean_demand += GetRequestedMeanRate(stream);
  if (shortage.resource) queue.shortage = shortage;
  if (key.kind == QueueKind::kLink) AwaitLink(stream, key.link);
  if (key.kind == QueueKind::kRecovery) ReleaseLinks(stream);
}

void AdmissionQueue::LeaveQueue(const PlannedStream& stream) {
  const QueueKey key = queue_keys_.at(stream.id);
  queue_keys_.erase(stream.id);
  Queue& queue = queues_.at(key);
  queue.arrivals.erase({stream.reservation.planned_at, stream.id});
  queue.demand -= GetRequestedRate(stream);
  queue.mean_demand -= GetRequestedMeanRate(stream);
}

void AdmissionQueue::AwaitLink(const PlannedStream& stream, ResourceId link) {
  std::set<TimedStream>& waiters = waiters_by_link_[link][GetRequestRates(stream)];
  if (waiters.emplace(stream.reservation.planned_at, stream.id).second) {
    awaited_links_.emplace(stream.id, link);
  }
  PublishFirstArrival(link);
}

void AdmissionQueue::ReleaseLinks(const PlannedStream& stream) {
  while (const auto entry = awaited_links_.extract(stream.id)) {
    auto& waiters_by_rates = waiters_by_link_[entry.mapped()];
    std::set<TimedStream>& waiters = waiters_by_rates[GetRequestRates(stream)];
    waiters.erase({stream.reservation.planned_at, stream.id});
    if (waiters.empty()) waiters_by_rates.erase(GetRequestRates(stream));
    PublishFirstArrival(entry.mapped());
  }
}

void AdmissionQueue::PublishFirstArrival(ResourceId link) {
  LedgerResource& resource = ledger_.GetResource(link);
  LedgerTime& time = resource.budget.first_arrival_time = LedgerTime::max();
  const auto& waiters_by_rates = waiters_by_link_[link];
  if (waiters_by_rates.empty()) return;
  const std::set<TimedStream>& arrivals = queues_[{QueueKind::kLink, 0, link}].arrivals;
  if (!arrivals.empty()) time = arrivals.begin()->first;
  const LoadUnits peak_demand = resource.FindPeakDemand();
  for (const auto& [rates, waiters] : waiters_by_rates) {
    if (waiters.begin()->first < time &&
        !HasAmpleRoom(ledger_, resource, peak_demand, rates.first, rates.second)) {
      time = waiters.begin()->first;
    }
  }
}

PlacementFailure AdmissionQueue::FindWaitingShortage(const Region& region) {
  if (queue_keys_.empty()) return std::nullopt;
  const Queue& region_queue = queues_[{QueueKind::kRegion, region.index}];
  const Queue& probe_queue = queues_[{QueueKind::kProbe, region.index}];
  if (probe_queue.arrivals.size() >= kMinBurstSize &&
      ledger_.now() - probe_queue.arrivals.begin()->first < kMaxBurstProbeTime) {
    return probe_queue.shortage;
  }
  if (region_queue.arrivals.empty()) return std::nullopt;
  if (region_queue.shortage.resource || !HasRelaysForAdmission(region))
    return region_queue.shortage;
  // The requests that only follow restored ones hold back nobody. Otherwise steady plays would keep
  // the queue from ever becoming empty.
  if (region_queue.arrivals.begin()->first > region_queue.last_restored_arrival_time) {
    return std::nullopt;
  }
  return Shortage{.closure = ClosureReason::kQueue};
}

Duration AdmissionQueue::ForecastWait(const PlannedStream& stream, const Shortage& shortage,
                                      Duration horizon) {
  const LedgerTime now = ledger_.now();
  if (shortage.awaits_window) return kWindowWait;
  if (FollowsRestoredRequests(shortage)) return 0s;
  const Queue& queue = queues_[ChooseQueue(stream, shortage)];
  if (shortage.reason == RefusalReason::kUnmeasured) {
    const Rate rate = FindUnreservedRate(ledger_, *stream.region, *shortage.resource);
    if (queue.arrivals.empty() || queue.demand <= rate) return 0s;
    return queue.mean_demand <= rate ? kLoadDeclineTime : horizon;
  }
  Rate departures_per_second = queue.GetDepartedRate(now).ScaleBy(
      kTrustedDepartureFraction / ToSeconds(kDepartureTimeConstant));
  Rate demand = queue.demand.ScaleBy(kDemandSafetyFactor) + GetRequestedRate(stream);
  Rate other_transient_rate;
  if (shortage.resource) {
    // Other shards give up their spare, which is certain, and then what their startups and their
    // streams release. Those streams are assumed to last as long as this one.
    const OtherShards others = ledger_.GetResource(*shortage.resource).budget.GetOtherShards(now);
    const Rate rate(ledger_.scale().ConvertToAmount(others.floor_limit));
    demand -= rate.ScaleBy(others.spare_fraction * kDemandSafetyFactor);
    other_transient_rate =
        Rate(ledger_.scale().ConvertToAmount(others.limit)).ScaleBy(others.transient_fraction);
    departures_per_second += rate.ScaleBy((1 - others.spare_fraction) * kTrustedDepartureFraction /
                                          ToSeconds(stream.title->title->duration()));
  }
  Rate ended_rate;
  Duration wait{};
  for (; demand > ended_rate && wait < horizon; wait += 1s) {
    demand -= departures_per_second;
    ended_rate += queue.ending_rates.GetRate(now + wait);
    if (wait == kLoadDeclineTime && shortage.resource) {
      const double decline = FindLoadDecline(ledger_.GetResource(*shortage.resource));
      // The decline includes the streams that end. The rest is certain, and needs no safety factor.
      const Rate own_rate = std::max(queue.playing_rate.ScaleBy(decline) - ended_rate, Rate());
      demand -= (own_rate + other_transient_rate).ScaleBy(kDemandSafetyFactor);
    }
  }
  // The oldest request shows delays that the ledger cannot predict, such as a missing backup.
  return queue.arrivals.empty() ? wait : std::max(wait, 2 * (now - queue.arrivals.begin()->first));
}

bool AdmissionQueue::PermitsQueueing(Duration max_wait) { return max_wait >= kWaitMargin; }

std::optional<Refusal> AdmissionQueue::Enqueue(const PlannedStream& stream,
                                               const Shortage& shortage, Duration max_wait) {
  const Duration forecast = ForecastWait(stream, shortage, std::max(max_wait, kMaxRetryAfter));
  const Duration min_wait = forecast + kWaitMargin;
  if (min_wait > max_wait) {
    const bool exceeds_limit = shortage.reason == RefusalReason::kUnmeasured && forecast > 0s;
    return Refusal{exceeds_limit ? RefusalReason::kNoCapacity : shortage.reason, shortage.resource,
                   "", forecast};
  }
  if (std::ssize(queue_keys_) >= ledger_.config().max_queue_length) {
    return Refusal{RefusalReason::kQueueFull, shortage.resource, "", forecast};
  }

  Reservation queued =
      DraftStopped(stream, pb::STREAM_QUEUED, MakeStartPosition(stream, stream.requested_position));
  queued.queue_deadline = ledger_.now() + std::min(max_wait, 2 * (min_wait + kWaitMargin));
  streams_.ReplaceReservation(stream, std::move(queued));
  LeaveQueue(stream);
  JoinQueue(stream, ChooseQueue(stream, shortage), shortage);
  return std::nullopt;
}

std::optional<ResourceId> AdmissionQueue::FindAwaitedResource(StreamId id) const {
  const auto key = queue_keys_.find(id);
  if (key == queue_keys_.end() || key->second.kind == QueueKind::kProbe) return std::nullopt;
  return queues_.at(key->second).shortage.resource;
}

bool AdmissionQueue::ServeHead(QueueKey key, Queue& queue, std::vector<StreamChange>& changes) {
  const StreamTableEntry& entry = streams_.GetEntry(queue.arrivals.begin()->second);
  if (entry.is_pending) return false;
  const PlannedStream& stream = *entry.stream;
  const auto failure = placer_.PlanAdmission(stream);
  if (!failure) {
    dequeued_keys_[stream.id] = key;
    changes.push_back({stream.id, pb::CAUSE_DEQUEUE, pb::CLOCK_STARTS_ON_CONNECT});
    return true;
  }
  const bool is_unmeasured = failure->reason == RefusalReason::kUnmeasured;
  // A request that awaits the probe of an origin must not hold back the other titles of its region.
  const bool awaits_probe_here =
      is_unmeasured && (key.kind != QueueKind::kRegion ||
                        ChooseQueue(stream, {.resource = failure->resource}) == key);
  if (awaits_probe_here || key.kind == QueueKind::kWindow || ChooseQueue(stream, *failure) == key) {
    if (!queue.shortage.resource) queue.shortage.resource = failure->resource;
    if (is_unmeasured) {
      ledger_.RaiseUnmeasuredDemand(*failure->resource,
                                    ledger_.scale().ConvertLoad(queue.mean_demand.count()));
    }
    queue.next_attempt_time = ledger_.now() + kRetryInterval;
    return false;
  }
  LeaveQueue(stream);
  JoinQueue(stream, ChooseQueue(stream, *failure), *failure);
  return true;
}

void AdmissionQueue::ServeRequests(std::vector<StreamChange>& changes) {
  erase_if(dequeued_keys_,
           [&](const auto& entry) { return !streams_.pending_changes().contains(entry.first); });
  if (queue_keys_.empty()) return;
  std::erase_if(queues_, [](const auto& entry) {
    return entry.first.title_version != 0 && entry.second.arrivals.empty();
  });
  for (const auto& [link, waiters] : waiters_by_link_) PublishFirstArrival(link);
  const size_t max_size = changes.size() + kMaxChangesPerCall;
  for (auto& [key, queue] : queues_) {
    bool is_moving = ledger_.now() >= queue.next_attempt_time;
    while (is_moving && !queue.arrivals.empty() && changes.size() < max_size) {
      is_moving = ServeHead(key, queue, changes);
    }
  }
  for (auto next = deadlines_.begin();
       next != deadlines_.end() && next->first - kAnswerTime <= ledger_.now();) {
    const StreamTableEntry& entry = streams_.GetEntry((next++)->second);
    if (entry.is_pending) continue;
    const auto resource = queues_.at(queue_keys_.at(entry.stream->id)).shortage.resource;
    changes.push_back(streams_.EndStream(*entry.stream, pb::CAUSE_QUEUE_TIMEOUT));
    changes.back().resource = resource;
  }
}

}  // namespace wavelength
