#pragma once

#include <map>
#include <string>
#include <vector>

#include "checker/history.h"
#include "scenario/fault.h"
#include "simulation/model/world.h"
#include "simulation/simulated_hypervisor.h"
#include "simulation/simulation.h"

namespace wavelength {

// Applies a scenario's faults to simulated hosts. The contents of disks and wall clocks are not
// modeled, because no core uses them, so their faults have no effect.
class SimulatedFaults {
 public:
  // Faults are also recorded in `history`.
  SimulatedFaults(SimulatedWorld& world, History& history) : world_(world), history_(history) {}

  // `fault` must satisfy ValidateFault.
  void ApplyFault(const Fault& fault);
  void ScheduleStarvation(const Starvation& starvation);
  // It lasts until RepairAll.
  void StartSteal(const StealOptions& options);
  void RepairAll();

 private:
  std::vector<std::string> SelectNodes(const Fault& fault, const FaultTarget& target);
  void SetCapacity(const Fault& fault, const FaultTarget& target);
  void ApplyToHost(const Fault& fault, SimulatedHost& host);
  std::vector<SimulatedHost*> ListHosts(const std::string& group);
  void IsolateNode(const Fault& fault, const std::string& node);

  SimulatedWorld& world_;
  History& history_;
  std::optional<SimulatedHypervisor> hypervisor_;
  std::map<std::string, std::string> selected_leaders_;  // By target.
};

}  // namespace wavelength
