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

// ReadAcceptedSecrets for a node, whose later calls are reloads and refuse a truncated file. A
// secret has no fixed length, so that is one that holds the start of a secret of the previous call,
// or lacks the final line break that all files had then. Not thread-safe.
class SecretReloader {
 public:
  explicit SecretReloader(std::filesystem::path path) : path_(std::move(path)) {}

  Result<std::vector<std::string>> ReadSecrets();

 private:
  std::filesystem::path path_;
  std::vector<std::string> secrets_;
  bool requires_line_break_ = false;
};

}  // namespace wavelength
