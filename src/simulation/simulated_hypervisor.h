#pragma once

#include <deque>
#include <vector>

#include "simulation/model/world.h"

namespace wavelength {

// Withholds CPU time from virtual machines. Their CPUs stop independently: one runs the nodes, and
// another can run the network, as with a software switch, a shaper or a tunnel.
class SimulatedHypervisor {
 public:
  // `world` must outlive the hypervisor.
  SimulatedHypervisor(SimulatedWorld& world, const StealOptions& options)
      : world_(world), options_(options) {}

  // Unless `is_shared`, each of `hosts` gets a machine of its own.
  void AddMachines(const std::vector<SimulatedHost*>& hosts, bool is_shared);
  void EndSteal() { has_ended_ = true; }

 private:
  enum class Cpu { kNodes, kNetwork };

  struct Machine {
    std::vector<SimulatedHost*> hosts;
    double usual_fraction = 0;
    ValueInterval<Duration> burst{};  // The present or the next one.
  };

  double GetStealFraction(Machine& machine);
  void ScheduleStop(Machine& machine, Cpu cpu);
  void StopCpu(Machine& machine, Cpu cpu, Duration stop_time);

  SimulatedWorld& world_;
  const StealOptions options_;
  std::deque<Machine> machines_;
  bool has_ended_ = false;
};

}  // namespace wavelength
