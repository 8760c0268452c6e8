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

// After a deep drop, streams are behind their plans, and transfers that were under way have
// deadlines of up to kFullGuardTime. A link that stays full keeps this fraction free for them.
constexpr double kBacklogFraction = 0.22;
constexpr Duration kBacklogDuration = kFullGuardTime + kSlotDuration;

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

// What a batch adds to the link's load while it sheds streams: `backlog` for kBacklogDuration, less
// the `later_fraction` of each slot's excess that later batches remove. With one allowance for all
// slots, every batch would defer into the same seconds.
SlotLoad ComputeLoadAdjustment(LedgerResource& link, LoadUnits backlog, double later_fraction,
                               LedgerTime now) {
  const auto compute_later_share = [&](LoadUnits load) {
    return static_cast<LoadUnits>(later_fraction * std::max(load - link.budget.limit, 0));
  };
  const size_t last_backlog_slot = (now % kBlockDuration + kBacklogDuration) / kSlotDuration;
  const SlotLoad& reserved = link.GetLoad().reserved();
  SlotLoad adjustment = reserved;
  adjustment.peaks.floor = -compute_later_share(reserved.floor());
  for (size_t slot = 0; slot < adjustment.excess.size(); ++slot) {
    const LoadUnits added = slot <= last_backlog_slot ? backlog : 0;
    adjustment.excess[slot] =
        added - compute_later_share(reserved.GetSlot(slot) + added) - adjustment.floor();
  }
  ComputeBlockMaxima(adjustment.excess, adjustment.peaks.excess);
  adjustment.ClearPastSlots(now);
  return adjustment;
}

}  // namespace

void Renegotiator::SelectStreams(std::vector<StreamId>& ids) {
  const LedgerTime now = state_.now();
  for (NodeIndex node = 0; node < state_.ledger.node_count(); ++node) {
    const bool is_down = state_.topology.GetAvailability(node) == NodeAvailability::kDown;
    for (const ResourceKind kind : {ResourceKind::kEgress, ResourceKind::kIngress}) {
      const ResourceId link{node, kind};
      if (is_down || state_.ledger.GetResource(link).FindOvercommitment() <= 0) {
        overcommitments_.erase(link);
        continue;
      }
      const LoadUnits limit = state_.ledger.GetResource(link).budget.limit;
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
    if (!UsesLink(entry, link) || !entry.is_playing) continue;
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
    RelieveLink(link, overcommitment.round, streams, other_changes);
  }
}

void Renegotiator::RelieveLink(ResourceId link, Round& round, std::span<ReportedStream> streams,
                               std::vector<StreamChange>& other_changes) {
  LedgerResource& resource = state_.ledger.GetResource(link);
  const LoadUnits excess = resource.FindOvercommitment();
  if (excess <= 0) return;
  state_.ledger.StartHoldDown(link);
  LedgerTime& backlogged_until = resource.budget.backlogged_until;
  if (round.is_deep_drop)
    backlogged_until = std::max(backlogged_until, state_.now() + kBacklogDrainTime);

  const LoadUnits limit = resource.budget.limit;
  const double later_fraction = round.GetLaterFraction();
  const auto backlog = static_cast<LoadUnits>(round.is_deep_drop ? kBacklogFraction * limit : 0);
  const SlotLoad adjustment =
      ComputeLoadAdjustment(resource, backlog, later_fraction, state_.now());

  LinkRelief relief(state_, link, limit + static_cast<LoadUnits>(later_fraction * excess), streams);
  if (!round.is_deep_drop) relief.AddRelayBuffers();
  // A deep drop is a partial failure of the node, for which its streams have backups.
  relief.MoveStreams(round.is_deep_drop ? Priority::kUrgent : Priority::kChange);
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

  resource.GetLoad().AddLoad(adjustment, 1);
  LinkRelief final_relief(state_, link, limit, streams);
  if (round.is_deep_drop) {
    backlogged_until = state_.now() + kBacklogDuration;
    final_relief.SuspendStallingStreams();
  }
  final_relief.ReleaseFloors();
  round.has_exhausted_floors = final_relief.FindExcess() > Rate();
  final_relief.SuspendStreams();
  resource.GetLoad().AddLoad(adjustment, -1);
}

double Renegotiator::Round::GetLaterFraction() const {
  const auto later_count = static_cast<double>(remaining_ids.size());
  return later_count / std::max(later_count + static_cast<double>(batch_size), 1.0);
}

}  // namespace wavelength
