#include "net/secret_files.h"

#include <algorithm>

#include "base/cluster_config.h"
#include "base/file.h"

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

Result<std::vector<std::string>> SecretReloader::ReadSecrets() {
  std::vector<std::string> secrets;
  bool has_line_breaks = true;
  for (const std::filesystem::path& file : ListSecretFiles(path_)) {
    WL_ASSIGN_OR_RETURN(const std::string secret, ReadSecretFile(file));
    WL_ASSIGN_OR_RETURN(const std::string text, ReadFile(file));
    const auto is_longer = [&](const std::string& former) {
      return former.size() > secret.size() && former.starts_with(secret);
    };
    const bool is_new = std::ranges::count(secrets_, secret) == 0;
    if (is_new && !text.ends_with('\n') &&
        (requires_line_break_ || std::ranges::any_of(secrets_, is_longer))) {
      return MakeInvalidArgument("{} seems truncated; a new secret must end with a line break",
                                 file.string());
    }
    has_line_breaks = has_line_breaks && text.ends_with('\n');
    secrets.push_back(secret);
  }
  requires_line_break_ = has_line_breaks;
  return secrets_ = secrets;
}

}  // namespace wavelength
