#include "admission/placement/fetch_plan.h"

#include <algorithm>

#include "admission/placement/link_price.h"
#include "protocol/timing.h"
#include "smoothing/join.h"

namespace wavelength {
namespace {

// How long a relay may keep a byte after its scheduled send time.
constexpr Duration kRetention = kMaxWriteInterval + 250ms;

// A full link counts as having this fraction free, since streams end and are replaced. Otherwise
// each new stream on it would take all of the free buffer.
constexpr double kLinkTurnoverFraction = 0.1;

// A curve point must lower the rate to this fraction to be worth a schedule change.
constexpr double kMaxUsefulRateFraction = 0.95;
// Filling a larger buffer may raise a stream's load in the next seconds by this factor. A full link
// can compensate for more only with downgrades.
constexpr double kMaxPrefetchLoadFactor = 1.2;

Bytes ComputeBufferSize(const HopSchedule& send, const StoredSchedule& curve_point,
                        Bytes fetched_offset) {
  return ComputeRelayBufferSize(send, curve_point, fetched_offset, kDefaultOriginLead, kRetention);
}

// In bits per second.
double FindFreeRate(LedgerResource& link, LoadScale scale) {
  const double units = std::max(link.FindHeadroom(), 0) + kLinkTurnoverFraction * link.budget.limit;
  return std::max(1.0, units * static_cast<double>(scale.ConvertToAmount(1)));
}

// The bytes of the relay's buffer that are free or that `former` has; at least 1.
double FindAvailableBuffer(Ledger& ledger, NodeIndex relay, const Reservation& former) {
  LedgerResource& buffer = ledger.GetResource({relay, ResourceKind::kBuffer});
  LoadUnits free_size = buffer.FindHeadroom() - buffer.budget.cache_reserve;
  if (buffer.cache_fill_count > 0) {
    // Its windows may grow.
    const LoadBounds bounds = buffer.GetBounds();
    free_size -= bounds.peak_demand - bounds.imminent_demand;
  }
  Bytes size(ledger.scale().ConvertToAmount(std::max(free_size, 0)));
  if (former.has_path() && former.path.relay == relay) size += former.relay_buffer_size;
  if (former.has_path() && former.path.backup_relay == relay) size += former.backup_buffer_size;
  return static_cast<double>(std::max(size, 1_B).count());
}

// The number of whole relays whose fetches `link` carries, if all pairs of nodes carry the same.
double CountServedRelays(const LedgerResource& link, const Topology& topology) {
  if (link.id.kind == ResourceKind::kIngress) return 1;
  const size_t pair_count =
      link.scope ? link.scope->description.origins.size() * link.scope->description.relays.size()
                 : topology.relay_count();
  return static_cast<double>(pair_count) / static_cast<double>(topology.origin_count());
}

// Of the points from the send schedule's on, the first with the least compute_cost(point, buffer).
const StoredSchedule& ChooseCurvePoint(const PlannedStream& stream, const Reservation& draft,
                                       Bytes fetched_offset, auto compute_cost) {
  const auto curve = stream.ladder[draft.rendition()].schedules();
  const StoredSchedule* best = draft.send->stored;
  double best_cost = std::numeric_limits<double>::infinity();
  for (const StoredSchedule& point : curve.subspan(best - curve.data())) {
    const Bytes buffer_size = ComputeBufferSize(*draft.send, point, fetched_offset);
    const double cost = compute_cost(point, static_cast<double>(buffer_size.count()));
    if (cost > best_cost) break;
    if (cost < std::exchange(best_cost, cost)) best = &point;
  }
  return *best;
}

// The buffer of a relay that fetches nothing ahead.
Bytes ComputeUnbufferedSize(const Reservation& draft) {
  const Bytes size = ComputeFloorBufferSize(draft);
  const auto& send = draft.send;
  return send ? std::max(size, ComputeRelayBufferSize(*send, *send->stored, 0_B, 0s, kRetention))
              : size;
}

// Sets the fetch floor and the least buffer sizes. A cached stream has no bytes of its own, and a
// full relay would need gigabytes for them.
void SetSource(Reservation& draft, StreamId cache_fill_id) {
  draft.cache_fill_id = cache_fill_id;
  draft.has_uncached_backup = false;
  draft.cohort = {};
  draft.fetch_floor = draft.is_cached() ? Rate() : draft.send_floor;
  draft.relay_buffer_size = draft.backup_buffer_size =
      draft.is_cached() ? 0_B : ComputeUnbufferedSize(draft);
}

}  // namespace

Bytes ComputeFloorBufferSize(Rate floor) { return floor * (kDefaultOriginLead + kRetention); }

Bytes ComputeFloorBufferSize(const Reservation& reservation) {
  return ComputeFloorBufferSize(
      std::max(reservation.send_floor, reservation.varying_floor.max_rate));
}

const StoredSchedule& ChooseBalancedCurvePoint(Ledger& ledger, const PlannedStream& stream,
                                               const Reservation& draft, Bytes fetched_offset) {
  const StreamPath& path = draft.path;
  std::pair<double, ResourceId> scarcest(std::numeric_limits<double>::infinity(), {});
  int64_t min_limit = INT64_MAX;
  for (LedgerResource* link : ledger.ListFetchLinks(path.origin, path.relay)) {
    const double rate =
        FindFreeRate(*link, ledger.scale()) / CountServedRelays(*link, ledger.topology());
    if (rate < scarcest.first) scarcest = {rate, link->id};
    min_limit = std::min(min_limit, ledger.GetLimit(link->id));
  }
  const double free_rate = scarcest.first;
  const auto price = LinkPrice::Create(ledger, scarcest.second);
  const double free_buffer = FindAvailableBuffer(ledger, path.relay, stream.reservation);
  const auto mean_rate = static_cast<double>(stream.ladder[draft.rendition()].mean_rate().count());
  // The peaks of n summed schedules add up to about the square root of n single peaks.
  const double peak_weight =
      std::sqrt(mean_rate / std::max(static_cast<double>(min_limit), mean_rate));
  const double egress_share =
      (draft.policy != AdmissionPolicy::kProfile
           ? static_cast<double>(draft.send->stored->curve_rate().count())
           : mean_rate) /
      FindFreeRate(ledger.GetResource({path.relay, ResourceKind::kEgress}), ledger.scale());
  return ChooseCurvePoint(
      stream, draft, fetched_offset, [&](const StoredSchedule& point, double buffer_size) {
        if (buffer_size > free_buffer) return std::numeric_limits<double>::infinity();
        auto rate = static_cast<double>(point.curve_rate().count());
        if (draft.policy == AdmissionPolicy::kProfile) {
          const double weighted_rate =
              price ? price->ComputeWeightedRate(point, ledger.now() - draft.clock_origin)
                    : mean_rate;
          rate =
              weighted_rate + peak_weight * (rate - mean_rate) + kPrefetchRatePerByte * buffer_size;
        }
        return std::max({rate / free_rate, buffer_size / free_buffer, egress_share});
      });
}

const StoredSchedule* ChooseRelievingCurvePoint(Ledger& ledger, const PlannedStream& stream,
                                                Reservation draft, Bytes fetched_offset,
                                                const SheddingTarget& link,
                                                const SlotLoad& former_load) {
  // A stream takes up to a few times its share of the free buffer, since the gain diminishes.
  constexpr double kMaxShareCount = 4;
  const NodeIndex relay = draft.path.relay;
  const double share =
      std::min(1.0, kMaxShareCount / std::max(ledger.GetResource({relay}).stream_count, 1));
  const auto own_buffer = static_cast<double>(stream.reservation.relay_buffer_size.count());
  const double max_buffer =
      own_buffer + share * (FindAvailableBuffer(ledger, relay, stream.reservation) - own_buffer);

  const StoredSchedule* best = nullptr;
  const auto sum_excess = [&](const SlotLoad& load) {
    return link.load().SumSquaredExcess(load, former_load, link.link().budget.limit);
  };
  double min_excess = sum_excess(former_load);
  const size_t near_slot = (ledger.now() % kBlockDuration + 2s) / kSlotDuration;
  const Rate max_curve_rate =
      stream.reservation.fetch->stored->curve_rate().ScaleBy(kMaxUsefulRateFraction);
  StreamLoad load;
  for (const StoredSchedule& point : stream.ladder[draft.rendition()].schedules()) {
    if (point.curve_rate() > max_curve_rate) continue;
    PlanSmoothedFetch(draft, point, fetched_offset);
    if (static_cast<double>(draft.relay_buffer_size.count()) > max_buffer) break;
    load.ComputeFetch(draft, ledger.scale(), ledger.now());
    if (load.fetch.GetSlot(near_slot) > kMaxPrefetchLoadFactor * former_load.GetSlot(near_slot)) {
      continue;
    }
    const double excess = sum_excess(load.fetch);
    if (excess < min_excess) best = &point;
    min_excess = std::min(min_excess, excess);
  }
  return best;
}

void PlanSmoothedFetch(Reservation& draft, const StoredSchedule& curve_point, Bytes fetched_offset,
                       Duration lead) {
  const HopSchedule& send = *draft.send;
  SetSource(draft, 0);
  draft.fetch = JoinFetchSchedule(send, curve_point, fetched_offset, lead, send.ComputeMaxRate());
  draft.relay_buffer_size =
      std::max(draft.relay_buffer_size, ComputeBufferSize(send, curve_point, fetched_offset));
}

void PlanUnbufferedFetch(Reservation& draft) {
  SetSource(draft, 0);
  draft.fetch = draft.send;
}

void PlanCachedFetch(Reservation& draft, const PlannedStream& fill) {
  SetSource(draft, fill.id);
  draft.cohort = fill.reservation.cohort;
  draft.fetch.reset();
}

void PlanBackupSource(Reservation& draft, bool is_uncached) {
  draft.has_uncached_backup = is_uncached;
  draft.backup_buffer_size = is_uncached ? ComputeUnbufferedSize(draft) : 0_B;
}

}  // namespace wavelength
