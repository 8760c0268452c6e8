#include "relay/core/step_scheduler.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "capacity/media/batch_cycle.h"
#include "protocol/guard_margin.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

// The lag that the step interval causes uses at most this fraction of the guard time.
constexpr int kGuardToIntervalRatio = 3;
constexpr int kMinIntervalTickCount = 2;
// The guard time that a lost segment uses: its transit, its detection and its retransmission.
constexpr int kRecoveryRoundTripCount = 2;

constexpr Duration kLongestInterval = StepScheduler::kTick * StepScheduler::kPhaseCount;
static_assert(kLongestInterval <= kAmpleBufferWriteInterval);
static_assert(kLongestInterval / 2 <= kMaxWriteInterval);

// Coprime with the phase count, and large, to spread the phases of one origin over the interval.
constexpr int kPhaseStride = 7;

// Two intervals without a write would leave the client's silence timeout no time for a
// retransmission, so a write that waits gets an extra step this long after its own.
constexpr Duration kMaxWriteDelay = kLongestInterval / 4;

// The longest interval needs the client's longer silence timeout. So the client must hold
// kAmpleBufferTime also after a delayed write, and if its clock leads the relay's.
constexpr Duration kMinGuardTimeForLongestInterval =
    kAmpleBufferTime + kMaxWriteDelay + kMaxClientClockLead;

Duration GetRemainingGuardTime(const RelayStream& stream, Instant now) {
  // All streams of a congested link lag, and the shortest steps for all would overload the CPU.
  constexpr Duration kMinGuardTimeAfterLag = 750ms;
  const SendPacer& pacer = stream.send_pacer();
  if (pacer.HasJustReconnected(now)) return 0s;
  const Duration guard_time = std::min(
      pacer.guard_time(), std::max(pacer.guard_time() - pacer.lag(), kMinGuardTimeAfterLag));
  return guard_time - kRecoveryRoundTripCount * stream.viewer().round_trip();
}

}  // namespace

// Each origin has its own order of the phases; a stream takes the first that is not overloaded.
void StepScheduler::AssignPhase(RelayStream& stream) {
  const int mean_count = std::reduce(stream_counts_.begin(), stream_counts_.end()) / kPhaseCount;
  const int max_count = mean_count + mean_count / 16 + 2;
  size_t phase = std::hash<std::string>{}(stream.origins().current()) % kPhaseCount;
  phase = (phase + phase_offset_) % kPhaseCount;
  while (stream_counts_[phase] >= max_count) phase = (phase + kPhaseStride) % kPhaseCount;
  ++stream_counts_[phase];
  stream.queue_state().step_phase = static_cast<int>(phase);
}

void StepScheduler::ReleasePhase(RelayStream& stream) {
  --stream_counts_[stream.queue_state().step_phase];
}

Duration StepScheduler::ComputeStepOffset(int phase, Duration interval) const {
  constexpr int kPhasesPerCycle = kBatchCycle / kTick;
  static_assert(kTick * kPhasesPerCycle == kBatchCycle && kPhaseCount % kPhasesPerCycle == 0);
  const std::optional<BatchClock::Timing> timing = batch_clock_.GetTiming();
  if (!timing || interval < kBatchCycle) return tick_offset_ + kTick * phase;
  const Duration even_delay = tick_offset_ + kTick * (phase % kPhasesPerCycle);
  const Duration step_time = timing->cycle_origin.time_since_epoch() +
                             kBatchCycle * (phase / kPhasesPerCycle) +
                             even_delay * timing->spread.count() / kBatchCycle.count();
  return interval - step_time % interval;
}

void StepScheduler::ScheduleNextStep(RelayStream& stream, Instant now) {
  const Duration guard_time = GetRemainingGuardTime(stream, now);
  int tick_count = guard_time >= kMinGuardTimeForLongestInterval ? kPhaseCount : kPhaseCount / 2;
  // A new plan can start behind the bytes that have been sent since. A step without a write must
  // not double the viewer's wait.
  if (stream.IsAheadOfSchedule() || stream.access().NeedsShortSteps(now))
    tick_count = kPhaseCount / 4;
  if (stream.access().has_backlog()) tick_count = kPhaseCount / 8;
  while (tick_count > kMinIntervalTickCount &&
         (kTick * tick_count * kGuardToIntervalRatio > guard_time ||
          ComputeRequiredGuardTime(stream.viewer().round_trip(), kTick * tick_count) >
              stream.send_pacer().guard_time())) {
    tick_count /= 2;
  }
  RelayStream::QueueState& state = stream.queue_state();
  const Duration interval = kTick * tick_count;
  const Instant time =
      now - (now.time_since_epoch() + ComputeStepOffset(state.step_phase, interval)) % interval +
      interval;
  if (std::exchange(state.step_time, time) != time) queue_.Push(time, stream.id());
  state.extra_step_time = time - interval + kMaxWriteDelay;
  if (state.needs_extra_step && state.extra_step_time > now && state.extra_step_time < time) {
    queue_.Push(state.extra_step_time, stream.id());
  }
}

RelayStream* StepScheduler::PopDueStream(Instant now) {
  while (queue_.GetEarliestDeadline() <= now) {
    const Instant time = queue_.GetEarliestDeadline();
    RelayStream* stream = FindStream(streams_, queue_.Pop());
    if (!stream) continue;
    const RelayStream::QueueState& state = stream->queue_state();
    if (state.step_time == time || (state.needs_extra_step && state.extra_step_time == time)) {
      return stream;
    }
  }
  return nullptr;
}

}  // namespace wavelength
