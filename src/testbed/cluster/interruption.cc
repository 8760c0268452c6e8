#include "testbed/cluster/interruption.h"

#include <unistd.h>

#include <csignal>

#include "base/file.h"
#include "net/server_process.h"

namespace wavelength {

Status SleepUnlessInterrupted(Instant deadline) {
  const sigset_t signals = GetTerminationSignals();
  do {
    const std::chrono::nanoseconds remaining = std::max(deadline - ReadClock(), Duration());
    const timespec timeout{remaining / 1s, (remaining % 1s).count()};
    const int signal_number = ::sigtimedwait(&signals, nullptr, &timeout);
    if (signal_number > 0) {
      return MakeError(ErrorCode::kUnavailable, "interrupted by signal {}", signal_number);
    }
  } while (ReadClock() < deadline);
  return {};
}

// The child waits for the end of a pipe whose writing end this process never closes. It repeats the
// removal because a dying node can still create a file.
Status RemoveDirectoryAfterExit(const std::filesystem::path& directory) {
  constexpr const char* kScript = R"(read -r _; rm -rf -- "$0" || { sleep 1; rm -rf -- "$0"; })";
  WL_ASSIGN_OR_RETURN(Pipe pipe, OpenPipe());
  pipe.writer.release();
  const pid_t pid = ::fork();
  if (pid < 0) return MakeSystemError("fork");
  if (pid > 0) return {};
  ::setsid();
  ::dup2(pipe.reader.get(), STDIN_FILENO);
  ::execl("/bin/sh", "sh", "-c", kScript, directory.c_str(), nullptr);
  ::_exit(127);
}

}  // namespace wavelength
