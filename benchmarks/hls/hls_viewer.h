#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>

#include "benchmarks/hls/hls_playout.h"
#include "benchmarks/hls/rendition_selector.h"
#include "catalog/title.h"
#include "net/async_event.h"
#include "net/http_connection.h"
#include "scenario/request_source.h"

namespace wavelength {

struct HlsViewerOptions {
  Instant start_time;  // Of the load.
  ValueInterval<Duration> measurement_window;
  RenditionSelectorOptions selector;
  std::shared_ptr<const TlsContext> tls;  // Null for plain HTTP.
};

// An adaptive player on one keep-alive connection. A segment is one keyframe interval, and is
// requested once it fits the client buffer. The player downloads the master playlist, and a
// rendition's playlist before its first segment, but takes segment sizes from the catalog. Used on
// one event loop. Destroy it only after DownloadSegments has ended.
class HlsViewer {
 public:
  // `title` must outlive the viewer.
  HlsViewer(const HlsViewerOptions& options, const ViewerRequest& play, const Title& title,
            std::string relay_address);

  // Ends with the playback, or at the first response that is not the requested segment.
  Task<> DownloadSegments();
  // `request` is any action but kPlay.
  void ApplyRequest(const ViewerRequest& request);

  HlsPlayout& playout() { return playout_; }
  // An error means that nginx is misconfigured, and that the run is invalid.
  Status status() const { return status_; }

 private:
  const KeyframeTable& GetKeyframes(int rendition) const;
  size_t FindSegmentIndex(double position) const;
  HlsSegment SelectSegment() const;
  void AdvancePlayout();
  Task<> BufferSegment(HlsSegment segment);
  Task<Status> FetchMissingPlaylists(int rendition);
  // `segment_size` is absent for a playlist.
  Task<Status> FetchTarget(std::string target, std::optional<Bytes> segment_size, Duration timeout);

  Instant start_time_;
  const Title& title_;
  std::string relay_address_;
  std::shared_ptr<const TlsContext> tls_;
  std::set<std::string> fetched_playlists_;
  Bytes buffer_size_;
  HlsPlayout playout_;
  RenditionSelector selector_;
  size_t segment_index_;
  int previous_rendition_;
  std::unique_ptr<HttpConnection> connection_;
  bool is_download_current_ = false;  // A seek or stop clears it to cancel the download.
  AsyncEvent request_event_;
  Status status_;
};

}  // namespace wavelength
