#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "simulation/model/link.h"
#include "simulation/model/message.h"
#include "simulation/model/virtual_clock.h"

namespace wavelength {

// Names one end of a connection. Never 0, and never reused.
using SocketId = uint64_t;

// A program on a simulated host: the counterpart of a role's driver.
class HostProgram {
 public:
  virtual ~HostProgram() = default;
  // The first message of an incoming connection has a new `socket`.
  virtual void HandleMessage(SocketId socket, const SimulatedMessage& message) = 0;
  // The peer has closed or reset the connection, or refused it.
  virtual void HandleClose(SocketId socket) = 0;
  // Runs after each event, and at the returned time of the host's clock.
  virtual Instant Flush() = 0;
};

// A machine with its own clock, which runs one program at a time.
class SimulatedHost {
 public:
  using ProgramFactory = std::function<std::unique_ptr<HostProgram>(SimulatedHost&)>;

  // Partitions separate `group`s: a node's name, or one name for all viewers.
  SimulatedHost(std::string name, std::string group, ProgramFactory make_program,
                VirtualClock& clock);

  // Starts a new program, whose clock reads `clock_offset` more than the true time.
  void Start(Duration clock_offset);
  void Kill();
  // The host still accepts connections while its program is paused.
  void Pause() { is_paused_ = true; }
  // The hypervisor stops the whole host until Resume, so its kernel notes no arrival times either.
  void Deschedule() { is_paused_ = is_descheduled_ = true; }
  void Resume();

  // Runs `action` and then HostProgram::Flush, unless the current program is killed first.
  void Run(const VirtualClock::Action& action);
  void RunAfter(Duration delay, VirtualClock::Action action);

  Instant ReadLocalClock() const { return Instant(clock_.now() + clock_offset_); }
  const std::string& name() const { return name_; }
  const std::string& group() const { return group_; }
  HostProgram* program() const { return program_.get(); }  // Null after Kill.
  bool is_paused() const { return is_paused_; }
  bool is_descheduled() const { return is_descheduled_; }

  SimulatedLink egress;
  SimulatedLink ingress;
  std::optional<SimulatedLink> disk;  // Of an origin. Absent: it never waits for its disk.
  bool has_power = true;
  Duration stolen_time{};  // The mean of its CPUs, as its kernel reports it.

 private:
  void ScheduleFlush(Duration time);

  const std::string name_;
  const std::string group_;
  const ProgramFactory make_program_;
  VirtualClock& clock_;
  Duration clock_offset_{};
  uint32_t kill_count_ = 0;
  bool is_paused_ = false;
  bool is_descheduled_ = false;
  Duration flush_time_ = Duration::max();
  std::deque<VirtualClock::Action> pending_actions_;
  std::unique_ptr<HostProgram> program_;
};

}  // namespace wavelength
