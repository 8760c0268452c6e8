#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/units.h"
#include "media/cmaf/fragments.h"
#include "node/core/range_read.h"
#include "protocol/api_codec.h"
#include "protocol/node.pb.h"
#include "protocol/stream_id.h"
#include "relay/core/splice_map.h"
#include "relay/core/stream_buffer.h"

namespace wavelength {

// One media request and its connection. Chosen by the driver, never reused.
using ViewerConnectionId = uint64_t;

// A request whose token the driver has verified, including its expiry.
struct MediaRequest {
  StreamId stream_id = 0;
  uint64_t generation = 0;  // Of the token.
  Bytes offset;
  std::optional<Bytes> end_offset;  // Of a bounded range; greater than `offset`.
  bool is_head = false;
  Instant arrival_time{};
  Duration age{};  // For how long it was in its socket before arrival_time, as in a relay's pause.
  std::optional<Bytes> stated_length;  // See kLengthParameter.
  bool renews_length = false;          // See kRenewalParameter.
  // The request is for this segment, and `offset` is unused; see SegmentSessions.
  std::optional<uint32_t> segment_index;
};

// Whether the request is for a few bytes, which are served beside the playing connection.
inline bool IsRangeProbe(const MediaRequest& request) {
  return request.end_offset && *request.end_offset - request.offset <= kMaxProbeSize;
}

struct MediaResponse {
  std::string_view content_type;
  Bytes offset;
  std::optional<Bytes> end_offset;  // Of a bounded range.
  Bytes max_end_offset;             // An upper bound of the stream's size; 0 for a segment.
  Duration clock{};                 // The stream clock at the request's arrival_time.
  Bytes burst_end_offset;           // See pb::StreamPlan.
  // No rendition switch can change the response. Otherwise end_offset is an upper bound.
  bool has_exact_end = false;
  // The request's, or the stream's size if that is greater. It replaces max_end_offset as the
  // total.
  std::optional<Bytes> stated_length;
  SegmentInterval segment;  // For a request with a segment_index.
};

enum class MediaRefusalReason {
  kUnknownStream,  // No plan of the token's generation arrived in time.
  kStaleToken,
  kOffsetOutOfRange,
  kOverloaded,        // Too many requests are waiting for their plans.
  kUnplannedSegment,  // The plan does not continue with the requested segment.
};

struct MediaRefusal {
  MediaRefusalReason reason = MediaRefusalReason::kUnknownStream;
  Bytes stream_size;  // kOffsetOutOfRange: the end offset of the current plan.
};

// Consecutive stream bytes that come from one rendition.
struct MediaWrite {
  BufferRange range;
  SourcePosition source;
  bool is_last = false;  // The range ends the response.
};

// The bytes that a peer acknowledged, also selectively, and the time for which the socket had
// unacknowledged ones.
struct SocketDelivery {
  Bytes size;
  Duration duration{};

  SocketDelivery& operator+=(const SocketDelivery& other) {
    size += other.size;
    duration += other.duration;
    return *this;
  }
};

struct ViewerBacklog {
  Bytes unacknowledged_size;
  // The viewer's host responds, and its receive buffer is full.
  bool is_window_closed = false;
  Duration round_trip{};           // Without queues; 0 if it is unknown.
  Duration acknowledgement_age{};  // Of the host's last segment, which may answer a window probe.
  // Since the previous backlog. Absent if the viewer's receive window has limited it.
  std::optional<SocketDelivery> delivery;
  Bytes selectively_acknowledged_size;  // The part of unacknowledged_size that has arrived.
};

// The actions of a RelayCore. No method may call back into the core.
class RelayEffects {
 public:
  virtual ~RelayEffects() = default;

  virtual void SendReport(pb::StreamReport report) = 0;

  // A request gets exactly one of these two. A refusal also closes the connection.
  virtual void AcceptViewer(ViewerConnectionId viewer, const MediaResponse& response) = 0;
  virtual void RefuseViewer(ViewerConnectionId viewer, MediaRefusal refusal) = 0;

  // Returns the size that the socket accepted. After a partial write, call HandleViewerWritable
  // when it accepts more.
  virtual Bytes WriteToViewer(ViewerConnectionId viewer, const MediaWrite& write) = 0;
  virtual ViewerBacklog GetViewerBacklog(ViewerConnectionId viewer) = 0;
  // Ends each accepted connection, also after HandleViewerClosed. Unless `is_complete`, the viewer
  // sees a reset and unacknowledged bytes are dropped.
  virtual void CloseViewer(ViewerConnectionId viewer, bool is_complete) = 0;

  // Connects first if necessary. Call HandleOriginFailure if the connection fails or closes.
  virtual void SendRead(const std::string& origin, const RangeRead& read) = 0;
  // Drops the connection, if there is one. None of its replies may be delivered afterwards.
  virtual void CloseOrigin(const std::string& origin) = 0;
};

}  // namespace wavelength
