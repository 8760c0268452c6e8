#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace wavelength {

// The file in which a running `up` publishes its URLs for the --cluster option.
inline constexpr std::string_view kClusterManifestFileName = "cluster.json";
inline constexpr std::string_view kControllerUrlsKey = "controller_urls";
inline constexpr std::string_view kLauncherUrlKey = "launcher_url";

// For `up`, before its slow work. Until the result is closed or this process ends, another call
// fails with kConflict, and the functions below wait for the manifest. Creates `state_directory`.
Result<FileDescriptor> LockStateDirectory(const std::filesystem::path& state_directory);

// Both wait while the cluster is starting, and briefly for an `up` that has just been executed.
Result<std::vector<std::string>> ReadControllerUrls(const std::filesystem::path& state_directory);

// The URL at which `up` accepts faults.
Result<std::string> ReadLauncherUrl(const std::filesystem::path& state_directory);

}  // namespace wavelength
