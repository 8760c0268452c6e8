#pragma once

#include <functional>

#include "simulation/simulation.h"

namespace wavelength {

struct SeedSweep {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  unsigned thread_count = 1;
  std::FILE* trace = nullptr;
  // Both are called from any thread; report_result never concurrently.
  std::function<SimulationPlan(uint64_t seed)> make_plan;
  std::function<void(uint64_t seed, const Result<SimulationResult>& result)> report_result;
};

// Runs one simulation for each seed. If one crashes the process, its seed goes to standard error.
void RunSeedSweep(const SeedSweep& sweep);

}  // namespace wavelength
