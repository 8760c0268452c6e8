#pragma once

#include <filesystem>

#include "base/file.h"

namespace wavelength {

// Deletes what is at `path` unless it has the type `expected`, or is a symbolic link to that type.
// A rename cannot replace a directory with a file, and opening a FIFO blocks.
inline Status RemoveIfOtherType(const std::filesystem::path& path,
                                std::filesystem::file_type expected) {
  std::error_code ignored;
  const std::filesystem::file_type type = std::filesystem::status(path, ignored).type();
  const bool is_unknown =
      type == std::filesystem::file_type::none || type == std::filesystem::file_type::not_found;
  if (type == expected || (is_unknown && !std::filesystem::is_symlink(path, ignored))) return {};
  return RemoveRecursively(path);
}

}  // namespace wavelength
