#pragma once

#include <fmt/core.h>

#include <cstdio>
#include <utility>

#include "base/result.h"

namespace wavelength {

// Unlike fmt::print, these do not throw if the file is closed or full, so any thread may call them.
// The file's error indicator records the failure.
template <typename... Args>
void PrintText(std::FILE* file, fmt::format_string<Args...> format, Args&&... args) {
  const std::string text = fmt::format(format, std::forward<Args>(args)...);
  std::fwrite(text.data(), 1, text.size(), file);
}

template <typename... Args>
void PrintDiagnostic(fmt::format_string<Args...> format, Args&&... args) {
  PrintText(stderr, format, std::forward<Args>(args)...);
}

// Fails if this or any earlier write to standard output has failed.
Status FlushStandardOutput();

// Occupies each closed standard descriptor with one that refuses writes. A file or a socket would
// otherwise get its number, and receive the process's messages. Must precede any other open.
void ReserveStandardDescriptors();

}  // namespace wavelength
