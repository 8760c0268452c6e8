#include "testbed/cluster/cluster_manifest.h"

#include <boost/json/value_to.hpp>

#include "base/file.h"
#include "protocol/json_text.h"

namespace wavelength {
namespace {

template <typename T>
Result<T> ReadManifestField(const std::filesystem::path& state_directory, std::string_view key) {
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

Result<std::vector<std::string>> ReadControllerUrls(const std::filesystem::path& state_directory) {
  return ReadManifestField<std::vector<std::string>>(state_directory, kControllerUrlsKey);
}

Result<std::string> ReadLauncherUrl(const std::filesystem::path& state_directory) {
  return ReadManifestField<std::string>(state_directory, kLauncherUrlKey);
}

}  // namespace wavelength
