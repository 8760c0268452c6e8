#include "scenario/progress_bar.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/standard_streams.h"

namespace wavelength {

void PrintProgressBar(std::string_view label, size_t finished_count, size_t total_count,
                      std::string_view unit) {
  constexpr size_t kBarWidth = 50;
  static const bool is_terminal = ::isatty(STDERR_FILENO) != 0;
  const size_t step_count = is_terminal ? kBarWidth : std::min<size_t>(10, total_count / 1000 + 1);
  if (finished_count * step_count / total_count == (finished_count - 1) * step_count / total_count)
    return;
  PrintDiagnostic("{} [{:<{}}] {}/{} {}{}", label,
                  std::string(finished_count * kBarWidth / total_count, '#'), kBarWidth,
                  finished_count, total_count, unit,
                  is_terminal && finished_count < total_count ? '\r' : '\n');
}

}  // namespace wavelength
