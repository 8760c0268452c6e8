#include "admission/replanning/renegotiator.h"

#include <algorithm>

#include "admission/replanning/link_relief.h"

namespace wavelength {
namespace {

constexpr Duration kRoundInterval = 100ms;
// An excess that downgrades leave usually ends by itself, as streams reach their switch keyframes.
// This is how long that may take: P3 allows 1 s after the detection.
constexpr Duration kMaxOvercommitmentDuration = 700ms;
// A drop counts as deep if it exceeds max_capacity_drop by this factor, which no estimate's error
// does.
constexpr double kDeepDropFactor = 1.1;

// After a deep drop, the link takes no added load while its streams catch up with their plans. If
// it stays full, transfers that were under way wait until their deadlines.
constexpr Duration kBacklogDrainTime = 2s;
constexpr Duration kFullLinkBacklogDrainTime = kFullGuardTime + kSlotDuration;

// The selected streams could release this multiple of the overcommitment, or fill one batch.
constexpr int64_t kSelectionFactor = 3;

// A batch of this size takes about 10 ms to plan.
constexpr size_t kMaxBatchSize = 512;
// If batches are slow, for example because relays are distant, the rest of the round is one batch.
constexpr Duration kMaxRoundDuration = 600ms;

// Returns enough of `streams` to clear `link`, in a random order, so that each batch can remove an
// equal share.
std::vector<StreamId> SelectCandidates(PlannerState& state, ResourceId link,
                                       std::span<const PlannedStream* const> streams) {
  struct Candidate {
    double efficiency;  // The rate that a downgrade frees for the quality that it removes.
    Rate excess_rate;
    StreamId id;
  };
  LedgerResource& resource = state.ledger.GetResource(link);
  const LedgerTime peak_time = state.now() + resource.GetLoad().FindPeakSlot(0s).delay;
  std::vector<Candidate> candidates;
  for (const PlannedStream* stream : streams) {
    const Rate rate = ComputeExcessRate(stream->reservation, link, peak_time);
    candidates.push_back(
        {rate / stream->ladder[stream->renditions.best].mean_rate(), rate, stream->id});
  }
  std::ranges::stable_sort(candidates, std::greater(), &Candidate::efficiency);

  Rate missing_rate(
      state.ledger.scale().ConvertToAmount(kSelectionFactor * resource.FindOvercommitment()));
  std::vector<StreamId> ids;
  for (const Candidate& candidate : candidates) {
    if (missing_rate <= Rate() && ids.size() >= kMaxBatchSize) break;
    missing_rate -= candidate.excess_rate;
    ids.push_back(candidate.id);
    std::swap(ids.back(), ids[state.random.DrawIndex(ids.size())]);
  }
  return ids;
}

// The `later_fraction` of each slot's excess, which later batches remove, as a negative load. With
// one allowance for all slots, every batch would defer into the same seconds, and the last batch
// would have to remove most of the lasting excess.
SlotLoad ComputeLoadAdjustment(LedgerResource& link, double later_fraction, LedgerTime now) {
  const auto compute_later_share = [&](LoadUnits load) {
    return static_cast<LoadUnits>(later_fraction * std::max(load - link.budget.limit, 0));
  };
  const SlotLoad& reserved = link.GetLoad().reserved();
  SlotLoad adjustment = reserved;
  adjustment.peaks.floor = -compute_later_share(reserved.floor());
  for (size_t slot = 0; slot < adjustment.excess.size(); ++slot) {
    adjustment.excess[slot] = -compute_later_share(reserved.GetSlot(slot)) - adjustment.floor();
  }
  ComputeBlockMaxima(adjustment.excess, adjustment.peaks.excess);
  adjustment.ClearPastSlots(now);
  return adjustment;
}

// The load that transfers `batch_fraction` of the link's queue in kFullLinkBacklogDrainTime.
SlotLoad ComputeBacklogLoad(const ResourceBudget& link, double batch_fraction, LedgerTime now) {
  const double fraction =
      batch_fraction * ToSeconds(link.queue_delay) / ToSeconds(kFullLinkBacklogDrainTime);
  const size_t slot_count = (now % kBlockDuration + kFullLinkBacklogDrainTime) / kSlotDuration + 1;
  SlotLoad load{.excess = std::vector(slot_count, static_cast<LoadUnits>(fraction * link.limit))};
  load.peaks.excess.resize(slot_count / kSlotsPerBlock + 1);
  load.excess.resize(load.peaks.excess.size() * kSlotsPerBlock);
  ComputeBlockMaxima(load.excess, load.peaks.excess);
  load.ClearPastSlots(now);
  return load;
}

}  // namespace

void Renegotiator::SelectStreams(std::vector<StreamId>& ids) {
  const LedgerTime now = state_.now();
  for (LedgerResource* resource : state_.ledger.links()) {
    const ResourceId link = resource->id;
    const bool is_down = !link.is_shared_link() &&
                         state_.topology.GetAvailability(link.node) == NodeAvailability::kDown;
    if (is_down || resource->FindOvercommitment() <= 0) {
      overcommitments_.erase(link);
      continue;
    }
    const LoadUnits limit = resource->budget.limit;
    Overcommitment& overcommitment =
        overcommitments_.try_emplace(link, Overcommitment{now}).first->second;
    if (limit < std::exchange(overcommitment.limit, limit)) overcommitment.drop_time = now;
    Round& round = overcommitment.round;
    if (round.remaining_ids.empty() && now >= round.start_time + kRoundInterval) {
      round = StartRound(link, overcommitment);
    }
    TakeBatch(round, ids);
  }
}

Renegotiator::Round Renegotiator::StartRound(ResourceId link,
                                             const Overcommitment& overcommitment) {
  LedgerResource& resource = state_.ledger.GetResource(link);
  const LoadUnits limit = resource.budget.limit;
  const LoadUnits peak_load = resource.FindPeakLoad();
  Round round{.start_time = state_.now()};
  round.is_deep_drop = (1 - state_.config.max_capacity_drop) * peak_load > kDeepDropFactor * limit;
  round.is_final = round.is_deep_drop || resource.GetLoad().reserved().floor() > limit ||
                   state_.now() > overcommitment.start_time + kMaxOvercommitmentDuration;

  std::vector<const PlannedStream*> candidates;
  Rate video_rate;
  for (const StreamTableEntry& entry : state_.streams.entries()) {
    if (!entry.UsesLink(resource) || !entry.is_playing) continue;
    video_rate += entry.stream->GetMeanRate();
    // Another change of a stream that was planned for this limit would gain little.
    if (!entry.is_pending && state_.topology.AcceptsPlans(entry.path.relay) &&
        (round.is_final || entry.stream->reservation.planned_at < overcommitment.drop_time)) {
      candidates.push_back(entry.stream.get());
    }
  }
  round.video_fraction = video_rate / Rate(state_.ledger.scale().ConvertToAmount(peak_load));
  round.remaining_ids = SelectCandidates(state_, link, candidates);
  return round;
}

void Renegotiator::TakeBatch(Round& round, std::vector<StreamId>& ids) const {
  const size_t count = round.remaining_ids.size();
  const bool is_late = state_.now() >= round.start_time + kMaxRoundDuration;
  const size_t batch_count = (count + kMaxBatchSize - 1) / kMaxBatchSize;
  round.batch_size = is_late || count == 0 ? count : count / batch_count;
  const std::span batch = std::span(round.remaining_ids).last(round.batch_size);
  ids.insert(ids.end(), batch.begin(), batch.end());
  round.remaining_ids.resize(count - round.batch_size);
}

void Renegotiator::ClearOvercommitments(std::span<ReportedStream> streams,
                                        std::vector<StreamChange>& other_changes) {
  for (auto& [link, overcommitment] : overcommitments_) {
    LedgerResource& resource = state_.ledger.GetResource(link);
    if (resource.FindOvercommitment() <= 0) continue;
    state_.ledger.StartHoldDown(link);
    Round& round = overcommitment.round;
    const SlotLoad adjustment =
        ComputeLoadAdjustment(resource, round.GetLaterFraction(), state_.now());
    resource.GetLoad().AddLoad(adjustment, 1);
    RelieveLink(link, round, streams, other_changes);
    resource.GetLoad().AddLoad(adjustment, -1);
  }
}

void Renegotiator::RelieveLink(ResourceId link, Round& round, std::span<ReportedStream> streams,
                               std::vector<StreamChange>& other_changes) {
  LinkRelief relief(state_, link, streams);
  LedgerResource& resource = state_.ledger.GetResource(link);
  LedgerTime& backlogged_until = resource.budget.backlogged_until;
  if (round.is_deep_drop) {
    backlogged_until = std::max(backlogged_until, state_.now() + kBacklogDrainTime);
    // A deep drop is a partial failure of the node, for which its streams have backups.
    relief.MoveStreams(Priority::kUrgent);
  } else {
    relief.AddRelayBuffers();
    relief.MoveStreams(Priority::kChange);
  }
  // ReleaseFloors would replace the plans of these steps, which take half of the planning time.
  if (!round.has_exhausted_floors) {
    relief.LowerRates(round.video_fraction);
    relief.ExtendStartups();
    relief.AdvanceSwitches();
  }
  if (!round.is_final) return;
  relief.MoveStreams(Priority::kUrgent);
  relief.ShedIdleFloors(other_changes);
  if (relief.FindExcess() <= Rate()) return;

  // A drop within max_capacity_drop must suspend no stream, and the link's slack drains its queue.
  const double backlog_fraction = round.is_deep_drop ? 1 - round.GetLaterFraction() : 0;
  const SlotLoad backlog = ComputeBacklogLoad(resource.budget, backlog_fraction, state_.now());
  resource.GetLoad().AddLoad(backlog, 1);
  relief.ReleaseFloors();
  round.has_exhausted_floors = relief.FindExcess() > Rate();
  if (round.is_deep_drop) {
    backlogged_until = state_.now() + kFullLinkBacklogDrainTime;
    relief.SuspendLateStreams();
  }
  relief.SuspendStreams();
  resource.GetLoad().AddLoad(backlog, -1);
}

double Renegotiator::Round::GetLaterFraction() const {
  const auto later_count = static_cast<double>(remaining_ids.size());
  return later_count / std::max(later_count + static_cast<double>(batch_size), 1.0);
}

}  // namespace wavelength
