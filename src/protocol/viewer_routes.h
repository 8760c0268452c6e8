#pragma once

#include <array>
#include <string_view>

namespace wavelength {

// A relay limits the calls of each class separately, so that no class can displace another.
enum class CallClass {
  kStream,    // About an admitted stream.
  kPlay,      // Answered within a bounded time.
  kLongPoll,  // May wait at the leader for as long as a stream is queued.
  kCatalog,   // May have a large reply.
};

struct ViewerRoute {
  std::string_view method;
  std::string_view pattern;  // As in HttpRouter.
  CallClass call_class;
  bool accepts_with_media = false;  // See kWithMediaParameter.
};

// The routes of a controller that relays serve too. A controller accepts no other from a relay.
inline constexpr auto kViewerRoutes = std::to_array<ViewerRoute>({
    {"POST", "/v1/streams", CallClass::kPlay, true},
    {"GET", "/v1/streams/{id}/media/{playback}", CallClass::kStream, true},
    {"GET", "/v1/streams/{id}", CallClass::kLongPoll, true},
    {"PATCH", "/v1/streams/{id}", CallClass::kStream, true},
    {"DELETE", "/v1/streams/{id}", CallClass::kStream},
    {"POST", "/v1/streams/{id}/heartbeat", CallClass::kStream},
    {"GET", "/v1/titles/{id}/stream.ts", CallClass::kLongPoll},
    {"GET", "/v1/titles/{id}/master.m3u8", CallClass::kLongPoll},
    {"GET", "/v1/streams/{id}/hls/master.m3u8", CallClass::kLongPoll},
    {"GET", "/v1/streams/{id}/hls/media.m3u8", CallClass::kPlay},
    {"GET", "/v1/streams/{id}/hls/{segment}", CallClass::kStream},
    {"GET", "/v1/titles/{id}/manifest.mpd", CallClass::kLongPoll},
    {"GET", "/v1/streams/{id}/cmaf/manifest.mpd", CallClass::kLongPoll},
    {"GET", "/v1/streams/{id}/cmaf/{file}", CallClass::kStream},
    {"GET", "/v1/titles", CallClass::kCatalog},
    {"GET", "/v1/titles/{id}", CallClass::kCatalog},
    {"GET", "/v1/titles/{id}/schedule", CallClass::kCatalog},
    {"GET", "/v1/titles/{id}/subtitles/{file}", CallClass::kCatalog},
    {"GET", "/v1/regions", CallClass::kCatalog},
    {"GET", "/v1/controllers", CallClass::kCatalog},
    {"GET", "/v1/relays", CallClass::kCatalog},
});

// The request fields that a relay or a controller passes on with a request.
inline constexpr auto kForwardedFieldNames = std::to_array<const char*>(
    {"Authorization", "Cookie", "Idempotency-Key", "If-Range", "Range", "User-Agent"});

}  // namespace wavelength
