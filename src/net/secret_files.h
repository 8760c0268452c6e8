#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

// During a rotation, a secret's file has a sibling with the next or the previous value. A node uses
// the file's own value, and also accepts those of the siblings.
namespace wavelength {

std::filesystem::path GetNextSecretPath(const std::filesystem::path& path);
std::filesystem::path GetPreviousSecretPath(const std::filesystem::path& path);

// An empty sibling counts as absent, because copying a host's files cannot delete one.
bool HasSecretFile(const std::filesystem::path& path);
// `path`, and then those of its siblings that exist.
std::vector<std::filesystem::path> ListSecretFiles(const std::filesystem::path& path);
// The values of these files.
Result<std::vector<std::string>> ReadAcceptedSecrets(const std::filesystem::path& path);

}  // namespace wavelength
