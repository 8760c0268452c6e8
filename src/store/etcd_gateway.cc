#include "store/etcd_gateway.h"

#include <atomic>
#include <boost/json/parse.hpp>
#include <mutex>

#include "base/check.h"
#include "net/async_event.h"
#include "net/http_client.h"
#include "protocol/etcd.pb.h"
#include "protocol/path_timing.h"
#include "store/etcd_json.h"
#include "store/grpc_client.h"

namespace wavelength {
namespace {

// A member neither answers nor fails a request that it forwarded to a failed leader, so only a
// repetition reaches the new leader. It follows this long after the measured reply time.
constexpr Duration kRepeatDelay = 150ms;
// A large request is repeated later, so that duplicates do not overload a slow disk.
constexpr Rate kMinWriteRate = 40_Mbps;
constexpr int kReadBackoffFactor = 3;
constexpr Duration kLeaderSearchInterval = 5s;
constexpr Duration kStatusTimeout = 500ms;

boost::json::object ParseJsonReply(std::string_view body) {
  boost::json::error_code error;
  return etcd_json::ToMessage(boost::json::parse(body, error));
}

Result<std::string> TakeJsonBody(Result<HttpResponse> response) {
  if (!response) return Error{ErrorCode::kIo, response.error().message};
  if (response->status == 200) return std::move(response->body);
  return MakeError(response->status == 400 ? ErrorCode::kInvalidArgument : ErrorCode::kIo,
                   "status {}: {}", response->status,
                   etcd_json::GetString(ParseJsonReply(response->body), "error"));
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
  explicit Members(EtcdEndpoints endpoints) : urls(std::move(endpoints.urls)), http(endpoints.tls) {
    for (const std::string& url : urls) {
      grpc.emplace_back(url.substr(url.find("//") + 2), endpoints.tls);
    }
  }

  // A request to the leader saves the round trip from a follower.
  static Task<> PreferIfLeader(std::shared_ptr<Members> members, size_t index) {
    const HttpRequest request =
        MakeJsonRequest("POST", "/v3/maintenance/status", boost::json::object());
    const HttpCallOptions options{.timeout = kStatusTimeout + (kHandshakeRoundTripCount + 1) *
                                                                  members->GetReplyTime()};
    const auto status =
        TakeJsonBody(co_await members->http.Send(members->urls[index], request, options));
    if (status && etcd_json::IsLeaderStatus(ParseJsonReply(*status))) {
      members->preferred_index = index;
    }
  }

  Duration GetReplyTime() {
    const std::lock_guard lock(reply_time_mutex);
    return reply_time.timing().round_trip;
  }

  void RecordReplyTime(Duration time) {
    const std::lock_guard lock(reply_time_mutex);
    reply_time.AddSample(time);
  }

  const std::vector<std::string> urls;
  HttpClient http;
  std::deque<GrpcClient> grpc;  // One for each URL.
  // Hints: a race between threads costs at most a forwarded request or a redundant search.
  std::atomic<size_t> preferred_index = 0;
  std::atomic<uint64_t> term = 0;
  std::atomic<Instant> next_search_time;
  std::mutex reply_time_mutex;
  RoundTripEstimator reply_time{PathTiming()};  // Of the attempts that answered gRPC calls.
};

// Shared by a call and its attempts, which run on the caller's executor and may outlive the call.
struct EtcdGateway::PendingCall {
  static Task<> RunAttempt(std::shared_ptr<PendingCall> call, std::shared_ptr<Members> members,
                           size_t index) {
    HttpCallOptions options{.timeout = call->deadline - ReadClock()};
    options.is_cancelled = [&call] { return call->is_answered; };
    const HttpRequest& request = call->request;
    Result<std::string> reply;
    if (call->is_grpc) {
      const Instant start_time = ReadClock();
      reply = co_await members->grpc[index].CallMethod(request.target, request.body, options);
      if (reply && !call->is_answered) members->RecordReplyTime(ReadClock() - start_time);
    } else {
      reply = TakeJsonBody(co_await members->http.Send(members->urls[index], request, options));
    }
    if (call->is_answered) co_return;
    call->is_answered = reply || reply.error().code == ErrorCode::kInvalidArgument;
    call->member_index = index;
    call->result = std::move(reply);
    call->attempt_ended.Notify();
  }

  HttpRequest request;
  bool is_grpc = false;
  bool is_idempotent = true;
  std::optional<size_t> first_index;  // Absent for the preferred member.
  Instant deadline;
  AsyncEvent attempt_ended;
  bool is_answered = false;
  size_t member_index = 0;  // The source of `result`.
  Result<std::string> result = Error{ErrorCode::kTimeout, "no reply"};
};

EtcdGateway::EtcdGateway(EtcdEndpoints endpoints)
    : members_(std::make_shared<Members>(std::move(endpoints))) {
  WL_CHECK(!members_->urls.empty());
}

Task<Result<boost::json::object>> EtcdGateway::CallMethod(std::string_view method,
                                                          const boost::json::object& request,
                                                          Duration timeout) const {
  return CallJsonMethod(method, request, timeout, /*is_idempotent=*/true);
}

Task<Result<boost::json::object>> EtcdGateway::CallMethodOnce(std::string_view method,
                                                              const boost::json::object& request,
                                                              Duration timeout) const {
  return CallJsonMethod(method, request, timeout, /*is_idempotent=*/false);
}

Task<Result<boost::json::object>> EtcdGateway::CallJsonMethod(std::string_view method,
                                                              const boost::json::object& request,
                                                              Duration timeout,
                                                              bool is_idempotent) const {
  const auto call = std::make_shared<PendingCall>();
  call->is_idempotent = is_idempotent;
  call->request = MakeJsonRequest("POST", fmt::format("/v3/{}", method), request);
  WL_CO_ASSIGN_OR_RETURN(const std::string body, co_await SendUntilAnswered(call, timeout));
  boost::json::object reply = ParseJsonReply(body);
  if (!body.starts_with('{'))
    co_return MakeError(ErrorCode::kTimeout, "etcd's reply to {} is not JSON", method);
  const Executor executor = co_await kCurrentExecutor;
  UpdateLeader(executor,
               etcd_json::GetInteger(etcd_json::GetMessage(reply, "header"), "raft_term"));
  co_return reply;
}

template <typename Reply>
Task<Result<Reply>> EtcdGateway::CallKvMethod(std::string_view method, std::string request,
                                              Duration timeout,
                                              std::optional<size_t> only_member) const {
  const auto call = std::make_shared<PendingCall>();
  call->request.target = fmt::format("/etcdserverpb.KV/{}", method);
  call->request.body = std::move(request);
  call->is_grpc = true;
  call->is_idempotent = !only_member;
  call->first_index = only_member;
  WL_CO_ASSIGN_OR_RETURN(const std::string body, co_await SendUntilAnswered(call, timeout));
  Reply reply;
  if (!reply.ParseFromString(body) || !reply.has_header()) {
    co_return MakeError(ErrorCode::kTimeout, "etcd's reply to {} is malformed", method);
  }
  const Executor executor = co_await kCurrentExecutor;
  UpdateLeader(executor, reply.header().raft_term());
  co_return reply;
}

Task<Result<pb::etcd::RangeReply>> EtcdGateway::ReadRange(const pb::etcd::RangeRequest& request,
                                                          Duration timeout) const {
  return CallKvMethod<pb::etcd::RangeReply>("Range", request.SerializeAsString(), timeout);
}

Task<Result<pb::etcd::RangeReply>> EtcdGateway::ReadRangeFromMember(
    size_t index, const pb::etcd::RangeRequest& request, Duration timeout) const {
  return CallKvMethod<pb::etcd::RangeReply>("Range", request.SerializeAsString(), timeout, index);
}

size_t EtcdGateway::GetMemberCount() const { return members_->urls.size(); }

Task<Result<pb::etcd::TransactionReply>> EtcdGateway::ExecuteTransaction(
    const pb::etcd::TransactionRequest& request) const {
  return CallKvMethod<pb::etcd::TransactionReply>("Txn", request.SerializeAsString(),
                                                  kDefaultTimeout);
}

Task<Result<std::string>> EtcdGateway::SendUntilAnswered(std::shared_ptr<PendingCall> call,
                                                         Duration timeout) const {
  const Executor executor = co_await kCurrentExecutor;
  const size_t member_count = members_->urls.size();
  const size_t first_index = call->first_index.value_or(members_->preferred_index);
  call->deadline = ReadClock() + timeout;
  call->member_index = first_index;
  // A caller that allows more time expects a slower reply.
  Duration interval = kRepeatDelay * std::max<int64_t>(timeout / kDefaultTimeout, 1) +
                      members_->GetReplyTime() +
                      Bytes(std::ssize(call->request.body)) / kMinWriteRate;

  if (!call->is_idempotent) co_await PendingCall::RunAttempt(call, members_, first_index);
  for (size_t attempt = 0;
       call->is_idempotent && !call->is_answered && ReadClock() < call->deadline; ++attempt) {
    SpawnTask(executor,
              PendingCall::RunAttempt(call, members_, (first_index + attempt) % member_count));
    const Instant repeat_time = std::min(ReadClock() + interval, call->deadline);
    while (!call->is_answered && ReadClock() < repeat_time) {
      co_await call->attempt_ended.Wait(repeat_time - ReadClock());
      if (attempt + 1 < member_count) break;  // After a failure, try each other member at once.
    }
    // A read can be slow because its reply is large, and each duplicate then slows it further.
    const bool is_read = call->request.target.ends_with("/Range");
    if (is_read && attempt + 1 >= member_count) interval *= kReadBackoffFactor;
  }
  if (!call->result) {
    Error error = call->result.error().WithContext("etcd at " + members_->urls[call->member_index]);
    if (!call->is_answered) error.code = ErrorCode::kTimeout;
    co_return error;
  }
  if (call->member_index != first_index) members_->preferred_index = call->member_index;
  co_return std::move(call->result);
}

void EtcdGateway::UpdateLeader(const Executor& executor, uint64_t raft_term) const {
  const Instant now = ReadClock();
  const bool is_current = raft_term == members_->term && now < members_->next_search_time.load();
  if (is_current || members_->urls.size() == 1) return;
  members_->term = raft_term;
  members_->next_search_time = now + kLeaderSearchInterval;
  for (size_t index = 0; index < members_->urls.size(); ++index) {
    SpawnTask(executor, Members::PreferIfLeader(members_, index));
  }
}

}  // namespace wavelength
