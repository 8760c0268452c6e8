#pragma once

#include <string_view>

namespace wavelength {

// Directs spdlog's default logger to standard error: readable lines on a terminal, and otherwise
// one JSON object a line with the keys time, level, node and message. The environment variable
// SPDLOG_LEVEL sets the level. Call before starting threads.
void ConfigureLogging(std::string_view node_name);

}  // namespace wavelength
