#include "simulation/model/host.h"

#include <utility>

namespace wavelength {
namespace {

// Events that are closer together than this share a Flush, as in one iteration of an event loop.
constexpr Duration kFlushDelay = 200us;

}  // namespace

SimulatedHost::SimulatedHost(std::string name, std::string group, ProgramFactory make_program,
                             VirtualClock& clock)
    : name_(std::move(name)),
      group_(std::move(group)),
      make_program_(std::move(make_program)),
      clock_(clock) {}

void SimulatedHost::Start(Duration clock_offset) {
  has_power = true;
  clock_offset_ = clock_offset;
  program_ = make_program_(*this);
  ScheduleFlush(clock_.now());
}

void SimulatedHost::Kill() {
  ++kill_count_;
  is_paused_ = is_descheduled_ = false;
  pending_actions_.clear();
  program_.reset();
}

void SimulatedHost::Resume() {
  is_paused_ = is_descheduled_ = false;
  for (const VirtualClock::Action& action : std::exchange(pending_actions_, {})) Run(action);
}

void SimulatedHost::Run(const VirtualClock::Action& action) {
  if (!program_) return;
  if (is_paused_) return pending_actions_.push_back(action);
  action();
  ScheduleFlush(clock_.now() + kFlushDelay);
}

void SimulatedHost::RunAfter(Duration delay, VirtualClock::Action action) {
  clock_.ScheduleAfter(delay, [this, kill_count = kill_count_, action = std::move(action)] {
    if (kill_count == kill_count_) Run(action);
  });
}

void SimulatedHost::ScheduleFlush(Duration time) {
  if (time >= flush_time_) return;
  flush_time_ = time;
  clock_.ScheduleAt(time, [this, time] {
    if (time != flush_time_) return;
    flush_time_ = Duration::max();
    const auto flush = [this] {
      const Instant next_time = program_->Flush();
      if (next_time == Instant::max()) return;
      ScheduleFlush(clock_.now() + std::max(next_time - ReadLocalClock(), kFlushDelay));
    };
    if (is_paused_) return Run(flush);
    if (program_) flush();
  });
}

}  // namespace wavelength
