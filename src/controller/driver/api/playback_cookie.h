#pragma once

#include <optional>

#include "protocol/http_message.h"
#include "protocol/tokens.h"

// A stock player opens one URL several times for one playback, and a cookie names its stream. Each
// URL has a cookie of its own, so one cookie jar can play several titles.
namespace wavelength {

struct PlaybackCookie {
  StreamId stream_id = 0;
  bool is_from_probe = false;  // Another player may have taken the stream since.
};

std::optional<PlaybackCookie> FindPlaybackCookie(const Signer& signer, const HttpRequest& request);
// Also deletes the oldest cookies of other URLs, before they exceed the size limit of a header.
void SetPlaybackCookie(const Signer& signer, const HttpRequest& request, PlaybackCookie cookie,
                       HttpResponse& response);

}  // namespace wavelength
