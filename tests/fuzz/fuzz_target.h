#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "base/file.h"

// The registry of fuzz targets; see docs/fuzzing.md.
namespace wavelength {

using SeedInputs = std::vector<std::string>;

struct FuzzTarget {
  // Returns whether the parser accepted `input`, and aborts if the result breaks an invariant.
  bool (*parse_input)(std::string_view input);
  // The parser must accept each.
  SeedInputs (*make_seeds)();
};

inline std::map<std::string, FuzzTarget>& GetFuzzTargets() {
  static std::map<std::string, FuzzTarget> targets;
  return targets;
}

// Define one at namespace scope for each target.
struct FuzzRegistration {
  FuzzRegistration(const std::string& name, FuzzTarget target) { GetFuzzTargets()[name] = target; }
};

// The contents of each file in a directory of the repository; empty if it does not exist.
inline SeedInputs ReadInputFiles(const std::filesystem::path& relative_directory) {
  SeedInputs inputs;
  if (const auto paths = ListDirectory(WAVELENGTH_SOURCE_DIRECTORY / relative_directory)) {
    for (const std::filesystem::path& path : *paths) {
      if (std::filesystem::is_regular_file(path)) inputs.push_back(ReadFile(path).value());
    }
  }
  return inputs;
}

// For parsers that take a path. It is in memory, and is removed when the process exits normally.
inline const std::filesystem::path& GetScratchDirectory() {
  static const TemporaryDirectory directory = TemporaryDirectory::Create("/dev/shm").value();
  return directory.path();
}

inline std::filesystem::path WriteScratchFile(std::string_view name, std::string_view contents) {
  std::filesystem::path path = GetScratchDirectory() / name;
  WriteFileAtomically(path, contents, {.sync = false}).value();
  return path;
}

}  // namespace wavelength
