#include "benchmarks/hls/hls_viewer.h"

#include <sys/socket.h>

#include "benchmarks/hls/hls_media.h"
#include "net/http_client.h"
#include "net/tcp.h"

namespace wavelength {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kDownloadTimeout = 10s;
// A download is abandoned for a lower rendition when the buffer level falls to this.
constexpr Duration kAbandonLevel = 1500ms;
constexpr Duration kMinAbandonTimeout = 1s;
constexpr Bytes kMaxPlaylistSize = 16_MiB;

}  // namespace

HlsViewer::HlsViewer(const HlsViewerOptions& options, const ViewerRequest& play, const Title& title,
                     std::string relay_address)
    : start_time_(options.start_time),
      title_(title),
      relay_address_(std::move(relay_address)),
      tls_(options.tls),
      buffer_size_(play.buffer_size),
      playout_(play.viewer, play.time, options.measurement_window),
      selector_(options.selector, title.renditions().back().mean_rate(),
                title.renditions().front().mean_rate()),
      segment_index_(FindSegmentIndex(play.position)),
      previous_rendition_(title.rendition_count() - 1) {}

Task<> HlsViewer::DownloadSegments() {
  for (AdvancePlayout(); status_ && !playout_.has_ended(); AdvancePlayout()) {
    if (segment_index_ < GetKeyframes(0).size()) {
      const HlsSegment segment = SelectSegment();
      const Bytes buffered_size = playout_.buffered_size();
      if (buffered_size == 0_B || buffered_size + segment.size <= buffer_size_) {
        co_await BufferSegment(segment);
        continue;
      }
    }
    co_await request_event_.Wait(kPollInterval);
  }
  connection_.reset();
}

void HlsViewer::ApplyRequest(const ViewerRequest& request) {
  AdvancePlayout();
  if (playout_.has_ended()) return;
  if (request.action == ViewerAction::kPause) return playout_.PausePlayback();
  if (request.action == ViewerAction::kResume) return playout_.ResumePlayback(request.time);
  if (request.action == ViewerAction::kSeek) {
    playout_.StartSeek(request.time);
    segment_index_ = FindSegmentIndex(request.position);
  } else {
    playout_.EndPlayback(request.action == ViewerAction::kStop ? "stop" : "vanish");
  }
  if (std::exchange(is_download_current_, false) && connection_) {
    ::shutdown(connection_->socket().stream().descriptor(), SHUT_RDWR);
  }
  request_event_.Notify();
}

const KeyframeTable& HlsViewer::GetKeyframes(int rendition) const {
  return title_.renditions()[rendition].keyframes();
}

size_t HlsViewer::FindSegmentIndex(double position) const {
  return GetKeyframes(0).FindAtOrBeforeTime(FromSeconds(position * ToSeconds(title_.duration())));
}

HlsSegment HlsViewer::SelectSegment() const {
  std::vector<Bytes> sizes;
  for (const Rendition& rendition : title_.renditions()) {
    const KeyframeTable& keyframes = rendition.keyframes();
    sizes.push_back(keyframes[segment_index_ + 1].offset - keyframes[segment_index_].offset);
  }
  const KeyframeTable& timeline = GetKeyframes(0);
  const Duration duration = timeline[segment_index_ + 1].time - timeline[segment_index_].time;
  const int rendition =
      selector_.SelectRendition(sizes, duration, playout_.buffered_duration(), previous_rendition_);
  return {rendition, sizes[rendition], duration, segment_index_ + 1 == timeline.size()};
}

void HlsViewer::AdvancePlayout() { playout_.AdvanceTo(ReadClock() - start_time_); }

Task<> HlsViewer::BufferSegment(HlsSegment segment) {
  const bool is_lowest = segment.rendition == title_.rendition_count() - 1;
  const Duration timeout = std::max(playout_.buffered_duration() - kAbandonLevel,
                                    is_lowest ? kDownloadTimeout : kMinAbandonTimeout);
  is_download_current_ = true;
  Status status = co_await FetchMissingPlaylists(segment.rendition);
  const Instant request_time = ReadClock();
  if (status) {
    status = co_await FetchTarget(FormatSegmentTarget(title_, segment.rendition, segment_index_),
                                  segment.size, timeout);
  }
  const bool is_cancelled = !std::exchange(is_download_current_, false);
  if (is_cancelled || !status) connection_.reset();
  if (is_cancelled) co_return;

  // After a timeout, this is an upper bound of the throughput.
  selector_.RecordThroughput(segment.size / (ReadClock() - request_time + 1us));
  if (!status) co_return;
  AdvancePlayout();
  playout_.AddSegment(segment);
  previous_rendition_ = segment.rendition;
  ++segment_index_;
}

Task<Status> HlsViewer::FetchMissingPlaylists(int rendition) {
  const std::array targets{FormatMasterPlaylistTarget(title_),
                           FormatMediaPlaylistTarget(title_, rendition)};
  for (const std::string& target : targets) {
    if (fetched_playlists_.contains(target)) continue;
    WL_CO_RETURN_IF_ERROR(co_await FetchTarget(target, std::nullopt, kDownloadTimeout));
    if (is_download_current_) fetched_playlists_.insert(target);
  }
  co_return Status();
}

Task<Status> HlsViewer::FetchTarget(std::string target, std::optional<Bytes> segment_size,
                                    Duration timeout) {
  if (!is_download_current_) co_return Status();
  HttpRequest request{.target = std::move(target)};
  request.headers.Add("Accept-Encoding", "gzip");
  if (!connection_) {
    const Executor executor = co_await kCurrentExecutor;
    WL_CO_ASSIGN_OR_RETURN(StreamSocket socket, co_await ConnectTcp(relay_address_, tls_, timeout));
    if (!is_download_current_) co_return Status();
    connection_ = std::make_unique<HttpConnection>(executor, std::move(socket));
  }
  connection_->StartTimeout(timeout);
  const std::string header = FormatRequestHeader(request, relay_address_);
  WL_CO_RETURN_IF_ERROR(co_await connection_->Write(header, request.file));
  WL_CO_ASSIGN_OR_RETURN(const HttpHead head,
                         co_await connection_->ReadHead(HttpParser::Kind::kResponse));
  const int expected_status = segment_size ? 206 : 200;
  if (head.status != expected_status || (segment_size && head.content_length != segment_size)) {
    status_ = MakeError(
        ErrorCode::kIo, "GET {}: status {} with {} bytes; expected {} with the whole target",
        request.target, head.status, connection_->body_size().count(), expected_status);
    co_return status_;
  }
  std::string body;
  body.reserve(segment_size.value_or(0_B).count());
  co_return co_await connection_->ReadBody(body, segment_size.value_or(kMaxPlaylistSize));
}

}  // namespace wavelength
