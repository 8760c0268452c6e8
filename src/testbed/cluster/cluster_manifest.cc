#include "testbed/cluster/cluster_manifest.h"

#include <fcntl.h>

#include <boost/json/value_to.hpp>
#include <thread>

#include "base/file.h"
#include "base/standard_streams.h"
#include "protocol/json_text.h"

namespace wavelength {
namespace {

constexpr std::string_view kLauncherLockFileName = "launcher.lock";
constexpr Duration kMaxLauncherExecutionTime = 2s;  // From the shell's fork to LockStateDirectory.
constexpr Duration kMaxStartTime = 2min;
constexpr Duration kPollInterval = 50ms;

// Unlike an attempt to take the lock, this query cannot make a launcher fail.
bool IsLauncherRunning(const std::filesystem::path& lock_path) {
  const Result<FileDescriptor> file = OpenFile(lock_path, O_RDONLY);
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  return file && fcntl(file->get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

Status WaitForManifest(const std::filesystem::path& state_directory) {
  const std::filesystem::path lock_path = state_directory / kLauncherLockFileName;
  const Instant start_time = ReadClock();
  bool has_seen_launcher = false;
  for (std::error_code error;; std::this_thread::sleep_for(kPollInterval)) {
    const bool is_running = IsLauncherRunning(lock_path);
    const bool has_manifest = exists(state_directory / kClusterManifestFileName, error);
    // A launcher that was killed leaves its manifest, which the next one deletes.
    if (has_manifest && (is_running || !exists(lock_path, error))) return {};
    const Duration wait_time = ReadClock() - start_time;
    if (!is_running) {
      if (has_seen_launcher) {
        return MakeError(ErrorCode::kUnavailable, "`wavelength up` has exited; see its output");
      }
      if (wait_time > kMaxLauncherExecutionTime) return {};
    } else if (wait_time > kMaxStartTime) {
      return MakeError(ErrorCode::kTimeout, "the cluster in {} is still starting after {} s",
                       state_directory.string(), ToSeconds(kMaxStartTime));
    } else if (!std::exchange(has_seen_launcher, true)) {
      PrintDiagnostic("Waiting for the cluster in {} to start\n", state_directory.string());
    }
  }
}

template <typename T>
Result<T> ReadManifestField(const std::filesystem::path& state_directory, std::string_view key) {
  WL_RETURN_IF_ERROR(WaitForManifest(state_directory));
  const std::filesystem::path path = state_directory / kClusterManifestFileName;
  WL_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  WL_ASSIGN_OR_RETURN(const boost::json::value manifest, ParseJson(text));
  boost::json::error_code error;
  if (const boost::json::value* field = manifest.find_pointer(fmt::format("/{}", key), error)) {
    if (auto value = boost::json::try_value_to<T>(*field)) return std::move(*value);
  }
  return MakeInvalidArgument("{} has no valid {}", path.string(), key);
}

}  // namespace

Result<FileDescriptor> LockStateDirectory(const std::filesystem::path& state_directory) {
  WL_RETURN_IF_ERROR(CreateDirectories(state_directory));
  const std::filesystem::path lock_path = state_directory / kLauncherLockFileName;
  if (std::error_code error; !IsLauncherRunning(lock_path)) {
    std::filesystem::remove(state_directory / kClusterManifestFileName, error);
  }
  WL_ASSIGN_OR_RETURN(FileDescriptor file, OpenFile(lock_path, O_WRONLY | O_CREAT));
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (fcntl(file.get(), F_OFD_SETLK, &lock) == 0) return file;
  if (errno != EAGAIN) return MakeSystemError(lock_path.native());
  return MakeError(ErrorCode::kConflict, "another cluster is running in {}",
                   state_directory.string());
}

Result<std::vector<std::string>> ReadControllerUrls(const std::filesystem::path& state_directory) {
  return ReadManifestField<std::vector<std::string>>(state_directory, kControllerUrlsKey);
}

Result<std::string> ReadLauncherUrl(const std::filesystem::path& state_directory) {
  return ReadManifestField<std::string>(state_directory, kLauncherUrlKey);
}

}  // namespace wavelength
