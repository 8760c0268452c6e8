#include "relay/driver/relay_server.h"

#include "base/quoted_text.h"
#include "capacity/link_rates.h"
#include "node/driver/tcp_options.h"
#include "protocol/header_names.h"
#include "relay/driver/media_http.h"

namespace wavelength {
namespace {

struct CounterMetric {
  int64_t RelayCounters::* field;
  const char* name;
  const char* help;
};

constexpr CounterMetric kCounterMetrics[] = {
    {&RelayCounters::sent_byte_count, "relay_sent_bytes_total", "Media bytes sent to viewers"},
    {&RelayCounters::fetched_byte_count, "relay_fetched_bytes_total", "Media bytes from origins"},
    {&RelayCounters::write_count, "relay_writes_total", "Writes to viewers"},
    {&RelayCounters::late_write_count, "relay_late_writes_total",
     "Writes that began after their estimated deadline"},
    {&RelayCounters::read_count, "relay_reads_total", "Range reads requested"},
    {&RelayCounters::pool_exhaustion_count, "relay_pool_exhaustions_total",
     "Reads postponed because no block was free"},
    {&RelayCounters::origin_failure_count, "relay_origin_failures_total",
     "Times that a worker found an origin down"},
    {&RelayCounters::origin_switch_count, "relay_origin_switches_total",
     "Times that a stream changed to its other origin"},
};

// The leader can hold a stock player's locate for a minute, which must not displace a failover.
CallClass ClassifyCall(const ViewerRoute& route, const HttpRequest& request) {
  const bool is_locate = route.call_class == CallClass::kStream && route.method == "GET";
  return is_locate && !FindQueryParameter(request.target, "playing") ? CallClass::kLongPoll
                                                                     : route.call_class;
}

// With its header, it fills the initial congestion window of ten segments, and so saves the media
// one round trip of slow start; see journal/slow-start-filler.md.
constexpr Bytes kFillerSize = 13_KiB;
// On a shorter path, that round trip is less than the filler takes at 20 Mb/s.
constexpr Duration kMinFillerRoundTrip = 5ms;
// Of the egress. No reservation or measurement counts filler, so it must fit the link's slack of 3%
// during a burst of plays too.
constexpr double kMaxFillerFraction = 0.01;
constexpr Duration kMaxFillerBurst = 200ms;  // At that rate, and so 2 ms of the link.

// Handshakes pause while a worker is later than this. At twice this lateness its viewers' writes
// are overdue, and their failovers would add handshakes; see journal/reconnection-storms.md.
constexpr Duration kMaxWorkerLateness = 150ms;

bool ShouldSendFiller(ServerRequest& request) {
  return request.headers.Get("Connection") == kFillerOption && !request.IsServerBusy() &&
         request.GetRoundTrip() >= kMinFillerRoundTrip;
}

}  // namespace

Result<std::unique_ptr<RelayServer>> RelayServer::Start(const ClusterConfig& cluster,
                                                        std::string_view name) {
  WL_ASSIGN_OR_RETURN(const RelayConfig* config, FindConfigEntry(cluster.relays, "relay", name));
  CheckOffloadSegmentCount();
  std::unique_ptr<RelayServer> server(new RelayServer(*config, cluster.byte_scale));
  WL_ASSIGN_OR_RETURN(server->territories_, LoadReloadableTerritoryMap(cluster));
  WL_ASSIGN_OR_RETURN(server->memory_, PoolMemory::Map(server->resources_.allocator().pool_size(),
                                                       config->preallocated_buffer_size));
  WL_RETURN_IF_ERROR(server->CreateNode(cluster, *config));
  WL_RETURN_IF_ERROR(server->StartWorkers(*config));
  WL_RETURN_IF_ERROR(server->StartNode(config->data_directory));
  return server;
}

RelayServer::RelayServer(const RelayConfig& config, double byte_scale)
    : filler_size_(kFillerSize.ScaleBy(byte_scale)),
      filler_pacer_(config.egress.ScaleBy(kMaxFillerFraction)),
      resources_(config.buffer_size, ConvertWireRateToGoodput(config.ingress),
                 ConvertWireRateToGoodput(config.egress), byte_scale) {
  filler_pacer_.SetMaxBurst(kMaxFillerBurst);
}

RelayServer::~RelayServer() {
  if (node_) node_->Stop();
}

Status RelayServer::CreateNode(const ClusterConfig& cluster, const RelayConfig& config) {
  WL_ASSIGN_OR_RETURN(const RegionConfig* region,
                      FindConfigEntry(cluster.regions, "region", config.region));
  key_path_ = FormatRelayKeyPath(region->shard, config.name);
  DataNodeOptions options{.shard = region->shard,
                          .ingress = config.ingress,
                          .egress_pacer = &resources_.egress_pacer(),
                          .ingress_pacer = &resources_.ingress_pacer(),
                          .delivery_meter = &resources_.delivery_meter()};
  options.batch_clock = &resources_.batch_clock();
  options.get_used_buffer_size = [this] { return resources_.allocator().GetAllocatedSize(); };
  options.count_redirected_players = [this] { return segment_routes_.CountPlayers(); };
  options.handle_isolation = [this] { resources_.RecordIsolation(ReadClock()); };
  options.handle_leader = [this](const ControllerConfig& leader, const pb::NodeCommand& command) {
    gateway_->HandleLeaderCommand(leader, command.is_receiver_unreachable());
  };
  options.is_preferred_peer = [this](std::string_view ip) { return gateway_->IsViewerAddress(ip); };
  options.should_pause_handshakes = [this] {
    const Instant late_time = ReadClock() - kMaxWorkerLateness;
    return std::ranges::any_of(
        workers_, [late_time](const auto& worker) { return worker->GetDueTime() < late_time; });
  };
  options.hello.set_role(pb::ROLE_RELAY);
  options.hello.set_region(config.region);
  options.hello.set_buffer_bytes(config.buffer_size.count());
  WL_ASSIGN_OR_RETURN(node_, DataNode::Create(cluster, config, options));
  return {};
}

Status RelayServer::StartWorkers(const RelayConfig& config) {
  const auto worker_count = static_cast<size_t>(config.worker_count);
  for (size_t index = 0; index < worker_count; ++index) {
    const RelayCoreOptions options{index, worker_count,
                                   std::hash<std::string>{}(config.name) + index};
    workers_.push_back(
        std::make_unique<RelayWorker>(options, *node_, resources_, memory_,
                                      std::bind_front(&RelayServer::HandleMediaStop, this)));
  }
  return {};
}

Status RelayServer::StartNode(const std::filesystem::path& data_directory) {
  if (!data_directory.empty()) {
    retired_keys_ = std::make_shared<RetiredKeyFile>(node_->credentials().cluster_secret, key_path_,
                                                     data_directory);
    RegisterCredentialSource(retired_keys_);
    for (const auto& [key, expiry] : retired_keys_->ReadExpiriesByKey())
      heartbeat_verifier_.AddRetiredKey(Signer(key), ReadClock() + (expiry - ReadUnixTime()));
  }
  heartbeat_verifier_.SetSigner(GetSigner(), ReadClock());
  gateway_ = std::make_unique<CallGateway>(node_->link().hello(), node_->credentials(),
                                           node_->controllers());
  segment_redirector_ =
      std::make_unique<SegmentRedirector>(*gateway_, territories_, segment_routes_);
  HttpRouter router;
  for (const char* method : {"GET", "POST"}) {
    router.AddRoute(method, std::string(kRelayMediaPath) + "{token}",
                    std::bind_front(&RelayServer::HandleMediaRequest, this));
  }
  for (const ViewerRoute& route : kViewerRoutes) {
    HttpHandler handler = std::bind_front(&RelayServer::HandleViewerCall, this, std::cref(route));
    if (route.pattern == kSegmentRoute || route.pattern == kCmafFileRoute) {
      handler = std::bind_front(&SegmentRedirector::HandleRequest, segment_redirector_.get());
    } else if (route.pattern.ends_with("/media.m3u8")) {
      handler =
          std::bind_front(&SegmentRedirector::HandlePlaylistRequest, segment_redirector_.get());
    }
    router.AddRoute(std::string(route.method), std::string(route.pattern), std::move(handler));
  }
  router.AddRoute(
      "GET", std::string(kPositionRoute),
      std::bind_front(&SegmentRedirector::HandlePositionRequest, segment_redirector_.get()));
  return node_->Start(std::move(router), std::bind_front(&RelayServer::UpdateMetrics, this),
                      std::bind_front(&RelayServer::HandleCommand, this));
}

// Every worker sees every command, so an acknowledgement also proves that all of them are running.
void RelayServer::HandleCommand(const CommandHandle& command) {
  for (const auto& worker : workers_) worker->PostCommand(command);
  for (const pb::StreamGeneration& release : command->releases()) {
    audio_store_->EraseSession({release.stream_id(), release.generation()});
  }
}

Signer RelayServer::GetSigner() const {
  return node_->credentials().cluster_secret.GetSigner(key_path_);
}

std::optional<HttpResponse> RelayServer::CheckTerritory(const ServerRequest& request,
                                                        const MediaToken& token) const {
  if (token.territory.empty() ||
      territories_->GetValue()->Contains(token.territory, request.peer_ip))
    return std::nullopt;
  return MakeProblemResponse(
      403, "outside_territory",
      fmt::format("the media token is not valid at the address {}", request.peer_ip));
}

Task<HttpResponse> RelayServer::HandleMediaRequest(ServerRequest& request) {
  const Signer signer = GetSigner();
  const bool is_heartbeat = request.method == "POST";
  const Instant now = ReadClock();
  heartbeat_verifier_.SetSigner(signer, now);
  const std::string_view text = request.path_parameters.front();
  const std::optional<MediaToken> token = is_heartbeat
                                              ? heartbeat_verifier_.VerifyToken(text, node_->name())
                                              : VerifyMediaToken(signer, text, node_->name());
  if (!token) {
    co_return MakeProblemResponse(403, "invalid_token",
                                  "the media token is not valid on this relay");
  }
  const auto expiry = token->expiry + (is_heartbeat ? kHeartbeatTokenExtension : 0us);
  if (node_->link().GetLedgerTime(GetShardOfStream(token->stream_id), now) > expiry) {
    co_return MakeProblemResponse(403, "expired_token", "the media token has expired");
  }
  if (is_heartbeat) {
    workers_[GetWorkerOfStream(token->stream_id, workers_.size())]->PostHeartbeat(token->stream_id);
    co_return MakeEmptyResponse();
  }
  if (std::optional<HttpResponse> refusal = CheckTerritory(request, *token)) co_return *refusal;
  if (std::optional<HttpResponse> failure = EvaluatePreconditions(request)) co_return *failure;
  if (FindQueryParameter(request.target, kSegmentParameter)) {
    co_return co_await ServeSegment(request, *token, now);
  }
  MediaRequest media_request = ParseMediaRequest(request, *token, now);
  media_request.age = request.GetAge();
  ServeMedia(request, media_request);
  co_return HttpResponse();
}

Task<HttpResponse> RelayServer::ServeSegment(ServerRequest& request, const MediaToken& token,
                                             Instant now) {
  const std::string text = *FindQueryParameter(request.target, kSegmentParameter);
  const std::optional<SegmentName> name = SegmentName::Parse(text);
  if (!name)
    co_return MakeErrorResponse(MakeInvalidArgument("{} is not a segment", QuoteText(text)));
  if (request.method != "GET") co_return MakeSegmentMethodResponse();
  const AudioSegmentStore::SessionKey session_key{token.stream_id, token.generation};
  if (name->is_audio()) {
    std::optional<std::string> body =
        co_await audio_store_->WaitForSegment(session_key, *name->cmaf_prefix, name->index);
    if (body) co_return MakeTextResponse(kCmafAudioContentType, std::move(*body));
    co_return co_await segment_redirector_->ForwardReturnedRequest(request, *name, GetSigner());
  }
  std::optional<CmafVideoBody::Options> cmaf;
  if (name->cmaf_prefix) {
    cmaf = {audio_store_, session_key, name->cmaf_prefix->time_offset};
    segment_redirector_->RepairRoute(request, *name, node_->link().hello().url());
  }
  const auto loan = std::make_shared<SocketLoan>();
  loan->awaits_next_request = true;
  ServeMedia(request,
             {.stream_id = token.stream_id,
              .generation = token.generation,
              .arrival_time = now,
              .segment_index = name->index},
             {}, loan, std::move(cmaf));
  co_return co_await FinishSegmentRequest(request, *name, loan, GetSigner());
}

Task<HttpResponse> RelayServer::HandleViewerCall(const ViewerRoute& route, ServerRequest& request) {
  const Instant start_time = ReadClock();
  const bool requests_media = route.accepts_with_media && request.method != "HEAD" &&
                              FindQueryParameter(request.target, kWithMediaParameter) == "1";
  if (requests_media && ShouldSendFiller(request) && filler_pacer_.IsReady(start_time)) {
    filler_pacer_.ConsumeBytes(filler_size_, start_time);
    co_await request.SendFiller(filler_size_);
  }
  HttpResponse reply = co_await gateway_->ForwardCall(ClassifyCall(route, request), request);
  if (!requests_media || request.HasStartedResponse() || EvaluatePreconditions(request)) {
    co_return reply;
  }
  std::optional<LocatedMedia> media = FindLocatedMedia(reply, node_->name());
  const auto token =
      media ? VerifyMediaToken(GetSigner(), media->token, node_->name()) : std::nullopt;
  if (!token) co_return reply;
  const Instant now = ReadClock();
  media->call_fields.Add(kCallTimeHeader, std::to_string((now - start_time) / 1us));
  // Only a locate has a Range. The other calls locate offset 0.
  const HttpRequest whole_stream;
  ServeMedia(request, ParseMediaRequest(reply.status == 302 ? request : whole_stream, *token, now),
             std::move(media->call_fields));
  co_return HttpResponse();
}

// Any reply but 204 resets the connection, and the viewer then repeats its stop on a new one.
void RelayServer::HandleMediaStop(const HttpRequest& request,
                                  const std::shared_ptr<ViewerConnection>& connection) {
  gateway_->PostStreamCall(request, connection->peer_ip(), [connection](const HttpResponse& reply) {
    if (reply.status == 204) connection->ConfirmStop();
  });
}

void RelayServer::ServeMedia(ServerRequest& request, const MediaRequest& media_request,
                             HttpHeaders call_fields, std::shared_ptr<SocketLoan> loan,
                             std::optional<CmafVideoBody::Options> cmaf) {
  const ViewerConnection::Options options{media_request.is_head,
                                          request.is_http_1_0,
                                          resources_.max_transfer_size() / 2,
                                          !CanLimitRetransmissionTimeout(),
                                          request.peer_ip,
                                          std::move(loan),
                                          std::move(cmaf)};
  auto connection = std::make_shared<ViewerConnection>(request.TakeSocket(), options,
                                                       node_->GetMeter(LinkDirection::kEgress),
                                                       std::move(call_fields));
  workers_[GetWorkerOfStream(media_request.stream_id, workers_.size())]->PostRequest(
      std::move(connection), media_request);
}

void RelayServer::UpdateMetrics(MetricRegistry& metrics) {
  RelayWorkerStatus total;
  for (const auto& worker : workers_) {
    const RelayWorkerStatus status = worker->GetStatus();
    total.stream_count += status.stream_count;
    total.viewer_count += status.viewer_count;
    for (const CounterMetric& metric : kCounterMetrics) {
      total.counters.*metric.field += status.counters.*metric.field;
    }
  }
  for (const CounterMetric& metric : kCounterMetrics) {
    SetCounter(metrics, metric.name, metric.help, total.counters.*metric.field);
  }
  SetCounter(metrics, "relay_forwarded_calls_total", "Viewers' calls sent to a controller",
             gateway_->forwarded_call_count());
  SetCounter(metrics, "relay_shed_calls_total",
             "Viewers' calls that this relay refused for overload", gateway_->shed_call_count());
  SetCounter(metrics, "relay_forwarded_audio_segments_total",
             "CMAF audio segments that this relay requested from a controller",
             segment_redirector_->forwarded_audio_count());
  metrics.GetGauge("relay_streams", "Streams with an active plan").Set(total.stream_count);
  metrics.GetGauge("relay_viewers", "Connected viewers").Set(total.viewer_count);
  metrics.GetGauge("relay_buffer_used_bytes", "Allocated blocks of the pool")
      .Set(resources_.allocator().GetAllocatedSize().count());
}

}  // namespace wavelength
