#include "admission/placement/scene_downgrade.h"

#include "admission/playback_position.h"
#include "admission/segments.h"
#include "smoothing/join.h"

namespace wavelength {
namespace {

// The sum of n unrelated streams varies by about 2 * sqrt(n) mean rates. That is under this many
// of them for n < 64, and under this fraction of a full link for any greater n.
constexpr int kMinPeakStreamCount = 16;
constexpr double kMinPeakFraction = 0.25;

// A viewer sees the return to its best rendition only after playing what it has buffered.
constexpr Duration kMaxSceneBufferDuration = 17s;
// Bounds the size of a log record. Scenes with the shortest gaps between them are merged.
constexpr size_t kMaxSceneCount = 8;

// Seeks and stops thin an audience out, so a late attempt is the most likely to succeed. This is
// the time in which the replanner reaches all viewers of a release.
constexpr Duration kUpgradeHorizon = 3min;
// The attempts for one scene come at this fraction of the remaining time, and at least this apart.
constexpr int kUpgradeIntervalDivisor = 3;
constexpr Duration kMinUpgradeInterval = 10s;

// An interval of the stream clock in which the best rendition does not fit.
struct Scene {
  Duration begin;
  Duration end;
};

void MergeScenes(std::vector<Scene>& scenes) {
  while (scenes.size() > kMaxSceneCount) {
    auto nearest = scenes.begin();
    for (auto scene = scenes.begin(); scene + 1 != scenes.end(); ++scene) {
      if (scene[1].begin - scene->end < nearest[1].begin - nearest->end) nearest = scene;
    }
    nearest->end = nearest[1].end;
    scenes.erase(nearest + 1);
  }
}

// Empty also if the draft cannot fit with scene downgrades.
std::vector<Scene> FindScenes(const Ledger& ledger, LedgerResource& egress,
                              const PlannedStream& stream, const Reservation& draft,
                              const SceneBudget& budget) {
  ResourceLedger& sum = egress.GetLoad();
  const LoadUnits limit = egress.budget.limit - budget.headroom - egress.budget.held;
  const Rate mean_rate = stream.ladder[draft.rendition()].mean_rate();
  const double lowest_fraction = stream.ladder[stream.renditions.lowest].mean_rate() / mean_rate;
  const double room_per_load = budget.leaves_room
                                   ? lowest_fraction * std::max(limit - sum.BoundDemand(0), 0) /
                                         ledger.scale().ConvertLoad(mean_rate.count())
                                   : 0;
  const Duration base_clock = ledger.now() - ledger.now() % kBlockDuration - draft.clock_origin;
  std::vector<Scene> scenes;
  for (size_t block = 0; block < budget.load->peaks.excess.size(); ++block) {
    const LoadUnits demand = sum.BoundDemand(block);
    if (demand + (1 + room_per_load) * budget.load->peaks.GetBlock(block) <= limit) continue;
    const LoadUnits spare = demand - sum.reserved().peaks.GetBlock(block);
    for (size_t slot = block * kSlotsPerBlock; slot < (block + 1) * kSlotsPerBlock; ++slot) {
      const LoadUnits load = budget.load->GetSlot(slot);
      const LoadUnits replaced_load = budget.replaced_load->GetSlot(slot);
      const LoadUnits free_load =
          std::max(limit - spare - sum.reserved().GetSlot(slot), 0) + replaced_load;
      if ((1 + room_per_load) * load <= free_load) continue;
      // The slot includes rates from just before it.
      const Duration clock = base_clock + static_cast<int64_t>(slot) * kSlotDuration;
      Scene scene{clock - kSlotDuration, clock + kSlotDuration};
      // A full backup reserves the peak of each block, and of the failover's lag before it.
      if (spare > 0 && !draft.has_floor_backup && scene.begin >= budget.min_clock) {
        const Duration block_clock = base_clock + static_cast<int64_t>(block) * kBlockDuration;
        scene = {std::max(block_clock - kMaxFailoverLag - kSlotDuration, budget.min_clock),
                 block_clock + kBlockDuration};
      }
      if (scene.begin < budget.min_clock) {
        if (load > free_load) return {};
      } else if (free_load < budget.load->floor()) {
        return {};
      } else if (!scenes.empty() && scene.begin < scenes.back().end + 2 * kMinSceneDuration) {
        scenes.back().end = scene.end;
      } else {
        scenes.push_back(scene);
      }
    }
  }
  MergeScenes(scenes);
  return scenes;
}

// From `clock` on, `draft` joins the schedule `schedule_index` of `rendition`. Returns false, and
// leaves `draft` unchanged, if the title has no later keyframe or the client's buffer no room.
bool AppendSwitch(const PlannedStream& stream, Duration clock, uint32_t rendition,
                  size_t schedule_index, Reservation& draft) {
  const Bytes offset = draft.send->EvaluateOffset(clock);
  const auto splice = FindSwitchSplice(stream.ladder, draft.splices.back(), offset, rendition);
  if (!splice) return false;
  draft.splices.push_back(*splice);
  auto join = JoinSendSchedule(stream.ladder, {.splices = draft.splices,
                                               .clock = clock,
                                               .is_clock_running = true,
                                               .sent_offset = offset,
                                               .client_buffer_size = stream.client_buffer_size,
                                               .schedule_index = schedule_index,
                                               .guard_margin = stream.guard_margin});
  if (!join) {
    draft.splices.pop_back();
    return false;
  }
  Polyline prefix = draft.send->ListPoints(clock);
  prefix.erase(std::ranges::lower_bound(prefix, clock, {}, &SchedulePoint::time), prefix.end());
  prefix.insert(prefix.end(), join->schedule.prefix.begin(), join->schedule.prefix.end());
  draft.send = std::move(join->schedule);
  draft.send->prefix = std::move(prefix);
  return true;
}

}  // namespace

bool HasAudiencePeak(const Ledger& ledger, LedgerResource& egress, const PlannedStream& stream) {
  if (ledger.config().policy != AdmissionPolicy::kProfile) return false;
  const Rate mean_rate = stream.ladder[stream.renditions.best].mean_rate();
  const LoadUnits min_rise =
      std::max(static_cast<LoadUnits>(kMinPeakFraction * egress.budget.limit),
               ledger.scale().ConvertLoad((mean_rate * kMinPeakStreamCount).count()));
  // The exact load of a link that is not nearly full would wait for the ledger's worker.
  const LoadBounds bounds = egress.GetBounds();
  // Full backups rise with the same scenes. A spare above the load may be left over from streams
  // that have ended.
  const LoadUnits peak_demand = std::min(bounds.peak_demand, 2 * bounds.peak_load);
  if (peak_demand > egress.budget.limit / 2 && peak_demand - bounds.imminent_demand >= min_rise) {
    return true;
  }
  if (bounds.peak_demand <= egress.GetNearlyFullLoad()) return false;
  LoadUnits lowest_load = std::numeric_limits<LoadUnits>::max();
  return std::ranges::any_of(egress.GetLoad().reserved().peaks.excess, [&](LoadUnits load) {
    lowest_load = std::min(lowest_load, load);
    return load - lowest_load >= min_rise;
  });
}

std::optional<Reservation> DraftSceneDowngrades(const Ledger& ledger, LedgerResource& egress,
                                                const PlannedStream& stream, Reservation draft,
                                                const SceneBudget& budget) {
  const std::vector<Scene> scenes = FindScenes(ledger, egress, stream, draft, budget);
  if (scenes.empty() || draft.splices.size() + 2 * kMaxSceneCount >= kMaxSpliceCount) {
    return std::nullopt;
  }
  const auto [best, lowest] = stream.renditions;
  const size_t best_index = draft.send->stored - stream.ladder[best].schedules().data();
  const Rendition& low = stream.ladder[lowest];
  const Bytes low_size =
      std::min(stream.client_buffer_size, low.mean_rate() * kMaxSceneBufferDuration);
  const size_t low_index =
      LimitToSegmentWindow(stream, low, low.FindScheduleIndex(low_size).value_or(0)).value_or(0);
  for (const auto [begin, end] : scenes) {
    if (!AppendSwitch(stream, begin, lowest, low_index, draft)) return std::nullopt;
    // The return follows the sent offset, and so a clock that is past this time.
    const Duration min_end =
        GetSpliceKeyframe(stream.ladder, draft.splices.back()).time + kMinSceneDuration;
    if (!AppendSwitch(stream, std::max(end, min_end), best, best_index, draft)) return std::nullopt;
  }
  if (stream.access_rate && draft.send->ComputeMaxRate() > *stream.access_rate) return std::nullopt;
  // During a scene downgrade, the whole load is the floor.
  if (draft.has_varying_floor()) draft.varying_floor.fraction = 1;
  return draft;
}

LedgerTime ChooseSceneUpgradeTime(const PlannedStream& stream, LedgerTime now) {
  const std::optional<Duration> scene_time = FindSceneDowngradeTime(stream, now);
  if (!scene_time) return LedgerTime::max();
  const Duration remaining_time = stream.reservation.clock_origin + *scene_time - now;
  return now + std::max({remaining_time - kUpgradeHorizon, remaining_time / kUpgradeIntervalDivisor,
                         kMinUpgradeInterval});
}

}  // namespace wavelength
