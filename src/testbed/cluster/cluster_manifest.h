#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace wavelength {

// The file in which a running `up` publishes its URLs for the --cluster option.
inline constexpr std::string_view kClusterManifestFileName = "cluster.json";
inline constexpr std::string_view kControllerUrlsKey = "controller_urls";
inline constexpr std::string_view kLauncherUrlKey = "launcher_url";

Result<std::vector<std::string>> ReadControllerUrls(const std::filesystem::path& state_directory);

// The URL at which `up` accepts faults.
Result<std::string> ReadLauncherUrl(const std::filesystem::path& state_directory);

}  // namespace wavelength
