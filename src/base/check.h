#pragma once

namespace wavelength {

[[noreturn]] void AbortOnFailedCheck(const char* condition, const char* file, int line);

}  // namespace wavelength

// Aborts if an invariant is broken, in every build type. Invalid input gets a Result instead.
#define WL_CHECK(condition) \
  ((condition) ? void() : ::wavelength::AbortOnFailedCheck(#condition, __FILE__, __LINE__))
