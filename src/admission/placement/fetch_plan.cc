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

// In bits per second or bytes, and at least 1.
double FindFreeAmount(PlannerState& state, NodeIndex node, ResourceKind kind) {
  LedgerResource& resource = state.ledger.GetResource({node, kind});
  const double turnover = kind == ResourceKind::kBuffer ? 0 : kLinkTurnoverFraction;
  const double units = std::max(resource.FindHeadroom(), 0) + turnover * resource.budget.limit;
  return std::max(1.0, units * static_cast<double>(state.ledger.scale().ConvertToAmount(1)));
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

// Sets the fetch floor, and the buffer sizes of a relay that fetches nothing ahead.
void SetSource(Reservation& draft, StreamId cache_fill_id) {
  draft.cache_fill_id = cache_fill_id;
  draft.fetch_floor = draft.is_cached() ? Rate() : draft.send_floor;
  Bytes size = ComputeFloorBufferSize(draft.send_floor);
  if (const auto& send = draft.send) {
    size = std::max(size, ComputeRelayBufferSize(*send, *send->stored, 0_B, 0s, kRetention));
  }
  draft.relay_buffer_size = draft.backup_buffer_size = size;
}

}  // namespace

Bytes ComputeFloorBufferSize(Rate floor) { return floor * (kDefaultOriginLead + kRetention); }

const StoredSchedule& ChooseBalancedCurvePoint(PlannerState& state, const PlannedStream& stream,
                                               const Reservation& draft, Bytes fetched_offset) {
  const StreamPath& path = draft.path;
  const double origins_per_relay = static_cast<double>(state.topology.origin_count()) /
                                   static_cast<double>(state.topology.relay_count());
  const double free_ingress = FindFreeAmount(state, path.relay, ResourceKind::kIngress);
  const double free_rate = std::min(
      free_ingress, FindFreeAmount(state, path.origin, ResourceKind::kEgress) * origins_per_relay);
  const ResourceId scarce_link = free_rate < free_ingress
                                     ? ResourceId{path.origin, ResourceKind::kEgress}
                                     : ResourceId{path.relay, ResourceKind::kIngress};
  const auto price = LinkPrice::Create(state.ledger, scarce_link);
  const double free_buffer = FindFreeAmount(state, path.relay, ResourceKind::kBuffer);
  const auto mean_rate = static_cast<double>(stream.ladder[draft.rendition()].mean_rate().count());
  // The peaks of n summed schedules add up to about the square root of n single peaks.
  const double link_limit =
      static_cast<double>(std::min(state.ledger.GetLimit({path.relay, ResourceKind::kIngress}),
                                   state.ledger.GetLimit({path.origin, ResourceKind::kEgress})));
  const double peak_weight = std::sqrt(mean_rate / std::max(link_limit, mean_rate));
  const double egress_share =
      (draft.reserves_curve_rate ? static_cast<double>(draft.send->stored->curve_rate().count())
                                 : mean_rate) /
      FindFreeAmount(state, path.relay, ResourceKind::kEgress);
  return ChooseCurvePoint(
      stream, draft, fetched_offset, [&](const StoredSchedule& point, double buffer_size) {
        if (buffer_size > free_buffer) return std::numeric_limits<double>::infinity();
        auto rate = static_cast<double>(point.curve_rate().count());
        if (!draft.reserves_curve_rate) {
          const double weighted_rate =
              price ? price->ComputeWeightedRate(point, state.now() - draft.clock_origin)
                    : mean_rate;
          rate =
              weighted_rate + peak_weight * (rate - mean_rate) + kPrefetchRatePerByte * buffer_size;
        }
        return std::max({rate / free_rate, buffer_size / free_buffer, egress_share});
      });
}

const StoredSchedule* ChooseRelievingCurvePoint(PlannerState& state, const PlannedStream& stream,
                                                Reservation draft, Bytes fetched_offset,
                                                ResourceId link, const SlotLoad& former_load) {
  // A stream takes up to a few times its share of the free buffer, since the gain diminishes.
  constexpr double kMaxShareCount = 4;
  const NodeIndex relay = draft.path.relay;
  const double share =
      std::min(1.0, kMaxShareCount / static_cast<double>(state.ledger.GetStreamCount(relay) + 1));
  const auto own_buffer = static_cast<double>(stream.reservation.relay_buffer_size.count());
  const double max_buffer =
      own_buffer + share * (FindFreeAmount(state, relay, ResourceKind::kBuffer) - own_buffer);

  LedgerResource& resource = state.ledger.GetResource(link);
  const StoredSchedule* best = nullptr;
  SlotLoad best_load = former_load;
  const size_t near_slot = (state.now() % kBlockDuration + 2s) / kSlotDuration;
  const Rate max_curve_rate =
      stream.reservation.fetch->stored->curve_rate().ScaleBy(kMaxUsefulRateFraction);
  StreamLoad load;
  for (const StoredSchedule& point : stream.ladder[draft.rendition()].schedules()) {
    if (point.curve_rate() > max_curve_rate) continue;
    PlanSmoothedFetch(draft, point, fetched_offset);
    if (static_cast<double>(draft.relay_buffer_size.count()) > max_buffer) break;
    load.ComputeFetch(draft, state.ledger.scale(), state.now());
    if (load.fetch.GetSlot(near_slot) > kMaxPrefetchLoadFactor * former_load.GetSlot(near_slot) ||
        !resource.GetLoad().ReducesExcess(load.fetch, best_load, resource.budget.limit)) {
      continue;
    }
    best = &point;
    best_load = load.fetch;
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

void PlanCachedFetch(Reservation& draft, StreamId cache_fill_id) {
  SetSource(draft, cache_fill_id);
  draft.fetch.reset();
}

}  // namespace wavelength
