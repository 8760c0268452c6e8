#include "simulation/simulated_hypervisor.h"

#include <algorithm>

namespace wavelength {
namespace {

// Most stops last a few of the hypervisor's time slices, and one in 50 lasts ten times as long.
constexpr double kMeanStopSeconds = 0.006;
constexpr double kLongStopProbability = 0.02;
constexpr double kLongStopRatio = 10;
constexpr double kMeanBurstIntervalSeconds = 60;
constexpr double kMinBurstSeconds = 0.5;
constexpr double kMaxBurstSeconds = 5;
// It bounds the time for which a CPU runs, and so the delay of a burst's first stop.
constexpr double kMinStealFraction = 0.01;

}  // namespace

void SimulatedHypervisor::AddMachines(const std::vector<SimulatedHost*>& hosts, bool is_shared) {
  const size_t node_count = is_shared ? options_.nodes_per_machine : 1;
  for (size_t index = 0; index < hosts.size(); ++index) {
    if (index % node_count == 0) {
      Machine& machine = machines_.emplace_back();
      machine.usual_fraction = world_.random.DrawUniform(0, options_.max_fraction);
      ScheduleStop(machine, Cpu::kNodes);
      if (options_.stops_links) ScheduleStop(machine, Cpu::kNetwork);
    }
    machines_.back().hosts.push_back(hosts[index]);
  }
}

double SimulatedHypervisor::GetStealFraction(Machine& machine) {
  const Duration now = world_.clock.now();
  auto& [start_time, end_time] = machine.burst;
  if (options_.burst_fraction > 0 && now >= end_time) {
    start_time = now + FromSeconds(world_.random.DrawExponential(kMeanBurstIntervalSeconds));
    end_time =
        start_time + FromSeconds(world_.random.DrawUniform(kMinBurstSeconds, kMaxBurstSeconds));
  }
  return std::max(
      {machine.usual_fraction, now >= start_time ? options_.burst_fraction : 0, kMinStealFraction});
}

void SimulatedHypervisor::ScheduleStop(Machine& machine, Cpu cpu) {
  const double fraction = GetStealFraction(machine);
  const double mean_seconds =
      kMeanStopSeconds * (world_.random.DrawBernoulli(kLongStopProbability) ? kLongStopRatio : 1);
  const Duration stop_time = FromSeconds(world_.random.DrawExponential(mean_seconds));
  const Duration run_time =
      FromSeconds(world_.random.DrawExponential(mean_seconds * (1 - fraction) / fraction));
  world_.clock.ScheduleAfter(run_time, [this, &machine, cpu, stop_time] {
    if (!has_ended_) StopCpu(machine, cpu, stop_time);
  });
}

void SimulatedHypervisor::StopCpu(Machine& machine, Cpu cpu, Duration stop_time) {
  for (SimulatedHost* host : machine.hosts) {
    if (cpu == Cpu::kNodes) {
      host->Deschedule();
    } else {
      host->egress.InsertGap(stop_time, world_.clock.now());
      host->ingress.InsertGap(stop_time, world_.clock.now());
    }
  }
  world_.clock.ScheduleAfter(stop_time, [this, &machine, cpu, stop_time] {
    for (SimulatedHost* host : machine.hosts) {
      host->stolen_time += stop_time / (options_.stops_links ? 2 : 1);
      if (cpu == Cpu::kNodes) host->Resume();
    }
    ScheduleStop(machine, cpu);
  });
}

}  // namespace wavelength
