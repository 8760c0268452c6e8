#pragma once

#include <optional>

#include "protocol/http_message.h"

// Common Media Client Data (CTA-5004), which a player can add to its requests.
namespace wavelength {

// The keys that describe the playout. They are numbers and flags, so no viewer's text is kept.
struct ClientMediaData {
  std::optional<Duration> buffer_length;    // bl
  std::optional<Duration> object_duration;  // d
  std::optional<Duration> start_delay;      // msd
  bool is_waiting = false;                  // su: it is starting, seeking or stalled.
  bool has_starved = false;                 // bs: its buffer ran out since the previous request.
};

// Reads the query parameter CMCD, or else the four CMCD header fields, in version 1 or 2. Absent if
// the request has none, or over 2 KiB of it. A value that is invalid or over 1 hour is ignored.
std::optional<ClientMediaData> FindClientMediaData(const HttpRequest& request);

}  // namespace wavelength
