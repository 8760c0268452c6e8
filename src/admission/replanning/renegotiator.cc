#include "admission/replanning/renegotiator.h"

#include <algorithm>

#include "admission/replanning/load_shedder.h"

namespace wavelength {
namespace {

constexpr Duration kRoundInterval = 100ms;
// An excess that downgrades leave usually ends by itself, as streams reach their switch keyframes.
// This is how long that may take: P3 allows 1 s after the detection.
constexpr Duration kMaxOvercommitmentDuration = 700ms;
// A drop counts as deep if it exceeds max_capacity_drop by this factor, which no estimate's error
// does.
constexpr double kDeepDropFactor = 1.1;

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
  const bool is_deep_drop =
      (1 - state_.config.max_capacity_drop) * peak_load > kDeepDropFactor * limit;
  const bool is_final = is_deep_drop || resource.GetLoad().reserved().floor() > limit ||
                        state_.now() > overcommitment.start_time + kMaxOvercommitmentDuration;
  round.facts = is_deep_drop ? situation::kDeepDrop : situation::kDrop;
  if (is_final) round.facts |= situation::kFinalRound;

  std::vector<const PlannedStream*> candidates;
  Rate video_rate;
  for (const StreamTableEntry& entry : state_.streams.entries()) {
    if (!entry.UsesLink(resource) || !entry.is_playing) continue;
    video_rate += entry.stream->GetMeanRate();
    // Another change of a stream that was planned for this limit would gain little.
    if (!entry.is_pending && state_.topology.AcceptsPlans(entry.path.relay) &&
        (is_final || entry.stream->reservation.planned_at < overcommitment.drop_time)) {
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
    SheddingTarget target(resource, round.GetLaterFraction(), state_.now());
    round.facts = LoadShedder(state_, target, round.video_fraction, streams, other_changes)
                      .ShedLoad(round.facts);
  }
  for (const ReportedStream& reported : streams) {
    if (reported.change) state_.streams.RecordSheddingChange(reported.stream->id);
  }
}

double Renegotiator::Round::GetLaterFraction() const {
  const auto later_count = static_cast<double>(remaining_ids.size());
  return later_count / std::max(later_count + static_cast<double>(batch_size), 1.0);
}

}  // namespace wavelength
