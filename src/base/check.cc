#include "base/check.h"

#include <fmt/core.h>

#include <cstdlib>

#include "base/standard_streams.h"

namespace wavelength {

void AbortOnFailedCheck(const char* condition, const char* file, int line) {
  PrintDiagnostic("{}:{}: check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace wavelength
