#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/child_process.h"
#include "scenario/fault.h"

namespace wavelength {

// Starts this executable with options.arguments as a process group leader, and appends its output
// to `log_file`.
// With `other_executable`, it runs the subcommand of that one.
Result<ChildProcess> StartSubcommand(ProcessOptions options, const std::filesystem::path& log_file,
                                     const std::string& other_executable = {});

// Returns an error that names the process and quotes the end of its log.
Error MakeExitError(std::string_view name, int exit_status, const std::filesystem::path& log_file);

struct NodeProcessOptions {
  std::string role;  // The subcommand.
  std::string name;
  std::filesystem::path config_file;
  std::filesystem::path data_directory;  // Other files of the node get this path plus a suffix.
  std::filesystem::path log_file;
  int network_namespace_descriptor = -1;
  bool has_adjustable_clock = false;  // Preloads libfaketime, which slows each clock reading.
  std::optional<Rate> disk_rate;      // Only of an origin. 0: its disk is not emulated.
};

// One node of a local cluster, with its descendants (a store's etcd), and the faults that need no
// network. Not thread-safe. The node is killed when the thread that last started it exits.
class NodeProcess {
 public:
  explicit NodeProcess(NodeProcessOptions options) : options_(std::move(options)) {}
  NodeProcess(NodeProcess&&) = delete;
  ~NodeProcess() { KillAndReap(); }

  const std::string& role() const { return options_.role; }
  const std::string& name() const { return options_.name; }
  // Of the latest start; also the ID of its process group.
  pid_t pid() const { return process_ ? process_->pid() : 0; }

  // Kills the node first if it is running.
  Status StartProcess(RestartDisk disk = RestartDisk::kKept);
  // Returns without waiting for the exit.
  void KillProcess();
  void SetPaused(bool is_paused);

  // Fails, once, if the node has exited and KillProcess was not the cause.
  Status CheckUnexpectedExit();

  // Copies the data directory for RestartDisk::kOld, unless there is a copy already.
  Status SaveOldDisk();
  Status SetDiskFull(bool is_full);
  // Only for an origin. The rate outlasts a restart.
  Status SetDiskRate(Rate rate);
  Status SetClockOffset(Duration offset) const;

 private:
  std::filesystem::path GetSiblingPath(std::string_view suffix) const;
  Result<std::vector<std::string>> MakeEnvironment() const;
  Status ReplaceDisk(RestartDisk disk) const;
  void KillAndReap();

  NodeProcessOptions options_;
  std::optional<ChildProcess> process_;
  bool is_expected_to_run_ = false;
  bool is_disk_full_ = false;
};

}  // namespace wavelength
