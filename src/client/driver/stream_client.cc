#include "client/driver/stream_client.h"

#include <algorithm>

#include "client/driver/relay_list.h"
#include "protocol/header_names.h"
#include "protocol/timing.h"
#include "protocol/tokens.h"

namespace wavelength {
namespace {

// Deadlines are rounded up to this, so that the timers of many clients share a wakeup.
using TimerResolution = std::chrono::duration<int64_t, std::ratio<2, 1000>>;

constexpr Duration kFullBufferPollInterval = 10ms;
// One for each relay that a call tries.
constexpr size_t kMaxIdleConnectionCount = 2;
// A NAT may have forgotten an older idle connection, which would cost a call a hedge delay.
constexpr Duration kMaxIdleConnectionAge = 20s;

// An invalid URL gives an empty address, to which no connection succeeds.
UrlParts SplitUrlOrEmpty(std::string_view url) {
  Result<UrlParts> parts = SplitUrl(url);
  return parts ? *std::move(parts) : UrlParts();
}

Task<> PostHeartbeat(std::shared_ptr<HttpClient> client, UrlParts url) {
  const HttpRequest request{.method = "POST", .target = url.target};
  const HttpCallOptions options{.timeout = kViewerHeartbeatInterval, .max_body_size = 1_MiB};
  std::ignore = co_await client->Send(url.base_url, request, options);
}

}  // namespace

StreamClient::StreamClient(ClientContext& context, const StreamClientOptions& options,
                           StreamObserver& observer)
    : context_(context),
      observer_(observer),
      applies_backpressure_(options.applies_backpressure),
      ticket_tls_(TlsContext::CopyWithTicketCache(context.access.tls)),
      http_client_(std::make_shared<HttpClient>(ticket_tls_, IdleConnectionPolicy::kKeepAlive)),
      region_(options.request.region),
      credentials_{.idempotency_key = GenerateSecret(), .viewer_token = options.viewer_token},
      servers_{.controller_count = context.access.controller_urls.size(),
               .relays = options.relays,
               .is_relay_list_stale = options.is_relay_list_stale},
      core_(options.request, servers_, *this, std::hash<std::string>()(GenerateSecret())),
      timer_(context.loop.executor()) {}

StreamClient::~StreamClient() { SetPolling(false); }

void StreamClient::ExecuteCommand(const Command& command) {
  command(core_, ReadClock());
  ScheduleTimer();
}

std::optional<StreamSocket> StreamClient::DetachSocket() {
  if (!connection_) return std::nullopt;
  SetPolling(false);
  return std::move(connection_->socket());
}

void StreamClient::SendCall(const CallAttempt& attempt, const StreamCall& call) {
  if (attempt.server.is_relay()) return SendRelayCall(attempt, call);
  SpawnTask(context_.loop.executor(),
            RunControllerCall(weak_from_this(), http_client_, GetServerUrl(attempt.server), attempt,
                              EncodeStreamCall(call, credentials_),
                              {.timeout = attempt.timeout,
                               .syn_timeout = core_.timeouts().GetConnectHedgeDelay(),
                               .max_body_size = 1_MiB}));
}

Task<> StreamClient::RunControllerCall(std::weak_ptr<StreamClient> client,
                                       std::shared_ptr<HttpClient> http_client, std::string url,
                                       CallAttempt attempt, HttpRequest request,
                                       HttpCallOptions options) {
  const Result<HttpResponse> response = co_await http_client->Send(url, request, options);
  if (const auto self = client.lock()) {
    self->HandleResponse(attempt, response);
    self->ScheduleTimer();
  }
}

HttpRequest StreamClient::BuildRelayRequest(StreamCall call, bool requests_media) const {
  if (call.kind == StreamCallKind::kLocate && requests_media) {
    call.client_position = core_.GetClientPosition(ReadClock());
  }
  HttpRequest request = EncodeStreamCall(call, credentials_);
  if (requests_media) {
    const char separator = request.target.find('?') == std::string::npos ? '?' : '&';
    request.target += fmt::format("{}{}=1", separator, kWithMediaParameter);
    if (call.kind == StreamCallKind::kPlay) request.headers.Add("Connection", kFillerOption);
  }
  return request;
}

void StreamClient::SendRelayCall(const CallAttempt& attempt, const StreamCall& call) {
  const UrlParts url = SplitUrlOrEmpty(attempt.server.relay_url);
  RelayCall::RequestBuilder build_request =
      std::bind_front(&StreamClient::BuildRelayRequest, this, call, attempt.requests_media);
  if (call.kind == StreamCallKind::kStop && SendMediaStop(attempt, url, build_request())) return;
  const Bytes offset = call.kind == StreamCallKind::kLocate ? call.client_position->offset : 0_B;
  const auto relay_call =
      std::make_shared<RelayCall>(context_, url, std::move(build_request), offset);
  relay_calls_.push_back({attempt, relay_call});
  RelayCall::Handler handler = [client = weak_from_this(), attempt,
                                url](Result<RelayResponse> response) {
    if (const auto self = client.lock()) {
      self->HandleRelayResponse(attempt, url, std::move(response));
      self->ScheduleTimer();
    }
  };
  const bool can_pipeline = call.kind == StreamCallKind::kSeek ||
                            call.kind == StreamCallKind::kPause ||
                            (call.kind == StreamCallKind::kLocate && attempt.requests_media);
  if (can_pipeline && closed_media_ && closed_media_->accepts_pipelining() &&
      SplitUrlOrEmpty(media_location_).address == url.address) {
    return relay_call->Start(*std::exchange(closed_media_, std::nullopt), attempt.timeout,
                             std::move(handler));
  }
  std::shared_ptr<RelayConnector> connector = TakeIdleConnection(url, kMaxIdleConnectionAge);
  if (!connector) {
    const bool is_deferrable = attempt.is_deferrable;
    connector = RelayConnector::Start(
        context_.loop.executor(), url, is_deferrable ? ticket_tls_ : context_.access.tls,
        core_.timeouts().GetConnectHedgeDelay(), attempt.timeout,
        is_deferrable ? HandshakeUrgency::kDeferrable : HandshakeUrgency::kUrgent);
    // A play's handshake also waits in a burst of plays, which delays no media.
    if (call.kind != StreamCallKind::kPlay) WatchHandshake(*connector);
  }
  relay_call->Start(std::move(connector), attempt.timeout, std::move(handler));
}

bool StreamClient::SendMediaStop(const CallAttempt& attempt, const UrlParts& url,
                                 const HttpRequest& request) {
  // The reply to a play has media if the viewer stopped after the request.
  std::optional<MediaConnection>& media = reply_media_ ? reply_media_ : closed_media_;
  if (!media || !media->has_response_begun() ||
      SplitUrlOrEmpty(reply_media_ ? location_ : media_location_).address != url.address) {
    return false;
  }
  media_stop_ = std::make_shared<MediaStop>(context_, *std::exchange(media, std::nullopt));
  return media_stop_->Start(
      FormatRequestHeader(request, url.address, GetPathPrefix(url)) + request.body, attempt.timeout,
      [client = weak_from_this(), attempt](const Status& status) {
        const auto self = client.lock();
        if (!self) return;
        self->media_stop_.reset();
        self->HandleResponse(attempt,
                             status ? Result<HttpResponse>(MakeEmptyResponse()) : status.error());
        self->ScheduleTimer();
      });
}

void StreamClient::HandleRelayResponse(const CallAttempt& attempt, const UrlParts& url,
                                       Result<RelayResponse> response) {
  std::erase_if(relay_calls_, [&](const PendingRelayCall& pending) {
    return pending.attempt.sequence == attempt.sequence && pending.attempt.server == attempt.server;
  });
  if (!response) return HandleResponse(attempt, response.error());
  if (response->idle_socket) {
    AddIdleConnection(RelayConnector::AdoptSocket(context_.loop.executor(), url,
                                                  *std::move(response->idle_socket)));
  }
  const bool has_media = response->media.has_value();
  observer_.HandleRelayAnswer(response->request_time, has_media);
  reply_media_ = std::move(response->media);
  HandleResponse(attempt, std::move(response->message));
  if (reply_media_) {
    SetResetOnClose(reply_media_->socket().descriptor(), true);
    reply_media_.reset();
  } else if (has_media) {
    ReadMedia();
  }
}

void StreamClient::HandleResponse(const CallAttempt& attempt,
                                  const Result<HttpResponse>& response) {
  Result<ApiReply> reply = response ? DecodeStreamReply(*response) : response.error();
  if (!reply) return core_.HandleCallFailure(attempt, reply.error().message, ReadClock());
  if (!reply->public_id.empty()) credentials_.public_id = std::move(reply->public_id);
  // The core may still follow an earlier reply to its call.
  if (core_.AwaitsReply(attempt) && !reply->stream.problem) location_ = std::move(reply->location);
  if (media_location_.empty()) media_location_ = std::move(reply->heartbeat_url);
  core_.HandleReply(attempt, reply->stream, ReadClock());

  const std::vector<std::string>& urls = context_.access.controller_urls;
  const auto leader = std::ranges::find(urls, response->headers.Get(kLeaderHeader));
  if (leader != urls.end()) servers_.preferred_controller_index = leader - urls.begin();
}

void StreamClient::CancelMediaAttempts() {
  std::erase_if(relay_calls_, [this](const PendingRelayCall& pending) {
    if (pending.attempt.requests_media) return true;
    if (!pending.call->is_in_tls_handshake()) return false;
    // The locate that follows a question about a silence continues that handshake.
    if (!pending.attempt.is_deferrable) AddIdleConnection(pending.call->ReleaseConnector());
    return true;
  });
}

AttemptProgress StreamClient::GetAttemptProgress() const {
  AttemptProgress progress;
  for (const auto& [attempt, call] : relay_calls_) {
    if (!attempt.requests_media) continue;
    progress.connected_count += call->is_connected() ? 1 : 0;
    progress.has_reached_relay |= call->has_completed_tls_handshake();
  }
  return progress;
}

void StreamClient::RefreshRelayList(const CallServer& server) {
  SpawnTask(context_.loop.executor(),
            RunRelayListFetch(weak_from_this(), http_client_, GetServerUrl(server), region_));
}

Task<> StreamClient::RunRelayListFetch(std::weak_ptr<StreamClient> client,
                                       std::shared_ptr<HttpClient> http_client, std::string url,
                                       std::string region) {
  const Result<RelayList> relays = co_await FetchRelayList(*http_client, url, region);
  if (const auto self = client.lock(); self && relays) {
    self->servers_.relays = *relays;
    self->servers_.is_relay_list_stale = false;
    self->observer_.HandleRelayList(*relays);
  }
}

const std::string& StreamClient::GetServerUrl(const CallServer& server) const {
  return server.is_relay() ? server.relay_url
                           : context_.access.controller_urls[server.controller_index];
}

std::shared_ptr<RelayConnector> StreamClient::TakeIdleConnection(const UrlParts& url,
                                                                 Duration max_age) {
  // The newest is the most likely to have completed its handshakes.
  const auto entry =
      std::find_if(idle_connections_.rbegin(), idle_connections_.rend(),
                   [&](const auto& connection) { return connection->IsUsableFor(url, max_age); });
  if (entry == idle_connections_.rend()) return nullptr;
  std::shared_ptr<RelayConnector> connection = std::move(*entry);
  idle_connections_.erase(std::prev(entry.base()));
  return connection;
}

void StreamClient::PreconnectToRelay(const std::string& relay_url) {
  const Duration max_age = servers_.has_relays() ? kMaxIdleConnectionAge : kMaxPreconnectionAge;
  AddIdleConnection(AcquireConnection(SplitUrlOrEmpty(relay_url), max_age));
}

void StreamClient::OpenMedia(const StreamReply& /*location*/, Bytes offset) {
  media_location_ = std::move(location_);
  if (reply_media_) {
    connection_ = std::exchange(reply_media_, std::nullopt);
    idle_connections_.clear();
    return;
  }
  const UrlParts url = SplitUrlOrEmpty(media_location_);
  connector_ = AcquireConnection(url, kMaxPreconnectionAge);
  idle_connections_.clear();
  connector_->AwaitConnection(
      [client = weak_from_this(), url, offset](Result<StreamSocket> socket) {
        if (const auto self = client.lock()) self->HandleConnection(std::move(socket), url, offset);
      });
}

std::shared_ptr<RelayConnector> StreamClient::AcquireConnection(const UrlParts& url,
                                                                Duration max_age) {
  if (auto connection = TakeIdleConnection(url, max_age)) return connection;
  auto connector = RelayConnector::Start(context_.loop.executor(), url, context_.access.tls,
                                         core_.timeouts().GetConnectHedgeDelay());
  WatchHandshake(*connector);
  return connector;
}

void StreamClient::WatchHandshake(RelayConnector& connector) {
  connector.SetSlowHandshakeListener([client = weak_from_this()] {
    if (const auto self = client.lock()) self->core_.HandleSlowHandshake(ReadClock());
  });
}

void StreamClient::AddIdleConnection(std::shared_ptr<RelayConnector> connection) {
  if (idle_connections_.size() == kMaxIdleConnectionCount) {
    idle_connections_.erase(idle_connections_.begin());
  }
  idle_connections_.push_back(std::move(connection));
}

void StreamClient::HandleConnection(Result<StreamSocket> socket, const UrlParts& url,
                                    Bytes offset) {
  connector_.reset();
  if (!socket || !connection_.emplace(*std::move(socket)).SendRequest(url, offset) ||
      !SetPolling(true)) {
    core_.HandleMediaFailure(MediaFailure::kConnectionLost, ReadClock());
  }
  ScheduleTimer();
}

void StreamClient::SendRelayHeartbeat() {
  if (Result<UrlParts> url = SplitUrl(media_location_)) {
    SpawnTask(context_.loop.executor(), PostHeartbeat(http_client_, *std::move(url)));
  }
}

void StreamClient::CloseMedia() {
  connector_.reset();
  SetPolling(false);
  closed_media_ = std::exchange(connection_, std::nullopt);
}

Bytes StreamClient::DiscardPartialHeader() {
  const Bytes size = frame_parser_->DiscardPartialHeader();
  observer_.HandleDataDiscarded(size);
  return size;
}

void StreamClient::BeginPlayback(const StreamReply& stream) {
  frame_parser_ =
      MakeFrameParser({stream.is_synthetic, stream.title_version, stream.frame_count,
                       stream.title_duration, stream.first_frame_index, stream.first_frame_time});
  observer_.HandlePlaybackBegin();
}

bool StreamClient::SetPolling(bool is_enabled) {
  if (is_enabled == is_polling_) return true;
  const int descriptor = connection_->socket().descriptor();
  if (is_enabled && !context_.poller.AddSocket(descriptor, *this)) return false;
  if (!is_enabled) context_.poller.RemoveSocket(descriptor, *this);
  is_polling_ = is_enabled;
  return true;
}

void StreamClient::HandleReadable() {
  ReadMedia();
  ScheduleTimer();
}

void StreamClient::ReadMedia() {
  if (connection_) core_.AdvancePlayout(ReadClock());
  while (connection_) {
    const bool is_limited = applies_backpressure_ || core_.is_behind_relay();
    size_t max_size = is_limited ? core_.GetFreeSpace().count() : SIZE_MAX;
    if (!is_limited && core_.awaits_media_response()) {
      max_size = std::max(core_.GetFreeSpace(), 1_B).count();
    }
    SetPolling(max_size > 0);
    if (max_size == 0 || !ReadOnce(max_size)) return;
  }
}

// Returns true if data may remain that the poller cannot detect.
bool StreamClient::ReadOnce(size_t max_size) {
  using enum MediaRead::State;
  const MediaRead read = connection_->Read(context_.read_buffer, max_size);
  const Instant now = ReadClock();
  if (read.relay_clock) {
    core_.HandleMediaResponse(*read.relay_clock, connection_->request_time(), now,
                              read.burst_end_offset);
  }
  if (connection_ && (!read.body.empty() || read.state == kEnded)) DeliverBody(read, now);
  if (!connection_) return false;
  if (read.state == kEnded) core_.HandleMediaEnd(now);
  if (read.state == kRejected) core_.HandleMediaFailure(MediaFailure::kRejected, now);
  if (read.state == kLost) core_.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  return read.state == kOpen && connection_->may_have_buffered_input();
}

void StreamClient::DeliverBody(const MediaRead& read, Instant now) {
  std::vector<ParsedFrame>& frames = context_.frames;
  frames.clear();
  Bytes size;
  for (const std::string_view data : read.body) {
    size += Bytes(std::ssize(data));
    observer_.HandleData(data);
    std::span<const std::byte> input = std::as_bytes(std::span(data));
    while (const auto frame = frame_parser_->ParseNext(input)) frames.push_back(*frame);
  }
  if (read.state == MediaRead::State::kEnded) {
    if (const auto frame = frame_parser_->Finish()) frames.push_back(*frame);
  }
  core_.HandleMediaData(size, frames, frame_parser_->GetCurrentRendition(), now,
                        frame_parser_->GetPendingDecodeTime());
}

void StreamClient::ScheduleTimer() {
  closed_media_.reset();
  if (core_.is_finished()) {
    if (!std::exchange(has_reported_finish_, true)) observer_.HandleFinished();
    return;
  }
  Instant deadline = core_.GetNextDeadline();
  if (connection_ && !is_polling_) {
    deadline = std::min(deadline, ReadClock() + kFullBufferPollInterval);
  }
  // Each delivery postpones the deadline. An early expiry is cheaper than moving the timer.
  if (deadline >= timer_expiry_) return;
  timer_expiry_ = deadline;
  timer_.expires_at(std::chrono::ceil<TimerResolution>(deadline));
  timer_.async_wait([client = weak_from_this()](const boost::system::error_code& error) {
    if (const auto self = client.lock(); self && !error) self->HandleTimer();
  });
}

void StreamClient::HandleTimer() {
  timer_expiry_ = Instant::max();
  // If this process was delayed, data may be waiting, and then the relay was not silent.
  if (!is_polling_ || core_.GetNextDeadline() <= ReadClock()) {
    ReadMedia();
    core_.HandleTimer(ReadClock());
  }
  ScheduleTimer();
}

}  // namespace wavelength
