#include "net/server_process.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "base/logging.h"

namespace wavelength {

sigset_t GetTerminationSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  return signals;
}

void InitializeServerProcess(std::string_view node_name) {
  ConfigureLogging(node_name);
  RaiseDescriptorLimit();
  const sigset_t signals = GetTerminationSignals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

void RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void WaitForTerminationSignal() {
  const sigset_t signals = GetTerminationSignals();
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  spdlog::info("Stopping on signal {}", signal_number);
}

}  // namespace wavelength
