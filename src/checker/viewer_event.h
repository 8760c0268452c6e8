#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "protocol/stream_id.h"

namespace wavelength {

// What a viewer did or observed. The comments name the fields of ViewerEvent that a kind sets.
enum class ViewerEventKind : uint8_t {
  // The replies to a play. `latency` counts from the request's scheduled time. A queued play later
  // gets kAdmitted, kRefused or kEnded.
  kAdmitted,  // `value` is 1 for a deliberately slow viewer, whose stalls break no promise.
  kQueued,    // `value` is the stated wait in microseconds.
  kRefused,   // `detail` is the API's reason, or "no_reply" if no controller answered.

  // The playout of a frame begins. `value` is its rendition.
  kStarted,        // `latency` counts from the play request, or from kAdmitted if it was queued.
  kSeekCompleted,  // `latency` counts from the seek request.
  kResumed,        // After kPaused (`latency` counts from the resume request) or kSuspended.
  kStallEnded,
  kRenditionChanged,

  // Playout stops.
  kSeekStarted,  // `value` is 1 if the viewer keeps its buffer and its connection.
  kPaused,
  kStalled,    // `time` is the missed deadline; `value` is the frame's index.
  kSuspended,  // A controller said so. Once for each suspension, even if frames are still buffered.
  kLost,       // The cluster ended or forgot an admitted stream. `detail` is the API's reason.
  kEnded,      // `detail` is "stop", "vanish" or "finished". The end of the run needs no event.

  // The first frame that is completed by a media connection's bytes: `value` is its index and
  // `detail` is the relay's name.
  // `latency` counts from the media request, or is 0.
  kConnected,
  // The end of a connection that had kConnected: `value` is the last complete frame's index.
  kDisconnected,

  // `value` is the size of the frames that a group of viewers played within the measurement
  // window. `viewer` is -1.
  kPlayedBytes,
  // `latency` is the most by which the load process with the index `value` read its viewers' media
  // late, since its previous such event. `viewer` is -1.
  kLoadLateness,

  // The phases of a play, which only the load generator records. `latency` counts from the
  // request's
  // scheduled time.
  kRequested,      // `value` is 0, or N for the Nth retry after a refusal. `detail` is the region.
  kCallConnected,  // The play's connection is open, with its TLS handshake done.
  kFirstByte,      // Of the media. `value` is 1 if it needed another connection than the play's.

  // `value` is the index of the frame at which the verifier found the violation.
  kGap,
  kDuplicate,
  kCorrupt,
  kOverflow,
};

// ViewerEventKind groups its enumerators by their effect.
constexpr bool StartsPlayout(ViewerEventKind kind) {
  return kind >= ViewerEventKind::kStarted && kind <= ViewerEventKind::kRenditionChanged;
}
constexpr bool StopsPlayout(ViewerEventKind kind) {
  return kind >= ViewerEventKind::kSeekStarted && kind <= ViewerEventKind::kEnded;
}

// The detail of a kDisconnected if the client closed a working connection to shorten its startup,
// or if a segment player has filled its buffer.
inline constexpr std::string_view kReplanDetail = "replan";

// The events of one viewer are recorded in the order in which they occurred.
struct ViewerEvent {
  Duration time{};  // Since the start of the load.
  int64_t viewer = 0;
  StreamId stream_id = 0;  // 0 if the viewer has none.
  ViewerEventKind kind = ViewerEventKind::kAdmitted;
  Duration latency{};
  int64_t value = 0;
  std::string detail;

  bool operator==(const ViewerEvent&) const = default;
};

// A viewer history file is CSV: this header, and then one FormatViewerEvent line for each event.
inline constexpr std::string_view kViewerEventHeader =
    "time_us,viewer,stream_id,event,latency_us,value,detail\n";

// Includes the line feed. A character of `detail` that cannot occur in a name becomes "_".
std::string FormatViewerEvent(const ViewerEvent& event);

Result<std::vector<ViewerEvent>> ParseViewerEvents(std::string_view text);

}  // namespace wavelength
