#pragma once

#include <array>

#include "node/core/batch_clock.h"
#include "node/core/deadline_queue.h"
#include "relay/core/relay_stream.h"

namespace wavelength {

// Times the steps of each stream. A step advances both hops to the stream's clock, so the interval
// sets the write size: it is the longest that the stream's guard time allows.
//
// Steps fall on ticks, so that one wakeup serves many streams. Each stream has a phase within the
// longest interval. Phases are loaded evenly, and the streams of an origin share few of them, so
// that their reads travel together. With a running BatchClock, the phases of each cycle are moved
// together to its start.
class StepScheduler {
 public:
  static constexpr Duration kTick = 30ms;
  static constexpr int kPhaseCount = 32;

  // Relays with different seeds read from one origin in different phases, and do not all tick
  // simultaneously if they share a machine.
  StepScheduler(RelayStreamTable& streams, const BatchClock& batch_clock, uint64_t seed)
      : streams_(streams),
        batch_clock_(batch_clock),
        phase_offset_(seed % kPhaseCount),
        tick_offset_(kTick / kTickOffsetCount * (seed / kPhaseCount % kTickOffsetCount)) {}

  void AssignPhase(RelayStream& stream);
  void ReleasePhase(RelayStream& stream);

  // Replaces the stream's pending step.
  void ScheduleNextStep(RelayStream& stream, Instant now);

  // Null if no step is due.
  RelayStream* PopDueStream(Instant now);
  Instant GetNextStepTime() const { return queue_.GetEarliestDeadline(); }

 private:
  // Few, so that one wakeup of an origin on the same machine serves several relays.
  static constexpr int kTickOffsetCount = 6;

  // The stream's steps fall on the multiples of its interval, less this time.
  Duration ComputeStepOffset(int phase, Duration interval) const;

  RelayStreamTable& streams_;
  const BatchClock& batch_clock_;
  const size_t phase_offset_;
  const Duration tick_offset_;
  DeadlineQueue<StreamId> queue_;
  std::array<int, kPhaseCount> stream_counts_{};
};

}  // namespace wavelength
