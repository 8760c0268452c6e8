#pragma once

#include <deque>
#include <unordered_map>

#include "relay/core/relay_effects.h"
#include "relay/core/relay_stream.h"

namespace wavelength {

// Makes the consecutive segment requests of a player look like one connection, its session, which
// has the ID of the first request. The stream's bytes are divided among the responses in order, and
// the session accepts none while no request is open. Calls for other viewers pass through.
//
// The driver gets CloseViewer for a complete segment with its last write, and must deliver the
// bytes that it has accepted. The arguments of the constructor must outlive this object.
class SegmentSessions final : public RelayEffects {
 public:
  SegmentSessions(RelayStreamTable& streams, RelayEffects& driver)
      : streams_(streams), driver_(driver) {}

  // The stream offset of `segment_index` under `plan`, if the plan has that segment.
  static std::optional<Bytes> FindSegmentOffset(const RelayPlan& plan, uint32_t segment_index);

  // Must precede the AcceptViewer of the session's first request.
  void OpenSession(ViewerConnectionId viewer, StreamId stream_id, uint32_t segment_index);
  // Accepts a further request of the viewer of `stream`, if it is for the session's next segment.
  bool ExtendSession(const RelayStream& stream, ViewerConnectionId viewer,
                     const MediaRequest& request);
  // The session of an open segment request; for any other viewer, `viewer`.
  ViewerConnectionId GetSessionId(ViewerConnectionId viewer) const;
  // Since when the session of `stream` has had no open request, if its next request is
  // kSegmentLeaseTimeout overdue. Call it at each step of the stream.
  std::optional<Instant> CheckLeaseExpiry(const RelayStream& stream, Instant now);

  // RelayEffects.
  Bytes WriteToViewer(ViewerConnectionId viewer, const MediaWrite& write) override;
  ViewerBacklog GetViewerBacklog(ViewerConnectionId viewer) override;
  void CloseViewer(ViewerConnectionId viewer, bool is_complete) override;
  void AcceptViewer(ViewerConnectionId viewer, const MediaResponse& response) override;
  void RefuseViewer(ViewerConnectionId viewer, MediaRefusal refusal) override {
    driver_.RefuseViewer(viewer, refusal);
  }
  void SendReport(pb::StreamReport report) override { driver_.SendReport(std::move(report)); }
  void SendRead(const std::string& origin, const RangeRead& read) override {
    driver_.SendRead(origin, read);
  }
  void CloseOrigin(const std::string& origin) override { driver_.CloseOrigin(origin); }

 private:
  struct Session {
    StreamId stream_id = 0;
    uint32_t segment_index = 0;               // Of the next byte.
    std::deque<ViewerConnectionId> requests;  // For that segment and the following ones.
    std::optional<Instant> idle_time;         // The first step since a request was last open.
  };

  Session* FindSession(ViewerConnectionId viewer);
  void CloseFirstRequest(Session& session, bool is_complete);

  RelayStreamTable& streams_;
  RelayEffects& driver_;
  std::unordered_map<ViewerConnectionId, Session> sessions_;
  std::unordered_map<ViewerConnectionId, ViewerConnectionId> session_by_request_;
};

}  // namespace wavelength
