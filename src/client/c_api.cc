#include "client/include/wavelength/client.h"
#include "client/player.h"

namespace wavelength {
namespace {

constexpr double kMaxSeconds = 1e9;

thread_local std::string error_message;

// WavelengthPlayer is never defined; its pointers are those of Player.
Player* UnwrapPlayer(WavelengthPlayer* player) { return reinterpret_cast<Player*>(player); }

std::string CopyText(const char* text) { return text == nullptr ? "" : text; }

Result<Duration> ConvertSeconds(std::string_view name, double seconds) {
  if (seconds >= 0 && seconds <= kMaxSeconds) return FromSeconds(seconds);
  return MakeInvalidArgument("{} is {}, not between 0 and {}", name, seconds, kMaxSeconds);
}

Result<ClusterAccess> ConvertClusterAccess(const WavelengthOptions& input) {
  if (input.controller_urls == nullptr) return MakeInvalidArgument("controller_urls is NULL");
  ClusterAccess cluster;
  for (const char* url : std::span(input.controller_urls, input.controller_url_count)) {
    cluster.controller_urls.push_back(CopyText(url));
  }
  if (input.ca_file != nullptr) {
    WL_ASSIGN_OR_RETURN(cluster.tls, TlsContext::Load(input.ca_file));
  }
  return cluster;
}

Result<PlayerOptions> ConvertOptions(const WavelengthOptions& input) {
  if (input.title == nullptr) return MakeInvalidArgument("title is NULL");
  PlayerOptions options;
  WL_ASSIGN_OR_RETURN(options.cluster, ConvertClusterAccess(input));
  options.stream.viewer_token = CopyText(input.viewer_token);
  StreamCall& request = options.stream.request;
  request.title = input.title;
  request.region = CopyText(input.region);
  request.viewer = CopyText(input.viewer);
  request.buffer_size = input.buffer_bytes == 0 ? 4_MiB : Bytes(input.buffer_bytes);
  WL_ASSIGN_OR_RETURN(request.position, ConvertSeconds("position_s", input.position_s));
  if (input.max_rate_bps != 0) request.max_rate = Rate(input.max_rate_bps);
  if (input.max_wait_s != 0) {
    WL_ASSIGN_OR_RETURN(request.max_wait,
                        ConvertSeconds("max_wait_s", std::max(input.max_wait_s, 0.0)));
  }
  return options;
}

// No exception may reach a C caller.
WavelengthResult CallFromC(const std::function<Status()>& function) {
  try {
    const Status status = function();
    if (status) return WAVELENGTH_OK;
    error_message = status.error().message;
    if (status.error().code == ErrorCode::kNotFound) return WAVELENGTH_NOT_FOUND;
    if (status.error().code != ErrorCode::kUnavailable) return WAVELENGTH_INVALID_ARGUMENT;
  } catch (const std::exception& exception) {
    error_message = exception.what();
  }
  return WAVELENGTH_UNAVAILABLE;
}

}  // namespace
}  // namespace wavelength

using namespace wavelength;

WavelengthResult wavelength_prefetch_relays(const WavelengthOptions* options) {
  return CallFromC([&]() -> Status {
    WL_ASSIGN_OR_RETURN(ClusterAccess cluster, ConvertClusterAccess(*options));
    return Player::PrefetchRelays(std::move(cluster), CopyText(options->region));
  });
}

WavelengthResult wavelength_player_open(const WavelengthOptions* options,
                                        WavelengthPlayer** player) {
  return wavelength_player_open_next(options, nullptr, player);
}

WavelengthResult wavelength_player_open_next(const WavelengthOptions* options,
                                             WavelengthPlayer* previous,
                                             WavelengthPlayer** player) {
  *player = nullptr;
  return CallFromC([&]() -> Status {
    WL_ASSIGN_OR_RETURN(PlayerOptions converted, ConvertOptions(*options));
    if (previous != nullptr) {
      converted.stream.request.replaces_stream = UnwrapPlayer(previous)->GetStatus().stream_id;
    }
    WL_ASSIGN_OR_RETURN(std::unique_ptr<Player> started, Player::Start(std::move(converted)));
    *player = reinterpret_cast<WavelengthPlayer*>(started.release());
    return {};
  });
}

WavelengthResult wavelength_player_read(WavelengthPlayer* player, void* buffer, size_t capacity,
                                        size_t* size) {
  *size = 0;
  return CallFromC([&]() -> Status {
    if (capacity == 0) return MakeInvalidArgument("capacity is 0");
    WL_ASSIGN_OR_RETURN(*size, UnwrapPlayer(player)->Read({static_cast<char*>(buffer), capacity}));
    return {};
  });
}

void wavelength_player_pause(WavelengthPlayer* player) { UnwrapPlayer(player)->Pause(); }
void wavelength_player_resume(WavelengthPlayer* player) { UnwrapPlayer(player)->Resume(); }
void wavelength_player_stop(WavelengthPlayer* player) { UnwrapPlayer(player)->Stop(); }
void wavelength_player_close(WavelengthPlayer* player) { delete UnwrapPlayer(player); }

WavelengthResult wavelength_player_seek(WavelengthPlayer* player, double position_s) {
  return CallFromC([&]() -> Status {
    WL_ASSIGN_OR_RETURN(const Duration position, ConvertSeconds("position_s", position_s));
    UnwrapPlayer(player)->Seek(position);
    return {};
  });
}

WavelengthStatus wavelength_player_get_status(const WavelengthPlayer* player) {
  const PlayerStatus status = reinterpret_cast<const Player*>(player)->GetStatus();
  return {ToSeconds(status.position), ToSeconds(status.queue_wait), status.buffer_level.count(),
          status.rendition,           status.stall_count,           status.is_playing};
}

const char* wavelength_get_error_message() { return error_message.c_str(); }
