#pragma once

#include <optional>
#include <string_view>

#include "protocol/http_message.h"

namespace wavelength {

// A stop with its playback report and a viewer token is shorter.
inline constexpr size_t kMaxStopRequestSize = 4096;

// Returns the `DELETE /v1/streams/ID` that `input` starts with. Absent if the request is
// incomplete, malformed or another one.
std::optional<HttpRequest> ParseStopRequest(std::string_view input);

}  // namespace wavelength
