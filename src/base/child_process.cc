#include "base/child_process.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <boost/algorithm/string/trim.hpp>
#include <csignal>
#include <thread>

#include "base/file.h"

namespace wavelength {
namespace {

constexpr size_t kMaxErrorTextLength = 2000;

std::vector<char*> MakeNullTerminatedArray(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> MergeEnvironment(const std::vector<std::string>& overrides) {
  std::vector<std::string> merged = overrides;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::string_view prefix = text.substr(0, text.find('=') + 1);
    const auto has_prefix = [&](const std::string& other) { return other.starts_with(prefix); };
    if (std::ranges::none_of(overrides, has_prefix)) merged.emplace_back(text);
  }
  return merged;
}

bool RedirectDescriptor(int source, int target) {
  return source < 0 || ::dup2(source, target) >= 0;
}

// Runs between fork and exec, so it makes only async-signal-safe calls.
bool PrepareChild(const ProcessOptions& options, pid_t parent_pid) {
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent_pid) return false;
  if (options.is_group_leader && ::setpgid(0, 0) != 0) return false;
  const int network = options.network_namespace_descriptor;
  if (network >= 0 && ::setns(network, CLONE_NEWNET) != 0) return false;
  sigset_t no_signals;
  sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  const int input =
      options.input_descriptor >= 0 ? options.input_descriptor : ::open("/dev/null", O_RDONLY);
  ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  return RedirectDescriptor(input, STDIN_FILENO) &&
         RedirectDescriptor(options.output_descriptor, STDOUT_FILENO) &&
         RedirectDescriptor(options.error_descriptor, STDERR_FILENO);
}

Result<std::string> ReadMemoryFile(const FileDescriptor& file) {
  return ReadFile(fmt::format("/proc/self/fd/{}", file.get()));
}

}  // namespace

Result<ChildProcess> ChildProcess::Start(const ProcessOptions& options) {
  const std::vector<std::string> environment = MergeEnvironment(options.environment);
  const std::vector<char*> argument_pointers = MakeNullTerminatedArray(options.arguments);
  const std::vector<char*> environment_pointers = MakeNullTerminatedArray(environment);
  // The child writes errno to this pipe if it fails; a successful exec closes it.
  WL_ASSIGN_OR_RETURN(Pipe error_pipe, OpenPipe());

  const pid_t parent_pid = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) return MakeSystemError("fork");
  if (pid == 0) {
    if (PrepareChild(options, parent_pid)) {
      ::execvpe(argument_pointers[0], argument_pointers.data(), environment_pointers.data());
    }
    std::ignore = ::write(error_pipe.writer.get(), &errno, sizeof(errno));
    ::_exit(127);
  }

  ChildProcess process(pid, options.is_group_leader);
  error_pipe.writer.reset();
  int error_number = 0;
  if (TEMP_FAILURE_RETRY(::read(error_pipe.reader.get(), &error_number, sizeof(error_number))) >
      0) {
    errno = error_number;
    return MakeSystemError(fmt::format("execute {}", options.arguments[0]));
  }
  return process;
}

ChildProcess::ChildProcess(ChildProcess&& other) noexcept
    : pid_(other.pid_),
      is_group_leader_(other.is_group_leader_),
      exit_status_(std::exchange(other.exit_status_, 0)) {}

ChildProcess::~ChildProcess() {
  SendSignal(SIGKILL);
  WaitForExit();
}

void ChildProcess::SendSignal(int signal_number) const {
  if (!exit_status_) ::kill(is_group_leader_ ? -pid_ : pid_, signal_number);
}

std::optional<int> ChildProcess::WaitForExit(Duration timeout) {
  const Instant deadline = ReadClock() + timeout;
  for (;;) {
    CollectExitStatus(WNOHANG);
    if (exit_status_ || ReadClock() >= deadline) return exit_status_;
    std::this_thread::sleep_for(5ms);
  }
}

int ChildProcess::WaitForExit() {
  CollectExitStatus(0);
  return *exit_status_;
}

void ChildProcess::CollectExitStatus(int wait_flags) {
  int status = 0;
  if (exit_status_ || TEMP_FAILURE_RETRY(::waitpid(pid_, &status, wait_flags)) == 0) return;
  exit_status_ = WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
}

Result<std::string> RunProcess(ProcessOptions options, std::string_view input) {
  // Unlike pipes, files cannot fill up and block either process.
  const FileDescriptor input_file(::memfd_create("input", MFD_CLOEXEC));
  const FileDescriptor output_file(::memfd_create("output", MFD_CLOEXEC));
  const FileDescriptor error_file(::memfd_create("error", MFD_CLOEXEC));
  if (!input_file || !output_file || !error_file) return MakeSystemError("memfd_create");
  WL_RETURN_IF_ERROR(WriteAll(input_file.get(), input));
  ::lseek(input_file.get(), 0, SEEK_SET);
  options.input_descriptor = input_file.get();
  options.output_descriptor = output_file.get();
  options.error_descriptor = error_file.get();

  WL_ASSIGN_OR_RETURN(ChildProcess process, ChildProcess::Start(options));
  const int exit_status = process.WaitForExit();
  if (exit_status == 0) return ReadMemoryFile(output_file);
  WL_ASSIGN_OR_RETURN(std::string text, ReadMemoryFile(error_file));
  text.erase(0, text.size() - std::min(text.size(), kMaxErrorTextLength));
  return MakeError(ErrorCode::kIo, "{} exited with status {}: {}", options.arguments[0],
                   exit_status, boost::trim_copy(text));
}

}  // namespace wavelength
