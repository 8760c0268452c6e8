#include "base/result.h"

#include <cerrno>
#include <stdexcept>
#include <system_error>

namespace wavelength {

Error Error::WithContext(std::string_view context) const {
  return MakeError(code, "{}: {}", context, message);
}

Error MakeSystemError(std::string_view operation) {
  return MakeError(ErrorCode::kIo, "{}: {}", operation, std::generic_category().message(errno));
}

void throw_exception_from_error(const Error& error, const boost::source_location&) {
  throw std::runtime_error(error.message);
}

}  // namespace wavelength
