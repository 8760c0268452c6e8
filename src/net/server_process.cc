#include "net/server_process.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "base/file_descriptor.h"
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
  // Grows the kernel's descriptor table now. Once the process has threads, each doubling blocks the
  // caller for an RCU grace period; see journal/load-generator-lateness.md.
  constexpr rlim_t kMaxPreallocatedCount = 1 << 16;
  const FileDescriptor source(::open("/", O_PATH | O_CLOEXEC));
  const FileDescriptor highest(
      ::fcntl(source.get(), F_DUPFD_CLOEXEC, std::min(limit.rlim_cur, kMaxPreallocatedCount) - 1));
}

void WaitForTerminationSignal() { WaitForSignals(GetTerminationSignals()); }

void ServeUntilTermination() { WaitForSignals(GetNodeSignals()); }

}  // namespace wavelength
