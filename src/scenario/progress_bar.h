#pragma once

#include <string_view>

namespace wavelength {

// Call for each `finished_count` from 1 to `total_count`. Redraws a bar if standard error is a
// terminal, and otherwise prints at most ten lines.
void PrintProgressBar(std::string_view label, size_t finished_count, size_t total_count,
                      std::string_view unit);

}  // namespace wavelength
