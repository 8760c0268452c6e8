#include <fcntl.h>

#include <thread>

#include "base/cluster_config.h"
#include "base/file.h"
#include "base/standard_streams.h"
#include "base/unit_text.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/play_controls.h"
#include "client/player.h"

namespace wavelength {
namespace {

struct PlayArguments {
  ClusterOptions cluster;
  StreamCall request{.kind = StreamCallKind::kPlay};
  std::string buffer_size = "4 MiB";
  std::string position = "0";
  std::string max_rate;
  std::optional<double> max_wait_s;
  std::string viewer_token_file;
  std::string output_file;
  bool is_quiet = false;
};

template <typename T>
Result<T> AddOptionContext(std::string_view option, Result<T> result) {
  return result ? std::move(result) : result.error().WithContext(option);
}

Result<PlayerOptions> BuildPlayerOptions(const PlayArguments& arguments) {
  PlayerOptions options;
  WL_ASSIGN_OR_RETURN(options.cluster, ResolveClusterAccess(arguments.cluster));
  StreamCall& request = options.stream.request = arguments.request;
  WL_ASSIGN_OR_RETURN(request.buffer_size,
                      AddOptionContext("--buffer", ParseBytes(arguments.buffer_size)));
  WL_ASSIGN_OR_RETURN(request.position,
                      AddOptionContext("--position", ParsePosition(arguments.position)));
  if (!arguments.max_rate.empty()) {
    WL_ASSIGN_OR_RETURN(request.max_rate,
                        AddOptionContext("--max-rate", ParseRate(arguments.max_rate)));
  }
  if (arguments.max_wait_s) request.max_wait = FromSeconds(*arguments.max_wait_s);
  if (!arguments.viewer_token_file.empty()) {
    WL_ASSIGN_OR_RETURN(options.stream.viewer_token, ReadSecretFile(arguments.viewer_token_file));
  }
  return options;
}

// Empty for an event that is not shown.
std::string DescribeEvent(const ClientEvent& event) {
  using enum ClientEventKind;
  switch (event.kind) {
    case kQueued:
      return fmt::format("queued for at most {:.1f} s", ToSeconds(event.stream->wait));
    case kAdmitted:
      return fmt::format("admitted as stream {:016x}", event.stream->stream_id);
    case kMediaStarted:
      return fmt::format("receiving from {} at frame {}", event.stream->relay, event.frame_index);
    case kPlaybackStarted:
    case kRenditionChanged:
      return fmt::format("playing rendition {}", event.rendition);
    case kSuspended:
      return "suspended until capacity returns";
    case kStalled:
      return fmt::format("stalled at frame {}", event.frame_index);
    case kPaused:
      return "paused";
    case kEnded:
      return "ended";
    default:
      return {};
  }
}

Result<FileDescriptor> OpenOutput(const std::string& path) {
  if (path == "-") return FileDescriptor(dup(STDOUT_FILENO));
  return OpenFile(path.empty() ? "/dev/null" : path, O_WRONLY | O_CREAT | O_TRUNC);
}

Result<Bytes> CopyStream(Player& player, const std::string& output_file) {
  FileDescriptor output;
  std::vector<char> buffer(256 * 1024);
  for (Bytes total_size;;) {
    WL_ASSIGN_OR_RETURN(const size_t size, player.Read(buffer));
    if (size == 0) return total_size;
    if (!output) {  // A refused request leaves an existing file as it is.
      WL_ASSIGN_OR_RETURN(output, OpenOutput(output_file));
    }
    WL_RETURN_IF_ERROR(WriteAll(output.get(), {buffer.data(), size}));
    total_size += Bytes(size);
  }
}

Status ExecutePlay(const PlayArguments& arguments) {
  WL_ASSIGN_OR_RETURN(PlayerOptions options, BuildPlayerOptions(arguments));
  if (!arguments.is_quiet) {
    options.event_handler = [start_time = ReadClock()](const ClientEvent& event) {
      const std::string text = DescribeEvent(event);
      if (!text.empty())
        PrintDiagnostic("{:8.3f} s  {}\n", ToSeconds(event.time - start_time), text);
    };
  }
  PlayControls controls;
  WL_ASSIGN_OR_RETURN(const std::unique_ptr<Player> player, Player::Start(std::move(options)));
  const std::jthread control_thread(
      [&](const std::stop_token& stop) { controls.ForwardCommands(*player, stop); });
  WL_ASSIGN_OR_RETURN(const Bytes size, CopyStream(*player, arguments.output_file));
  const PlayerStatus status = player->GetStatus();
  if (!arguments.is_quiet) {
    PrintDiagnostic("played {}; stalls: {}\n", FormatBytes(size), status.stall_count);
  }
  if (status.frame_error_count == 0) return {};
  return MakeError(ErrorCode::kDataLoss, "{} frames were missing, repeated or corrupt",
                   status.frame_error_count);
}

CommandAction ConfigurePlay(CLI::App& command) {
  const auto arguments = std::make_shared<PlayArguments>();
  command.add_option("TITLE", arguments->request.title, "The title's ID")->required();
  AddClusterOptions(command, arguments->cluster);
  command.add_option("--output", arguments->output_file,
                     "Write each frame at its decode time to this file, or - for standard output");
  command.add_option("--buffer", arguments->buffer_size, "The size of the client buffer")
      ->capture_default_str();
  command.add_option("--position", arguments->position, "Where to start, as [[H:]M:]S");
  command.add_option("--region", arguments->request.region,
                     "The viewer's region (default: chosen by the controller)");
  command.add_option("--max-rate", arguments->max_rate,
                     "The access link's rate, such as \"8 Mb/s\"");
  command
      .add_option("--max-wait", arguments->max_wait_s, "The longest wait in the queue, in seconds")
      ->check(CLI::Range(0.0, 86'400.0));
  command.add_option("--viewer", arguments->request.viewer, "A reference for the audit record");
  command.add_option("--viewer-token-file", arguments->viewer_token_file,
                     "A signed viewer token, if the cluster requires one");
  command.add_flag("--quiet", arguments->is_quiet, "Print only errors");
  command.footer(std::string(kPlayControlsHelp));
  return [arguments] { return ExecutePlay(*arguments); };
}

const CommandRegistration kRegistration("play", "Play a title as a set-top box does",
                                        ConfigurePlay);

}  // namespace
}  // namespace wavelength
