#include "testbed/load/segment_viewer.h"

#include <sys/socket.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "net/http_client.h"
#include "net/tcp.h"
#include "protocol/api_codec.h"
#include "protocol/header_names.h"
#include "protocol/json_reader.h"
#include "protocol/segments.h"
#include "scenario/viewer_commands.h"

namespace wavelength {
namespace {

using enum ViewerEventKind;

// As in dash.js.
constexpr Duration kResponseTimeout = 20s;
// As in hls.js.
constexpr Duration kPositionPollInterval = 500ms;
// As in browsers.
constexpr int kMaxRedirectCount = 20;
constexpr Bytes kMaxBodySize = 256_MiB;

std::vector<std::string> SplitLines(const std::string& text) {
  std::vector<std::string> lines;
  boost::split(lines, text, boost::is_any_of("\n"));
  return lines;
}

std::vector<Duration> ParseSegmentTimes(const std::string& media_playlist) {
  constexpr std::string_view kTag = "#EXTINF:";
  std::vector<Duration> times{0s};
  for (const std::string& line : SplitLines(media_playlist)) {
    if (!line.starts_with(kTag)) continue;
    const std::string seconds = line.substr(kTag.size(), line.find(',') - kTag.size());
    times.push_back(times.back() + FromSeconds(ParseNumber<double>(seconds).value_or(0)));
  }
  return times;
}

std::vector<std::string> ParseVariantUrls(const std::string& master_playlist) {
  std::vector<std::string> urls;
  for (const std::string& line : SplitLines(master_playlist)) {
    if (line.starts_with("http")) urls.push_back(line.substr(0, line.rfind('/') + 1));
  }
  return urls;
}

std::string GetRefusalReason(const Result<HttpResponse>& response) {
  return response ? JsonReader(response->body).GetString("reason").value_or("no_reply")
                  : "no_reply";
}

}  // namespace

void SegmentViewer::Start() {
  SpawnTask(population_.context.loop.executor(), Run(shared_from_this()));
}

void SegmentViewer::ApplyRequest(const ViewerRequest& request) {
  if (request.action == ViewerAction::kStop || request.action == ViewerAction::kVanish) {
    has_left_ = true;
    if (playout_) playout_->Finish(kEnded, "stop", ReadTime());
    AbortRequest();
  } else if (playout_ && request.action == ViewerAction::kSeek) {
    playout_->Advance(ReadTime());
    const Duration position = ComputeSeekPosition(request, title_.duration, playout_->position());
    if (playout_->Seek(position, ReadTime())) AbortRequest();
  } else if (playout_) {
    playout_->SetPaused(request.action == ViewerAction::kPause, ReadTime());
  }
  command_event_.Notify();
  position_event_.Notify();
}

void SegmentViewer::AbortRequest() {
  is_request_aborted_ = true;
  if (busy_connection_) shutdown(busy_connection_->socket().stream().descriptor(), SHUT_RDWR);
}

void SegmentViewer::AdvancePlayout() {
  if (!playout_) return;
  playout_->Advance(ReadTime());
  population_.played_size += playout_->TakePlayedSize();
}

Task<> SegmentViewer::LoadPositionTrack(std::shared_ptr<SegmentViewer> /*self*/) {
  HttpClient client(population_.context.access.tls);
  for (AdvancePlayout(); !playout_->is_finished(); AdvancePlayout()) {
    if (const Duration delay = playout_->GetPositionRequestDelay(); delay > 0s) {
      co_await position_event_.Wait(std::min(delay, kPositionPollInterval));
      continue;
    }
    const std::string& variant_url = variant_urls_[0];
    const Result<UrlParts> url = SplitUrl(
        fmt::format("{}/position/{}.vtt", variant_url.substr(0, variant_url.rfind("/hls/")),
                    playout_->TakePositionIndex()));
    if (!url) co_return;
    const HttpRequest request{.target = url->target};
    const HttpCallOptions options;
    const Result<HttpResponse> response = co_await client.Send(url->base_url, request, options);
    if (!response) co_await SleepFor(kSegmentRetryDelay);
  }
}

Task<> SegmentViewer::Run(std::shared_ptr<SegmentViewer> self) {
  const bool is_admitted = co_await OpenStream();
  if (is_admitted && playout_->GetPositionRequestDelay() != Duration::max()) {
    SpawnTask(population_.context.loop.executor(), LoadPositionTrack(self));
  }
  while (is_admitted) {
    const Duration next_time = playout_->Advance(ReadTime());
    population_.played_size += playout_->TakePlayedSize();
    if (playout_->is_finished()) break;
    if (!playout_->NeedsSegment()) {
      co_await command_event_.Wait(std::min<Duration>(next_time - ReadTime(), 1h));
      continue;
    }
    is_request_aborted_ = false;
    const Status status = co_await LoadSegment();
    if (status || is_request_aborted_) continue;
    playout_->RecordDisconnection(ReadTime());
    const Instant retry_time = ReadClock() + kSegmentRetryDelay;
    while (!is_request_aborted_ && ReadClock() < retry_time) {
      co_await command_event_.Wait(retry_time - ReadClock());
    }
  }
}

Task<bool> SegmentViewer::OpenStream() {
  const StreamCall call = MakePlayCall(play_, title_.duration);
  const RelayList relays = population_.relays_by_region.at(play_.region_index);
  const std::vector<std::string>& servers =
      relays && !relays->own.empty() ? relays->own : population_.context.access.controller_urls;
  Result<HttpResponse> response = MakeError(ErrorCode::kUnavailable, "no server has answered");
  for (size_t attempt = 0; attempt < servers.size() && !response && !has_left_; ++attempt) {
    response = co_await Fetch(fmt::format(
        "{}/v1/titles/{}/"
        "master.m3u8?region={}&viewer={}&position_s={:.6f}&buffer_bytes={}&max_wait_s=0",
        servers[(play_.viewer + attempt) % servers.size()], call.title, call.region, call.viewer,
        ToSeconds(call.position), call.buffer_size.count()));
  }
  if (response && response->status == 200) variant_urls_ = ParseVariantUrls(response->body);
  ViewerEvent decision{ReadTime(), play_.viewer, 0, kRefused, ReadTime() - play_.time};
  if (variant_urls_.empty()) {
    decision.detail = GetRefusalReason(response);
    if (!has_left_) population_.history.AppendEvent(decision);
    co_return false;
  }
  constexpr std::string_view kStreamPath = "/v1/streams/";
  const std::string& url = variant_urls_[0];
  const size_t id_offset = url.rfind(kStreamPath) + kStreamPath.size();
  decision.stream_id =
      ParseStreamId(url.substr(id_offset, url.find('/', id_offset) - id_offset)).value_or(0);
  decision.kind = kAdmitted;
  population_.history.AppendEvent(decision);
  title_version_ = ParseHexWord(response->headers.Get(kTitleVersionHeader)).value_or(0);

  for (size_t attempt = 0; attempt < variant_urls_.size() && !has_left_; ++attempt) {
    response = co_await Fetch(variant_urls_[0] + "media.m3u8");
    if (response && response->status == 200) break;
    std::ranges::rotate(variant_urls_, variant_urls_.begin() + 1);
  }
  std::vector<Duration> times = ParseSegmentTimes(response ? response->body : "");
  if (has_left_ || times.size() < 2) {
    population_.history.AppendEvent({ReadTime(),
                                     play_.viewer,
                                     decision.stream_id,
                                     has_left_ ? kEnded : kLost,
                                     {},
                                     0,
                                     has_left_ ? "stop" : GetRefusalReason(response)});
    co_return false;
  }
  const auto record_event = [this](const ViewerEvent& event) {
    population_.history.AppendEvent(event);
  };
  playout_.emplace(SegmentPlayout::Options{play_.viewer, decision.stream_id, std::move(times),
                                           ChoosePlayerModel(play_.viewer), record_event},
                   call.position, play_.time);
  co_return true;
}

Task<Status> SegmentViewer::LoadSegment() {
  std::string url =
      fmt::format("{}{}{}", variant_urls_[0], playout_->next_segment_index(), kSegmentExtension);
  if (const std::optional<ClientMediaData> data = playout_->GetClientData()) {
    url += "?CMCD=" + EncodeUrlComponent(fmt::format("bl={},d={}{}", *data->buffer_length / 1ms,
                                                     *data->object_duration / 1ms,
                                                     data->is_waiting ? ",su" : ""));
  }
  Result<HttpResponse> response = co_await Fetch(url);
  if (!response && !is_request_aborted_)
    std::ranges::rotate(variant_urls_, variant_urls_.begin() + 1);
  for (int count = 0; count < kMaxRedirectCount && response && response->status == 302; ++count) {
    url = response->headers.Get("Location");
    response = co_await Fetch(url);
  }
  if (!response) co_return response.error();
  if (response->status != 200) {
    const std::string reason = GetRefusalReason(response);
    if (reason == GetReasonName(ProblemReason::kSuspended)) playout_->RecordSuspension(ReadTime());
    if (response->status == 404 || response->status == 410)
      playout_->Finish(kLost, reason, ReadTime());
    co_return MakeError(ErrorCode::kUnavailable, "the segment has the status {}", response->status);
  }
  const auto parser = MakeFrameParser({.is_synthetic = true,
                                       .title_version = title_version_,
                                       .frame_count = title_.frame_count,
                                       .title_duration = title_.duration});
  std::vector<ParsedFrame> frames;
  std::span<const std::byte> input = std::as_bytes(std::span(response->body));
  while (const auto frame = parser->ParseNext(input)) frames.push_back(*frame);
  if (const auto frame = parser->Finish()) frames.push_back(*frame);
  playout_->CompleteSegment(frames, ReadTime());
  co_return Status();
}

Task<Result<HttpResponse>> SegmentViewer::Fetch(std::string url) {
  WL_CO_ASSIGN_OR_RETURN(const UrlParts parts, SplitUrl(url));
  std::unique_ptr<HttpConnection>& connection = connections_[parts.address];
  Result<HttpHead> head = MakeError(ErrorCode::kUnavailable, "the request is aborted");
  if (connection && !is_request_aborted_) head = co_await SendRequest(*connection, parts);
  // A browser repeats a request at once if a connection that was idle has failed.
  if (!head && !is_request_aborted_) {
    connection.reset();
    std::shared_ptr<const TlsContext> tls =
        parts.is_https ? population_.context.access.tls : nullptr;
    WL_CO_ASSIGN_OR_RETURN(StreamSocket socket,
                           co_await ConnectTcp(parts.address, std::move(tls), kResponseTimeout));
    connection =
        std::make_unique<HttpConnection>(population_.context.loop.executor(), std::move(socket));
    if (!is_request_aborted_) head = co_await SendRequest(*connection, parts);
  }
  HttpResponse response;
  Status status = head ? Status() : head.error();
  if (head && !is_request_aborted_) {
    response = {head->status, std::move(head->headers)};
    if (playout_ && response.status == 200) {
      playout_->BeginSegment(std::string(response.headers.Get(kRelayHeader)), ReadTime());
    }
    busy_connection_ = connection.get();
    status = co_await connection->ReadBody(response.body, kMaxBodySize);
    busy_connection_ = nullptr;
  }
  if (status && is_request_aborted_)
    status = MakeError(ErrorCode::kUnavailable, "the request is aborted");
  if (status) co_return response;
  connection.reset();
  co_return status.error();
}

Task<Result<HttpHead>> SegmentViewer::SendRequest(HttpConnection& connection, const UrlParts& url) {
  HttpRequest request{.target = url.target};
  request.headers.Add("User-Agent", "Mozilla/5.0 (wavelength load)");
  const std::string text = FormatRequestHeader(request, url.address);
  connection.StartTimeout(kResponseTimeout);
  busy_connection_ = &connection;
  const Status status = co_await connection.Write(text, std::nullopt);
  Result<HttpHead> head = HttpHead();
  if (status) head = co_await connection.ReadHead(HttpParser::Kind::kResponse);
  busy_connection_ = nullptr;
  if (!status) co_return status.error();
  co_return head;
}

}  // namespace wavelength
