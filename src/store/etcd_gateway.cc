#include "store/etcd_gateway.h"

#include <atomic>
#include <boost/json/parse.hpp>

#include "base/check.h"
#include "net/async_event.h"
#include "net/http_client.h"
#include "store/etcd_json.h"

namespace wavelength {
namespace {

// A member neither answers nor fails a request that it forwarded to a failed leader, so only a
// repetition reaches the new leader.
constexpr Duration kRepeatInterval = 150ms;
// A large request is repeated later, so that duplicates do not overload a slow disk.
constexpr Rate kMinWriteRate = 40_Mbps;
constexpr Duration kLeaderSearchInterval = 5s;
constexpr Duration kStatusTimeout = 500ms;

Result<boost::json::object> ParseReply(const Result<HttpResponse>& response) {
  if (!response) return Error{ErrorCode::kTimeout, response.error().message};
  boost::json::error_code error;
  boost::json::value body = boost::json::parse(response->body, error);
  if (response->status == 200 && body.is_object()) return std::move(body.get_object());
  return MakeError(response->status == 400 ? ErrorCode::kInvalidArgument : ErrorCode::kTimeout,
                   "status {}: {}", response->status,
                   etcd_json::GetString(etcd_json::ToMessage(body), "error"));
}

}  // namespace

std::string FormatEtcdUrl(const ClusterConfig& config, const StoreConfig& store, uint16_t port) {
  return (config.tls ? "https://" : "http://") + store.FormatAddress(port);
}

Result<EtcdEndpoints> LoadEtcdEndpoints(const ClusterConfig& config) {
  EtcdEndpoints endpoints;
  for (const StoreConfig& store : config.stores) {
    endpoints.urls.push_back(FormatEtcdUrl(config, store, store.client_port));
  }
  if (const auto& tls = config.tls) {
    WL_ASSIGN_OR_RETURN(endpoints.tls,
                        TlsContext::Load(tls->ca_file, tls->certificate_file, tls->key_file));
  }
  return endpoints;
}

struct EtcdGateway::Members {
  explicit Members(EtcdEndpoints endpoints)
      : urls(std::move(endpoints.urls)), http(std::move(endpoints.tls)) {}

  // A request to the leader saves the round trip from a follower.
  static Task<> PreferIfLeader(std::shared_ptr<Members> members, size_t index) {
    const HttpRequest request =
        MakeJsonRequest("POST", "/v3/maintenance/status", boost::json::object());
    const HttpCallOptions options{.timeout = kStatusTimeout};
    const auto status =
        ParseReply(co_await members->http.Send(members->urls[index], request, options));
    if (status && etcd_json::IsLeaderStatus(*status)) members->preferred_index = index;
  }

  bool IsLeaderSearchDue(const boost::json::object& reply) {
    const uint64_t reply_term =
        etcd_json::GetInteger(etcd_json::GetMessage(reply, "header"), "raft_term");
    const Instant now = ReadClock();
    if (urls.size() == 1 || (reply_term == term && now < next_search_time.load())) return false;
    term = reply_term;
    next_search_time = now + kLeaderSearchInterval;
    return true;
  }

  const std::vector<std::string> urls;
  HttpClient http;
  // Hints: a race between threads costs at most a forwarded request or a redundant search.
  std::atomic<size_t> preferred_index = 0;
  std::atomic<uint64_t> term = 0;
  std::atomic<Instant> next_search_time;
};

// Shared by a call and its attempts, which run on the caller's executor and may outlive the call.
struct EtcdGateway::PendingCall {
  static Task<> RunAttempt(std::shared_ptr<PendingCall> call, std::shared_ptr<Members> members,
                           size_t index) {
    HttpCallOptions options{.timeout = call->deadline - ReadClock()};
    options.is_cancelled = [&call] { return call->is_answered; };
    auto reply =
        ParseReply(co_await members->http.Send(members->urls[index], call->request, options));
    if (call->is_answered) co_return;
    call->is_answered = reply || reply.error().code == ErrorCode::kInvalidArgument;
    call->member_index = index;
    call->result = std::move(reply);
    call->attempt_ended.Notify();
  }

  HttpRequest request;
  Instant deadline;
  AsyncEvent attempt_ended;
  bool is_answered = false;
  size_t member_index = 0;  // The source of `result`.
  Result<boost::json::object> result = Error{ErrorCode::kTimeout, "no reply"};
};

EtcdGateway::EtcdGateway(EtcdEndpoints endpoints)
    : members_(std::make_shared<Members>(std::move(endpoints))) {
  WL_CHECK(!members_->urls.empty());
}

Task<Result<boost::json::object>> EtcdGateway::CallMethod(std::string_view method,
                                                          const boost::json::object& request,
                                                          Duration timeout) const {
  const Executor executor = co_await kCurrentExecutor;
  const size_t member_count = members_->urls.size();
  const size_t first_index = members_->preferred_index;
  const auto call = std::make_shared<PendingCall>();
  call->request = MakeJsonRequest("POST", fmt::format("/v3/{}", method), request);
  call->deadline = ReadClock() + timeout;
  call->member_index = first_index;
  // A caller that allows more time expects a slower reply.
  const Duration interval = kRepeatInterval * std::max<int64_t>(timeout / kDefaultTimeout, 1) +
                            Bytes(std::ssize(call->request.body)) / kMinWriteRate;

  for (size_t attempt = 0; !call->is_answered && ReadClock() < call->deadline; ++attempt) {
    SpawnTask(executor,
              PendingCall::RunAttempt(call, members_, (first_index + attempt) % member_count));
    const Instant repeat_time = std::min(ReadClock() + interval, call->deadline);
    while (!call->is_answered && ReadClock() < repeat_time) {
      co_await call->attempt_ended.Wait(repeat_time - ReadClock());
      if (attempt + 1 < member_count) break;  // After a failure, try each other member at once.
    }
  }
  if (!call->result) {
    co_return call->result.error().WithContext("etcd at " + members_->urls[call->member_index]);
  }

  if (call->member_index != first_index) members_->preferred_index = call->member_index;
  if (members_->IsLeaderSearchDue(*call->result)) {
    for (size_t index = 0; index < member_count; ++index) {
      SpawnTask(executor, Members::PreferIfLeader(members_, index));
    }
  }
  co_return std::move(call->result);
}

}  // namespace wavelength
