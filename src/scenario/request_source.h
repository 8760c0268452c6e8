#pragma once

#include <memory>
#include <optional>

#include "scenario/scenario.h"

namespace wavelength {

enum class ViewerAction { kPlay, kPause, kResume, kSeek, kStop, kVanish };

// One row of a requests file. Requests are open-loop: the consumer skips the rows of a refused or
// finished viewer, and a queued viewer acts only on kStop and kVanish.
struct ViewerRequest {
  Duration time{};
  int64_t viewer = 0;  // Not negative.
  ViewerAction action = ViewerAction::kPlay;
  double position = 0;  // kPlay and kSeek: a fraction of the title.

  // kSeek of a viewer that plays HLS: if not 0, it seeks this far forward instead.
  Duration skip_distance{};

  // kPlay only.
  uint32_t title_index = 0;   // N of title-N.
  uint32_t region_index = 0;  // N of region-N.
  Bytes buffer_size;          // With byte_scale applied.
  bool is_slow = false;       // The viewer reads at half of the rate at which it should play.
  bool replaces_stream =
      false;               // It names the viewer's present stream, which ends if it is admitted.
  bool plays_hls = false;  // It requests segments, and is_slow does not apply.

  bool operator==(const ViewerRequest&) const = default;
};

// The requests of a scenario in ascending time, up to its duration. The same scenario always gives
// the same requests, so processes can divide them by viewer. Not thread-safe.
class RequestSource {
 public:
  virtual ~RequestSource() = default;
  virtual std::optional<ViewerRequest> ReadNext() = 0;
};

// Reads and validates the whole requests file, or generates the [load] table's requests lazily. A
// scenario with neither has no requests. The source keeps no reference to `scenario`.
Result<std::unique_ptr<RequestSource>> OpenRequestSource(const Scenario& scenario);

// Returns the text of a requests file with the remaining requests of `source`, whose scenario has
// `byte_scale`. A file cannot mark a viewer as slow, or as one that plays HLS.
std::string FormatRequestsFile(RequestSource& source, double byte_scale);

}  // namespace wavelength
