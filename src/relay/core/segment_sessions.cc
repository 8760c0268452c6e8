#include "relay/core/segment_sessions.h"

#include <algorithm>

#include "protocol/segments.h"

namespace wavelength {
namespace {

// ffmpeg and mpv request one segment early, and dash.js two.
constexpr size_t kMaxOpenRequestCount = 4;

}  // namespace

std::optional<Bytes> SegmentSessions::FindSegmentOffset(const RelayPlan& plan,
                                                        uint32_t segment_index) {
  if (segment_index < plan.first_segment_index) return std::nullopt;
  const size_t index = segment_index - plan.first_segment_index;
  if (index + 1 >= plan.segment_offsets.size()) return std::nullopt;
  return plan.segment_offsets[index];
}

void SegmentSessions::OpenSession(ViewerConnectionId viewer, StreamId stream_id,
                                  uint32_t segment_index) {
  sessions_[viewer] = {stream_id, segment_index, {viewer}};
  session_by_request_[viewer] = viewer;
}

bool SegmentSessions::ExtendSession(const RelayStream& stream, ViewerConnectionId viewer,
                                    const MediaRequest& request) {
  Session* session = stream.viewer().is_connected() ? FindSession(stream.viewer().id()) : nullptr;
  if (!session || session->requests.size() == kMaxOpenRequestCount ||
      request.segment_index != session->segment_index + session->requests.size()) {
    return false;
  }
  session->requests.push_back(viewer);
  session->idle_time.reset();
  session_by_request_[viewer] = stream.viewer().id();
  AcceptViewer(viewer, stream.MakeResponse(request));
  return true;
}

ViewerConnectionId SegmentSessions::GetSessionId(ViewerConnectionId viewer) const {
  const auto entry = session_by_request_.find(viewer);
  return entry == session_by_request_.end() ? viewer : entry->second;
}

// A player that takes its segments more slowly than the schedule offers them falls behind without
// any long wait. It would then catch up on capacity that is not reserved.
std::optional<Instant> SegmentSessions::CheckLeaseExpiry(const RelayStream& stream, Instant now) {
  Session* session = stream.viewer().is_connected() ? FindSession(stream.viewer().id()) : nullptr;
  if (!session || !session->requests.empty()) return std::nullopt;
  if (!session->idle_time) {
    session->idle_time = now;
    return std::nullopt;
  }
  const Duration delay = std::max(now - *session->idle_time, stream.send_pacer().lag());
  return delay >= kSegmentLeaseTimeout ? session->idle_time : std::nullopt;
}

void SegmentSessions::AcceptViewer(ViewerConnectionId viewer, const MediaResponse& response) {
  if (!session_by_request_.contains(viewer)) return driver_.AcceptViewer(viewer, response);
  // A switch can change the segment's size until its first byte, so the response states none.
  driver_.AcceptViewer(viewer, {.content_type = response.content_type,
                                .clock = response.clock,
                                .segment = response.segment});
}

Bytes SegmentSessions::WriteToViewer(ViewerConnectionId viewer, const MediaWrite& write) {
  Session* session = FindSession(viewer);
  if (!session) return driver_.WriteToViewer(viewer, write);
  RelayStream& stream = streams_.at(session->stream_id);
  const Bytes start_offset = stream.window().sent_offset();
  Bytes size;
  while (size < write.range.size && !session->requests.empty()) {
    const Bytes end_offset = FindSegmentOffset(stream.plan(), session->segment_index + 1)
                                 .value_or(stream.plan().end_offset);
    MediaWrite part{write.range.DropPrefix(size),
                    {write.source.rendition, write.source.offset + size}};
    part.range.size = std::min(part.range.size, end_offset - start_offset - size);
    part.is_last = start_offset + size + part.range.size == end_offset;
    const Bytes part_size = driver_.WriteToViewer(session->requests.front(), part);
    size += part_size;
    if (part_size < part.range.size || !part.is_last) break;
    ++session->segment_index;
    CloseFirstRequest(*session, /*is_complete=*/true);
  }
  return size;
}

ViewerBacklog SegmentSessions::GetViewerBacklog(ViewerConnectionId viewer) {
  const Session* session = FindSession(viewer);
  if (!session) return driver_.GetViewerBacklog(viewer);
  return session->requests.empty() ? ViewerBacklog()
                                   : driver_.GetViewerBacklog(session->requests.front());
}

void SegmentSessions::CloseViewer(ViewerConnectionId viewer, bool is_complete) {
  Session* session = FindSession(viewer);
  if (!session) return driver_.CloseViewer(viewer, is_complete);
  while (!session->requests.empty()) CloseFirstRequest(*session, /*is_complete=*/false);
  sessions_.erase(viewer);
}

SegmentSessions::Session* SegmentSessions::FindSession(ViewerConnectionId viewer) {
  const auto entry = sessions_.find(viewer);
  return entry == sessions_.end() ? nullptr : &entry->second;
}

void SegmentSessions::CloseFirstRequest(Session& session, bool is_complete) {
  const ViewerConnectionId viewer = session.requests.front();
  session.requests.pop_front();
  session_by_request_.erase(viewer);
  driver_.CloseViewer(viewer, is_complete);
}

}  // namespace wavelength
