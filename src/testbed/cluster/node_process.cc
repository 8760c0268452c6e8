#include "testbed/cluster/node_process.h"

#include <fcntl.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>

#include "base/file.h"
#include "testbed/cluster/process_table.h"

namespace wavelength {
namespace {

constexpr size_t kQuotedLogLength = 1500;

// etcd preallocates its log files, so a copy that is not sparse would write 128 MB for each member.
Status CopyDirectory(const std::filesystem::path& source, const std::filesystem::path& target) {
  WL_RETURN_IF_ERROR(
      RunProcess({.arguments = {"cp", "--archive", "--sparse=always", source, target}}));
  return {};
}

Result<std::string> FindFaketimeLibrary() {
  for (const auto& entry : std::filesystem::directory_iterator("/usr/lib")) {
    const std::filesystem::path library = entry.path() / "faketime" / "libfaketimeMT.so.1";
    if (::access(library.c_str(), R_OK) == 0) return library.string();
  }
  return MakeError(ErrorCode::kNotFound, "action jump_clock needs the package libfaketime");
}

// libfaketime removes its shared memory only at a normal exit.
void RemoveFaketimeFiles(pid_t pid) {
  ::shm_unlink(fmt::format("/faketime_shm_{}", pid).c_str());
  ::sem_unlink(fmt::format("/faketime_sem_{}", pid).c_str());
}

}  // namespace

Result<ChildProcess> StartSubcommand(ProcessOptions options, const std::filesystem::path& log_file,
                                     const std::string& other_executable) {
  // Resolved once, because the link changes when a build replaces the executable.
  static const std::string executable = std::filesystem::read_symlink("/proc/self/exe");
  WL_ASSIGN_OR_RETURN(const FileDescriptor log, OpenFile(log_file, O_WRONLY | O_CREAT | O_APPEND));
  options.arguments.insert(options.arguments.begin(),
                           other_executable.empty() ? executable : other_executable);
  options.output_descriptor = options.error_descriptor = log.get();
  options.is_group_leader = true;
  return ChildProcess::Start(options);
}

Error MakeExitError(std::string_view name, int exit_status, const std::filesystem::path& log_file) {
  const Result<std::string> log = ReadFile(log_file);
  const std::string& text = log ? *log : std::string();
  return MakeError(ErrorCode::kIo, "{} exited with status {}; {} ends with:\n{}", name, exit_status,
                   log_file.string(),
                   text.substr(text.size() - std::min(text.size(), kQuotedLogLength)));
}

Status NodeProcess::StartProcess(RestartDisk disk) {
  KillAndReap();
  WL_RETURN_IF_ERROR(ReplaceDisk(disk));
  ProcessOptions options{.arguments = {role(), "--config", options_.config_file, "--name", name()},
                         .network_namespace_descriptor = options_.network_namespace_descriptor};
  WL_ASSIGN_OR_RETURN(options.environment, MakeEnvironment());
  if (options_.disk_rate) {
    WL_RETURN_IF_ERROR(SetDiskRate(*options_.disk_rate));
    options.environment.push_back(
        fmt::format("{}={}", kEmulatedDiskVariable, GetSiblingPath(".disk").string()));
  }
  WL_ASSIGN_OR_RETURN(ChildProcess process, StartSubcommand(std::move(options), options_.log_file));
  process_.emplace(std::move(process));
  is_expected_to_run_ = true;
  return is_disk_full_ ? SetDiskFull(true) : Status();
}

void NodeProcess::KillProcess() {
  is_expected_to_run_ = false;
  if (process_) process_->SendSignal(SIGKILL);
}

void NodeProcess::KillAndReap() {
  if (!process_) return;
  KillProcess();
  process_->WaitForExit();
  // The launcher is a subreaper, so it inherits the node's children and can wait for them too.
  while (::waitpid(-process_->pid(), nullptr, 0) > 0) {
  }
  if (options_.has_adjustable_clock) RemoveFaketimeFiles(pid());
  process_.reset();
}

void NodeProcess::SetPaused(bool is_paused) {
  if (process_) process_->SendSignal(is_paused ? SIGSTOP : SIGCONT);
}

Status NodeProcess::CheckUnexpectedExit() {
  const std::optional<int> exit_status = process_ ? process_->WaitForExit(0s) : std::nullopt;
  if (!exit_status || !std::exchange(is_expected_to_run_, false) || is_disk_full_) return {};
  return MakeExitError(name(), *exit_status, options_.log_file);
}

std::filesystem::path NodeProcess::GetSiblingPath(std::string_view suffix) const {
  return std::filesystem::path(options_.data_directory).concat(suffix);
}

Status NodeProcess::SaveOldDisk() {
  if (std::filesystem::exists(GetSiblingPath(".old"))) return {};
  SetPaused(true);
  Status status = CopyDirectory(options_.data_directory, GetSiblingPath(".old"));
  SetPaused(false);
  return status;
}

Status NodeProcess::ReplaceDisk(RestartDisk disk) const {
  if (disk != RestartDisk::kKept) WL_RETURN_IF_ERROR(RemoveRecursively(options_.data_directory));
  if (disk == RestartDisk::kOld)
    return CopyDirectory(GetSiblingPath(".old"), options_.data_directory);
  return CreateDirectories(options_.data_directory);
}

// With a file size limit of 0 and SIGXFSZ ignored, every write to a file fails.
Status NodeProcess::SetDiskFull(bool is_full) {
  std::ignore = CheckUnexpectedExit();
  is_disk_full_ = is_full;
  rlimit limit{};
  ::getrlimit(RLIMIT_FSIZE, &limit);
  if (is_full) limit.rlim_cur = 0;
  for (const ProcessEntry& process : ListProcesses()) {
    if (!process_ || process.group_id != pid()) continue;
    if (::prlimit(process.pid, RLIMIT_FSIZE, &limit, nullptr) != 0 && errno != ESRCH) {
      return MakeSystemError(fmt::format("limit the file size of {}", name()));
    }
  }
  return {};
}

Result<std::vector<std::string>> NodeProcess::MakeEnvironment() const {
  if (!options_.has_adjustable_clock) return std::vector<std::string>();
  WL_ASSIGN_OR_RETURN(const std::string library, FindFaketimeLibrary());
  const std::filesystem::path clock_file = GetSiblingPath(".clock");
  if (!std::filesystem::exists(clock_file)) WL_RETURN_IF_ERROR(SetClockOffset(0s));
  return std::vector<std::string>{"LD_PRELOAD=" + library,
                                  "FAKETIME_TIMESTAMP_FILE=" + clock_file.string(),
                                  "FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1",
                                  "FAKETIME_FORCE_MONOTONIC_FIX=0"};
}

// The origin has mapped the file, so it is written in place.
Status NodeProcess::SetDiskRate(Rate rate) {
  options_.disk_rate = rate;
  WL_ASSIGN_OR_RETURN(const FileDescriptor file,
                      OpenFile(GetSiblingPath(".disk"), O_WRONLY | O_CREAT));
  const int64_t rate_bps = rate.count();
  if (::pwrite(file.get(), &rate_bps, sizeof(rate_bps), 0) == sizeof(rate_bps)) return {};
  return MakeSystemError(fmt::format("set the disk rate of {}", name()));
}

Status NodeProcess::SetClockOffset(Duration offset) const {
  if (!options_.has_adjustable_clock) {
    return MakeInvalidArgument("action jump_clock needs `wavelength up --adjustable-clocks`");
  }
  return WriteFileAtomically(GetSiblingPath(".clock"), fmt::format("{:+.6f}\n", ToSeconds(offset)),
                             {.sync = false});
}

}  // namespace wavelength
