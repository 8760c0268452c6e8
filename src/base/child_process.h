#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace wavelength {

struct ProcessOptions {
  std::vector<std::string> arguments;    // The first is the program, which is looked up in PATH.
  std::vector<std::string> environment;  // "NAME=value" entries that override the inherited ones.
  // Borrowed descriptors. If negative, input is /dev/null and the outputs are inherited.
  int input_descriptor = -1;
  int output_descriptor = -1;
  int error_descriptor = -1;
  int network_namespace_descriptor = -1;  // If negative, the calling thread's namespace.
  bool is_group_leader = false;           // Signals then also reach its descendants.
};

// A child process that never outlives its parent: destruction kills and reaps it, and the kernel
// kills it when the THREAD that started it exits. No shell is involved. Not thread-safe.
class ChildProcess {
 public:
  // Returns once the program is executing, with no blocked signal and no other open descriptor.
  static Result<ChildProcess> Start(const ProcessOptions& options);

  ChildProcess(ChildProcess&& other) noexcept;
  ChildProcess& operator=(ChildProcess&&) = delete;
  ~ChildProcess();

  pid_t pid() const { return pid_; }

  // Does nothing once the exit status has been collected.
  void SendSignal(int signal_number) const;

  // The exit status is 128 + N for a process that signal N ended. Absent if it is still running.
  std::optional<int> WaitForExit(Duration timeout);
  int WaitForExit();

 private:
  ChildProcess(pid_t pid, bool is_group_leader) : pid_(pid), is_group_leader_(is_group_leader) {}

  void CollectExitStatus(int wait_flags);

  pid_t pid_;
  bool is_group_leader_;
  std::optional<int> exit_status_;
};

// Runs a program on `input` and returns its standard output; the three standard descriptors of
// `options` are ignored. A non-zero exit status is a kIo error with the end of its standard error.
Result<std::string> RunProcess(ProcessOptions options, std::string_view input = {});

}  // namespace wavelength
