#pragma once

#include <map>

#include "checker/segment_playout.h"
#include "net/async_event.h"
#include "net/http_connection.h"
#include "testbed/load/load_viewer.h"

namespace wavelength {

// A viewer of the load generator that plays HLS as a browser does, with a SegmentPlayout. It is
// used only on the thread of its population's context.
class SegmentViewer : public std::enable_shared_from_this<SegmentViewer> {
 public:
  SegmentViewer(const ViewerRequest& play, const SyntheticParameters& title,
                ViewerPopulation& population)
      : play_(play), title_(title), population_(population) {}

  // Plays until the viewer has left. The task owns a reference to this object.
  void Start();
  // A viewer that vanishes closes its connections, like one that stops.
  void ApplyRequest(const ViewerRequest& request);
  // Records what has happened since the viewer's last segment.
  void AdvancePlayout();

 private:
  Duration ReadTime() const { return ReadClock() - population_.start_time; }
  Task<> Run(std::shared_ptr<SegmentViewer> self);
  Task<> LoadPositionTrack(std::shared_ptr<SegmentViewer> self);
  // Returns false after a refusal.
  Task<bool> OpenStream();
  Task<Status> LoadSegment();
  // A segment's response is recorded in the playout as soon as it begins.
  Task<Result<HttpResponse>> Fetch(std::string url);
  Task<Result<HttpHead>> SendRequest(HttpConnection& connection, const UrlParts& url);
  void AbortRequest();

  const ViewerRequest play_;
  const SyntheticParameters title_;
  ViewerPopulation& population_;
  bool has_left_ = false;
  uint64_t title_version_ = 0;
  std::optional<SegmentPlayout> playout_;  // From the admission on.
  std::vector<std::string> variant_urls_;  // Without the playlist's name. The first is in use.
  std::map<std::string, std::unique_ptr<HttpConnection>> connections_;  // By address.
  HttpConnection* busy_connection_ = nullptr;
  bool is_request_aborted_ = false;
  AsyncEvent command_event_;
  AsyncEvent position_event_;  // Likewise notified by each command.
};

}  // namespace wavelength
