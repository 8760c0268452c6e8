#include "net/server_process.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "base/logging.h"
#include "net/reloadable.h"

namespace wavelength {
namespace {

sigset_t GetNodeSignals() {
  sigset_t signals = GetTerminationSignals();
  sigaddset(&signals, SIGHUP);
  return signals;
}

void WaitForSignals(const sigset_t& signals) {
  int signal_number = 0;
  while (sigwait(&signals, &signal_number) == 0 && signal_number == SIGHUP) {
    if (const Status status = ReloadCredentials()) {
      spdlog::info("Reloaded the credentials");
    } else {
      spdlog::error("Keeping the old credentials: {}", status.error().message);
    }
  }
  spdlog::info("Stopping on signal {}", signal_number);
}

}  // namespace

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

void InitializeNodeProcess(std::string_view node_name) {
  const sigset_t signals = GetNodeSignals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  InitializeServerProcess(node_name);
}

void RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void WaitForTerminationSignal() { WaitForSignals(GetTerminationSignals()); }

void ServeUntilTermination() { WaitForSignals(GetNodeSignals()); }

}  // namespace wavelength
