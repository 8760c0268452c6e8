#pragma once

#include <string>
#include <string_view>

#include "net/async_socket.h"

// A name in a connection's preamble: one byte of length, and at most 255 bytes of text.
namespace wavelength {

inline std::string EncodeShortText(std::string_view text) {
  text = text.substr(0, UINT8_MAX);
  return static_cast<char>(text.size()) + std::string(text);
}

inline Task<Result<std::string>> ReceiveShortText(AsyncSocket& socket, Instant deadline) {
  char size = 0;
  WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(std::span(&size, 1), deadline));
  std::string text(static_cast<uint8_t>(size), '\0');
  WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(text, deadline));
  co_return text;
}

}  // namespace wavelength
