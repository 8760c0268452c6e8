#pragma once

#include <fmt/format.h>

#include <boost/system/result.hpp>
#include <string>
#include <string_view>
#include <utility>

namespace wavelength {

// What a caller can do about a failure; the message carries the detail.
enum class ErrorCode {
  kInvalidArgument,   // The input is wrong; a retry fails again.
  kNotFound,          // The named object does not exist.
  kConflict,          // A precondition on shared state did not hold.
  kPermissionDenied,  // A credential is missing or wrong.
  kUnavailable,       // The operation did not happen; a retry may succeed.
  kTimeout,           // The outcome is unknown.
  kDataLoss,          // Stored data failed validation.
  kIo,                // A system call or child process failed.
};

struct Error {
  ErrorCode code = ErrorCode::kInvalidArgument;
  std::string message;

  // Returns this error with "context: " before its message.
  Error WithContext(std::string_view context) const;
};

template <typename T>
using Result = boost::system::result<T, Error>;
using Status = Result<void>;

template <typename... Args>
Error MakeError(ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...)};
}

template <typename... Args>
Error MakeInvalidArgument(fmt::format_string<Args...> format, Args&&... args) {
  return MakeError(ErrorCode::kInvalidArgument, format, std::forward<Args>(args)...);
}

// Returns a kIo error that describes errno.
Error MakeSystemError(std::string_view operation);

// Boost calls this when value() is applied to an error. Throws std::runtime_error.
[[noreturn]] void throw_exception_from_error(const Error& error, const boost::source_location&);

}  // namespace wavelength

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are keywords and declarations.
#define WL_CONCAT_TOKENS(left, right) left##right
#define WL_CONCAT(left, right) WL_CONCAT_TOKENS(left, right)
#define WL_PROPAGATE(return_keyword, ...)             \
  do {                                                \
    auto wl_status = (__VA_ARGS__);                   \
    if (!wl_status) return_keyword wl_status.error(); \
  } while (false)
#define WL_UNWRAP(return_keyword, result, target, ...) \
  auto result = (__VA_ARGS__);                         \
  if (!result) return_keyword result.error();          \
  target = std::move(*result)
// NOLINTEND(bugprone-macro-parentheses)

// Propagate the error of a Result to the caller. The CO_ forms are for coroutines.
#define WL_RETURN_IF_ERROR(...) WL_PROPAGATE(return, __VA_ARGS__)
#define WL_CO_RETURN_IF_ERROR(...) WL_PROPAGATE(co_return, __VA_ARGS__)
#define WL_ASSIGN_OR_RETURN(target, ...) \
  WL_UNWRAP(return, WL_CONCAT(wl_result_, __LINE__), target, __VA_ARGS__)
#define WL_CO_ASSIGN_OR_RETURN(target, ...) \
  WL_UNWRAP(co_return, WL_CONCAT(wl_result_, __LINE__), target, __VA_ARGS__)
