#include "simulation/seed_sweep.h"

#include <unistd.h>

#include <csignal>
#include <mutex>

#include "base/parallel_for.h"

namespace wavelength {
namespace {

thread_local std::string_view crash_message;

void PrintCrashMessage(int signal_number) {
  std::ignore = write(STDERR_FILENO, crash_message.data(), crash_message.size());
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

}  // namespace

void RunSeedSweep(const SeedSweep& sweep) {
  for (const int signal_number : {SIGABRT, SIGSEGV, SIGFPE})
    std::signal(signal_number, PrintCrashMessage);
  std::mutex report_mutex;
  RunInParallel(sweep.seed_count, sweep.thread_count, [&](size_t index) {
    const uint64_t seed = sweep.first_seed + index;
    const std::string message = fmt::format("seed {}: crashed\n", seed);
    crash_message = message;
    const Result<SimulationResult> result = RunSimulation(sweep.make_plan(seed), sweep.trace);
    crash_message = {};
    const std::lock_guard lock(report_mutex);
    sweep.report_result(seed, result);
  });
}

}  // namespace wavelength
