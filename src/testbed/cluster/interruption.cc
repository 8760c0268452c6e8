#include "testbed/cluster/interruption.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/file_descriptor.h"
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
  std::array<int, 2> pipe_ends{};
  if (::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return MakeSystemError("pipe");
  const FileDescriptor reader(pipe_ends[0]);
  const pid_t pid = ::fork();
  if (pid < 0) return MakeSystemError("fork");
  if (pid > 0) return {};
  ::setsid();
  ::dup2(reader.get(), STDIN_FILENO);
  ::execl("/bin/sh", "sh", "-c", kScript, directory.c_str(), nullptr);
  ::_exit(127);
}

}  // namespace wavelength
