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

// A batch of this size takes 10 to 60 ms to plan.
constexpr size_t kMaxBatchSize = 512;
// A larger round outlasts kMaxOvercommitmentDuration. Its moves would exceed what the other links
// can prove meanwhile, and the leader would check each of them again until it is aborted.
constexpr size_t kMaxTimelyRoundSize = 8 * kMaxReplanBatchSize;
// One call starts no further round once it has ranked this many streams, which takes about 15 ms.
constexpr int64_t kMaxRankedCount = 16'000;
// If batches are slow, for example because relays are distant, they then grow to
// kMaxReplanBatchSize.
constexpr Duration kMaxRoundDuration = 600ms;

// Returns enough of `streams` to clear `link`, in a random order, so that each batch can remove an
// equal share.
std::vector<StreamId> SelectCandidates(Ledger& ledger, Random& random, ResourceId link,
                                       std::span<const PlannedStream* const> streams) {
  struct Candidate {
    double efficiency;  // The rate that a downgrade frees for the quality that it removes.
    Rate excess_rate;
    StreamId id;
  };
  LedgerResource& resource = ledger.GetResource(link);
  const LedgerTime peak_time = ledger.now() + resource.GetLoad().FindPeakSlot(0s).delay;
  std::vector<Candidate> candidates;
  for (const PlannedStream* stream : streams) {
    const Rate rate = ComputeExcessRate(stream->reservation, link, peak_time);
    candidates.push_back(
        {rate / stream->ladder[stream->renditions.best].mean_rate(), rate, stream->id});
  }
  std::ranges::stable_sort(candidates, std::greater(), &Candidate::efficiency);

  Rate missing_rate(
      ledger.scale().ConvertToAmount(kSelectionFactor * resource.FindOvercommitment()));
  std::vector<StreamId> ids;
  for (const Candidate& candidate : candidates) {
    if (missing_rate <= Rate() && ids.size() >= kMaxBatchSize) break;
    missing_rate -= candidate.excess_rate;
    ids.push_back(candidate.id);
    std::swap(ids.back(), ids[random.DrawIndex(ids.size())]);
  }
  return ids;
}

}  // namespace

void Renegotiator::SelectStreams(size_t max_count, std::vector<StreamId>& ids) {
  const LedgerTime now = ledger_.now();
  std::vector<Round*> rounds;
  size_t total_size = 0;
  int64_t ranked_count = 0;
  for (LedgerResource* resource : ledger_.links()) {
    const ResourceId link = resource->id;
    const bool is_down = !link.is_shared_link() &&
                         ledger_.topology().GetAvailability(link.node) == NodeAvailability::kDown;
    ledger_.ExpireRestriction(resource->budget);
    const LoadUnits limit = resource->budget.limit;
    const auto first_round = first_rounds_.find(link);
    if (first_round != first_rounds_.end() && first_round->second.limit != limit)
      first_rounds_.erase(first_round);
    if (is_down || resource->FindOvercommitment() <= 0) {
      overcommitments_.erase(link);
      continue;
    }
    Overcommitment& overcommitment =
        overcommitments_.try_emplace(link, Overcommitment{now}).first->second;
    if (limit < std::exchange(overcommitment.limit, limit)) overcommitment.drop_time = now;
    Round& round = overcommitment.round;
    if (round.remaining_ids.empty() && now >= round.start_time + kRoundInterval &&
        ranked_count < kMaxRankedCount) {
      ranked_count += resource->stream_count;
      round = StartRound(link, overcommitment);
    }
    round.batch_size = ChooseBatchSize(round);
    total_size += round.batch_size;
    rounds.push_back(&round);
  }
  for (Round* round : rounds) {
    if (total_size > max_count) {
      round->batch_size = (round->batch_size * max_count + total_size - 1) / total_size;
    }
    const std::span batch = std::span(round->remaining_ids).last(round->batch_size);
    ids.insert(ids.end(), batch.begin(), batch.end());
    round->remaining_ids.resize(round->remaining_ids.size() - round->batch_size);
  }
}

Renegotiator::Round Renegotiator::StartRound(ResourceId link,
                                             const Overcommitment& overcommitment) {
  LedgerResource& resource = ledger_.GetResource(link);
  const LoadUnits limit = resource.budget.limit;
  const LoadUnits peak_load = resource.FindPeakLoad();
  Round round{.start_time = ledger_.now()};
  const bool is_deep_drop =
      (1 - ledger_.config().max_capacity_drop) * peak_load > kDeepDropFactor * limit;
  const bool is_final =
      is_deep_drop ||
      resource.GetLoad().reserved().floor() + resource.budget.unreserved_floor > limit ||
      ledger_.now() > overcommitment.start_time + kMaxOvercommitmentDuration;
  round.facts = is_deep_drop ? situation::kDeepDrop : situation::kDrop;
  if (is_final) round.facts |= situation::kFinalRound;
  const FirstRound& first_round =
      first_rounds_.try_emplace(link, FirstRound{limit, ledger_.now()}).first->second;
  if (ledger_.now() > first_round.time + kMaxOvercommitmentDuration)
    round.facts |= situation::kOverdue;

  std::vector<const PlannedStream*> candidates;
  Rate video_rate;
  for (const StreamTableEntry* entry : streams_.ListEntries(resource)) {
    if (!entry->is_playing) continue;
    video_rate += entry->stream->GetMeanRate();
    // Another change of a stream that was planned for this limit would gain little.
    if (!entry->is_pending && ledger_.topology().AcceptsPlans(entry->path.relay) &&
        (is_final || entry->stream->reservation.planned_at < overcommitment.drop_time)) {
      candidates.push_back(entry->stream.get());
    }
  }
  round.awaits_idle_clearing = candidates.empty();
  round.video_fraction = video_rate / Rate(ledger_.scale().ConvertToAmount(peak_load));
  round.remaining_ids = SelectCandidates(ledger_, random_, link, candidates);
  if (round.remaining_ids.size() > kMaxTimelyRoundSize) round.facts |= situation::kOverdue;
  return round;
}

size_t Renegotiator::ChooseBatchSize(const Round& round) const {
  const size_t count = round.remaining_ids.size();
  const bool is_late = ledger_.now() >= round.start_time + kMaxRoundDuration;
  const size_t max_size = is_late ? kMaxReplanBatchSize : kMaxBatchSize;
  return count == 0 ? 0 : count / ((count + max_size - 1) / max_size);
}

void Renegotiator::ClearIdleLinks(std::vector<StreamChange>& changes) {
  for (auto& [link, overcommitment] : overcommitments_) {
    if (!std::exchange(overcommitment.round.awaits_idle_clearing, false)) continue;
    SheddingTarget target(ledger_.GetResource(link), /*later_fraction=*/0, ledger_.now());
    ShedLoad(ledger_, streams_, placer_, target, overcommitment.round.facts, /*video_fraction=*/0,
             /*batch=*/{}, changes);
  }
}

void Renegotiator::ClearOvercommitments(std::span<ReportedStream> streams,
                                        std::vector<StreamChange>& other_changes) {
  for (auto& [link, overcommitment] : overcommitments_) {
    LedgerResource& resource = ledger_.GetResource(link);
    if (resource.FindOvercommitment() <= 0) continue;
    ledger_.StartHoldDown(link);
    Round& round = overcommitment.round;
    const auto later_count = static_cast<double>(round.remaining_ids.size());
    const double count = std::max(later_count + static_cast<double>(round.batch_size), 1.0);
    SheddingTarget target(resource, later_count / count, ledger_.now());
    round.facts = ShedLoad(ledger_, streams_, placer_, target, round.facts, round.video_fraction,
                           streams, other_changes);
  }
  for (const ReportedStream& reported : streams) {
    if (reported.change) streams_.RecordSheddingChange(reported.stream->id);
  }
}

}  // namespace wavelength
