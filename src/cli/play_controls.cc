#include "cli/play_controls.h"

#include <poll.h>
#include <sys/signalfd.h>

#include <array>
#include <boost/algorithm/string.hpp>
#include <csignal>

#include "base/number_text.h"
#include "base/quoted_text.h"
#include "base/standard_streams.h"
#include "net/server_process.h"

namespace wavelength {
namespace {

constexpr int kPollTimeoutMs = 50;
constexpr size_t kMaxLineLength = 256;

Status SeekPlayer(Player& player, std::string_view target) {
  const int direction = target.starts_with('+') - target.starts_with('-');
  WL_ASSIGN_OR_RETURN(const Duration position,
                      ParsePosition(target.substr(direction == 0 ? 0 : 1)));
  direction == 0 ? player.Seek(position) : player.SeekBy(direction * position);
  return {};
}

Status ExecuteLine(Player& player, const std::string& line) {
  const std::string command = boost::to_lower_copy(boost::trim_copy(line));
  if (command.starts_with("seek ")) return SeekPlayer(player, boost::trim_copy(command.substr(5)));
  if (command == "pause") {
    player.Pause();
  } else if (command == "resume") {
    player.Resume();
  } else if (command == "stop") {
    player.Stop();
  } else if (!command.empty()) {
    return MakeInvalidArgument("unknown command {}. {}", QuoteText(command), kPlayControlsHelp);
  }
  return {};
}

// Returns false at the end of the input. `line` holds the incomplete line between calls.
bool ReadCommands(Player& player, std::string& line) {
  char character = '\n';
  const bool is_open = read(STDIN_FILENO, &character, 1) == 1;
  if (character != '\n') {
    if (line.size() < kMaxLineLength) line += character;
  } else if (const Status status = ExecuteLine(player, std::exchange(line, {})); !status) {
    PrintDiagnostic("{}\n", status.error().message);
  }
  return is_open;
}

}  // namespace

Result<Duration> ParsePosition(std::string_view text) {
  std::vector<std::string> fields;
  boost::split(fields, text, boost::is_any_of(":"));
  double seconds = 0;
  for (const std::string_view field : fields) {
    const double value = ParseNumber<double>(field).value_or(-1);
    if (fields.size() > 3 || !(value >= 0 && value <= 1e6)) {
      return MakeInvalidArgument("{} is not a position such as 90 or 1:30", QuoteText(text));
    }
    seconds = seconds * 60 + value;
  }
  return FromSeconds(seconds);
}

PlayControls::PlayControls() {
  // In the background, a read from the terminal then fails instead of stopping the process.
  std::signal(SIGTTIN, SIG_IGN);
  const sigset_t signals = GetTerminationSignals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  signals_.reset(signalfd(-1, &signals, SFD_CLOEXEC));
}

void PlayControls::ForwardCommands(Player& player, const std::stop_token& stop) {
  std::array<pollfd, 2> inputs{{{STDIN_FILENO, POLLIN}, {signals_.get(), POLLIN}}};
  auto& [commands, signals] = inputs;
  std::string line;
  std::optional<Instant> exit_time;
  while (!stop.stop_requested()) {
    poll(inputs.data(), inputs.size(), kPollTimeoutMs);
    if (commands.revents != 0 && !ReadCommands(player, line)) commands.fd = -1;
    if (signals.revents != 0) {
      player.Stop();
      signals.fd = -1;
      exit_time = ReadClock() + 4s;
    }
    // The output is blocked, and the stream has had the time to be released.
    if (exit_time && ReadClock() > *exit_time) _exit(1);
  }
}

}  // namespace wavelength
