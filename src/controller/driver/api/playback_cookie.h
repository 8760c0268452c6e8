#pragma once

#include <optional>

#include "base/units.h"
#include "protocol/http_message.h"
#include "protocol/tokens.h"

// A stock player opens one URL several times for one playback, and a cookie names its stream. Each
// URL has a cookie of its own, so one cookie jar can play several titles.
namespace wavelength {

struct PlaybackCookie {
  StreamId stream_id = 0;
  uint32_t playback_index = 0;
  // Present while the player has only probed the stream, which another may have taken since: the
  // number of bytes from offset 0 that it has requested.
  std::optional<Bytes> probed_size;
};

std::optional<PlaybackCookie> FindPlaybackCookie(const Signer& signer, const HttpRequest& request);
// Also deletes the oldest cookies of other URLs, before they exceed the size limit of a header.
void SetPlaybackCookie(const Signer& signer, const HttpRequest& request, PlaybackCookie cookie,
                       HttpResponse& response);

}  // namespace wavelength
