#include "net/secret_files.h"

#include "base/cluster_config.h"

namespace wavelength {

std::filesystem::path GetNextSecretPath(const std::filesystem::path& path) {
  return path.native() + ".next";
}

std::filesystem::path GetPreviousSecretPath(const std::filesystem::path& path) {
  return path.native() + ".previous";
}

bool HasSecretFile(const std::filesystem::path& path) {
  std::error_code error;
  const auto size = std::filesystem::file_size(path, error);
  // Any other error is left to the read, which reports it.
  return error ? error != std::errc::no_such_file_or_directory : size > 0;
}

std::vector<std::filesystem::path> ListSecretFiles(const std::filesystem::path& path) {
  std::vector paths{path};
  for (const auto& sibling : {GetNextSecretPath(path), GetPreviousSecretPath(path)}) {
    if (HasSecretFile(sibling)) paths.push_back(sibling);
  }
  return paths;
}

Result<std::vector<std::string>> ReadAcceptedSecrets(const std::filesystem::path& path) {
  std::vector<std::string> secrets;
  for (const std::filesystem::path& file : ListSecretFiles(path)) {
    WL_ASSIGN_OR_RETURN(secrets.emplace_back(), ReadSecretFile(file));
  }
  return secrets;
}

}  // namespace wavelength
