#include "controller/driver/audit/event_reporter.h"

#include "protocol/api_codec.h"
#include "replication/message_body.h"

namespace wavelength {
namespace {

constexpr const char* kEventsPath = "/v1/events";
constexpr size_t kMaxQueuedCount = 200'000;  // A restore publishes every title of the catalog.
constexpr size_t kMaxViewerLength = 256;
constexpr size_t kRecordOverhead = 4;  // Its tag and length in a batch.
constexpr Duration kSendTimeout = 3s;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kProgressTimeout = 2 * kSendTimeout;

bool IsReportedEvent(const pb::LogRecord& record) {
  return record.has_publication() || record.has_token_refusal();
}

Task<HttpResponse> LogEvents(CoreRunner& core, ServerRequest& request) {
  const Result<pb::LogBatch> events = ParseMessageBody<pb::LogBatch>(request.body);
  if (!events || !std::ranges::all_of(events->records(), IsReportedEvent)) {
    co_return MakeErrorResponse(
        MakeInvalidArgument("the body is not a LogBatch of publications and token refusals"));
  }
  const StreamReply reply = co_await core.LogEvents(*events);
  co_return reply.problem ? EncodeProblem(*reply.problem) : MakeEmptyResponse();
}

}  // namespace

EventReporter::EventReporter(const ClusterConfig& config, const ControllerConfig& self,
                             const LeaderDirectory& leaders, HttpClient& client,
                             BearerTokens operator_token, MetricRegistry& metrics)
    : config_(config),
      shard_(self.shard),
      leaders_(leaders),
      client_(client),
      operator_token_(std::move(operator_token)),
      metrics_(metrics),
      spool_(self.data_directory) {
  QueueRefusals(spool_.ReadRefusals());
  UpdateSpool();
  thread_ = std::jthread(std::bind_front(&EventReporter::SendEvents, this));
}

void EventReporter::ReportPublication(const std::string& title_id, uint64_t version) {
  pb::LogRecord event;
  event.mutable_publication()->set_title_id(title_id);
  event.mutable_publication()->set_version(version);
  const std::lock_guard lock(mutex_);
  QueueEvent(std::move(event));
}

Status EventReporter::WaitUntilLogged() {
  std::unique_lock lock(mutex_);
  const uint64_t end_count = logged_count_ + events_.size();
  while (logged_count_ < end_count) {
    const auto has_progressed = [&, count = logged_count_] { return logged_count_ > count; };
    if (changed_.wait_for(lock, kProgressTimeout, has_progressed)) continue;
    return MakeError(ErrorCode::kUnavailable,
                     "the change is stored, but shard {} has not logged its event yet", shard_);
  }
  return {};
}

void EventReporter::ReportTokenRefusal(const char* token, const char* reason,
                                       const std::string& address, const std::string& viewer) {
  metrics_
      .GetCounter("token_refusals_total", "Requests refused for their token", {{"token", token}})
      .Increment();
  pb::TokenRefusalRecord refusal;
  refusal.set_token(token);
  refusal.set_reason(reason);
  refusal.set_address(address);
  if (viewer.size() <= kMaxViewerLength) refusal.set_viewer(viewer);
  refusal.set_count(1);
  const std::lock_guard lock(mutex_);
  if (limiter_.AdmitRefusal(refusal)) {
    QueueRefusals({refusal});
  } else {
    refusal.clear_reason();
    refusal.clear_address();
    refusal.clear_viewer();
  }
  spool_.AppendRefusal(refusal);
}

void EventReporter::AddRoutes(HttpRouter& router, CoreRunner& core) const {
  router.AddRoute("POST", kEventsPath, std::bind_front(LogEvents, std::ref(core)),
                  {.bearer_token = operator_token_});
}

void EventReporter::QueueRefusals(const std::vector<pb::TokenRefusalRecord>& refusals) {
  for (const pb::TokenRefusalRecord& refusal : refusals) {
    pb::LogRecord event;
    *event.mutable_token_refusal() = refusal;
    QueueEvent(std::move(event));
  }
}

void EventReporter::UpdateSpool() {
  std::vector<pb::TokenRefusalRecord> refusals = limiter_.ListSummaries();
  for (const pb::LogRecord& event : events_) {
    if (event.has_token_refusal()) refusals.push_back(event.token_refusal());
  }
  spool_.ReplaceRefusals(refusals);
}

void EventReporter::QueueEvent(pb::LogRecord event) {
  if (events_.size() < kMaxQueuedCount) events_.push_back(std::move(event));
  changed_.notify_all();
}

pb::LogBatch EventReporter::CopyOldestEvents() const {
  pb::LogBatch batch;
  size_t size = 0;
  for (const pb::LogRecord& event : events_) {
    size += event.ByteSizeLong() + kRecordOverhead;
    if (std::cmp_greater(size, config_.http.max_request_size.count())) break;
    *batch.add_records() = event;
  }
  return batch;
}

void EventReporter::SendEvents(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  Instant summary_time = ReadClock() + TokenRefusalLimiter::kInterval;
  while (!stop.stop_requested()) {
    if (ReadClock() >= summary_time) {
      summary_time = ReadClock() + TokenRefusalLimiter::kInterval;
      QueueRefusals(limiter_.TakeSummaries());
      if (!spool_.is_empty()) UpdateSpool();
    }
    if (!changed_.wait_for(lock, stop, summary_time - ReadClock(),
                           [&] { return !events_.empty(); })) {
      continue;
    }
    const pb::LogBatch batch = CopyOldestEvents();
    lock.unlock();
    const int status = SendBatch(batch);
    // A batch that can never be accepted must not delay the later events.
    const bool is_durable = status == 204 || status == 400;
    if (!is_durable) std::this_thread::sleep_for(kRetryDelay);
    lock.lock();
    if (!is_durable) continue;
    events_.erase(events_.begin(), events_.begin() + batch.records_size());
    if (!spool_.is_empty()) UpdateSpool();
    logged_count_ += batch.records_size();
    changed_.notify_all();
  }
}

int EventReporter::SendBatch(const pb::LogBatch& events) {
  const ControllerConfig* leader = leaders_.FindLeader(shard_);
  if (!leader) return 0;
  HttpRequest request{.method = "POST", .target = kEventsPath, .body = events.SerializeAsString()};
  AddBearerToken(request, operator_token_.GetCurrentToken());
  const Result<HttpResponse> response =
      client_.SendBlocking(config_.GetInternalUrl(*leader), request, {.timeout = kSendTimeout});
  return response ? response->status : 0;
}

}  // namespace wavelength
