#pragma once

#include <stop_token>
#include <string_view>

#include "base/file_descriptor.h"
#include "client/player.h"

namespace wavelength {

inline constexpr std::string_view kPlayControlsHelp =
    "Commands on standard input, one per line: pause, resume, seek [+|-][[H:]M:]S, stop";

// Parses "90", "1:30" or "0:01:30.5".
Result<Duration> ParsePosition(std::string_view text);

// Controls a player from standard input, SIGINT and SIGTERM.
class PlayControls {
 public:
  // Blocks those signals, so it must precede the start of any thread.
  PlayControls();

  // Returns once `stop` is requested.
  void ForwardCommands(Player& player, const std::stop_token& stop);

 private:
  FileDescriptor signals_;
};

}  // namespace wavelength
