#include "controller/driver/relayed/relayed_call_server.h"

#include <spdlog/spdlog.h>

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/quoted_text.h"
#include "controller/driver/api/stream_service.h"
#include "controller/driver/relayed/peer_clock.h"
#include "protocol/api_codec.h"
#include "protocol/relayed_call_codec.h"
#include "protocol/viewer_routes.h"

namespace wavelength {
namespace {

// With a relay's window of 16 catalog requests, this keeps a failover's reply from waiting behind
// more than 130 ms of data at 1 Gb/s, and the connection's queue far below its limit.
constexpr size_t kMaxResponseBodySize = size_t{1} << 20;
// A call passes through its thread's queue once, and its reply twice. With the 1.5 s of the core's
// queue, the reply to a play then precedes the 4 s after which a client abandons an attempt.
constexpr Duration kMaxPlayQueueTime = 500ms;

// One connection of a relay. Used only on its loop's thread.
struct Session {
  const HttpRouter& router;
  const std::string& public_url;
  const pb::NodeHello relay;
  const std::shared_ptr<RpcConnection> connection;
  PeerClock clock;
  boost::unordered_flat_set<uint64_t> awaited_ids;  // The calls for which the relay still waits.
};

class RelayedRequest final : public ServerRequest {
 public:
  RelayedRequest(const Session& session, pb::RelayedCall call)
      : session_(session),
        id_(call.id()),
        arrival_time_(session.clock.ToLocalTime(call.request().arrival_time_us() * 1us)),
        round_trip_(call.request().round_trip_us() * 1us) {
    peer_ip = call.request().peer_ip();
    relay = &session.relay;
    static_cast<HttpRequest&>(*this) = DecodeRelayedRequest(std::move(*call.mutable_request()));
  }

  // No route of kViewerRoutes uses these two.
  Task<Result<Bytes>> SaveBody(int /*descriptor*/, Bytes /*max_size*/) override {
    throw std::logic_error("a relayed request cannot be an upload");
  }
  StreamSocket TakeSocket() override { throw std::logic_error("a relayed request has no socket"); }

  bool IsAbandoned() override { return !session_.awaited_ids.contains(id_); }
  Task<bool> CheckAbandonment() override { co_return IsAbandoned(); }
  bool HasStartedResponse() override { return false; }
  bool IsServerBusy() override { return false; }  // HandleCall sheds only plays.
  Duration GetAge() override { return std::max<Duration>(ReadClock() - arrival_time_, 0s); }
  Duration GetRoundTrip() override { return round_trip_; }
  void IssueTicket(uint64_t /*holder*/) override {}
  void SetIdleTimeout(Duration /*timeout*/) override {}

 private:
  const Session& session_;
  const uint64_t id_;
  const Instant arrival_time_;
  const Duration round_trip_;
};

bool IsViewerRoute(const HttpRouter::Route& route) {
  return std::ranges::any_of(kViewerRoutes, [&](const ViewerRoute& viewer_route) {
    return viewer_route.method == route.method && viewer_route.pattern == route.pattern;
  });
}

bool IsPlay(const HttpRequest& request) {
  const std::string_view target = request.target;
  return request.method == "POST" && target.substr(0, target.find('?')) == "/v1/streams";
}

// The log omits the target, which may hold a credential.
Task<HttpResponse> CallHandler(const HttpRouter& router, ServerRequest& request) {
  const HttpRouter::Route* route = router.FindRoute(request);
  if (!route || !IsViewerRoute(*route)) {
    co_return MakeErrorResponse({ErrorCode::kNotFound, "relays do not serve this request"});
  }
  try {
    co_return co_await route->handler(request);
  } catch (const std::exception& exception) {
    spdlog::error("A {} request of {} raised an exception: {}", QuoteText(request.method),
                  request.relay->name(), exception.what());
  }
  co_return MakeErrorResponse(
      {ErrorCode::kIo, "the request raised an exception; see the controller's log"});
}

Task<> HandleCall(std::shared_ptr<Session> session, pb::RelayedCall call, Instant receive_time) {
  session->clock.AddReading(call.send_time_us() * 1us, receive_time);
  const uint64_t id = call.id();
  if (!call.has_request()) {
    session->awaited_ids.erase(id);
    co_return;
  }
  RelayedRequest request(*session, std::move(call));
  // The windows of all relays hold more plays than this thread answers within a client's timeout.
  if (ReadClock() - receive_time > kMaxPlayQueueTime && IsPlay(request)) {
    const pb::RelayedResponse refusal =
        EncodeRelayedResponse(id, EncodeProblem(MakeBusyServerProblem()));
    co_return session->connection->Send(refusal.SerializeAsString());
  }
  session->awaited_ids.insert(id);
  HttpResponse response = co_await CallHandler(session->router, request);
  if (session->awaited_ids.erase(id) == 0) co_return;
  if (response.body.size() > kMaxResponseBodySize) {
    response = MakeEmptyResponse(307);
    response.headers.Add("Location", session->public_url + request.target);
  }
  session->connection->Send(EncodeRelayedResponse(id, std::move(response)).SerializeAsString());
}

// The connection's end of a session, which is used on the connection's thread.
class SessionHandle {
 public:
  SessionHandle(std::shared_ptr<Session> session, Executor executor, RelayDirectory& directory)
      : session_(std::move(session)),
        executor_(std::move(executor)),
        listing_(std::make_shared<RelayDirectory::Entry>(
            RelayDirectory::Entry{session_->relay, session_->connection})) {
    directory.AddRelay(listing_);
  }
  SessionHandle(SessionHandle&&) = delete;

  ~SessionHandle() {
    PostFunction(executor_, [session = session_] { session->awaited_ids.clear(); });
  }

  Status HandleMessage(std::string_view data) const {
    pb::RelayedCall call;
    if (!call.ParseFromArray(data.data(), static_cast<int>(data.size()))) {
      return MakeInvalidArgument("a message of {} bytes is not a RelayedCall", data.size());
    }
    SpawnTask(executor_, HandleCall(session_, std::move(call), ReadClock()));
    return {};
  }

 private:
  const std::shared_ptr<Session> session_;
  const Executor executor_;
  const std::shared_ptr<const RelayDirectory::Entry> listing_;
};

}  // namespace

RelayedCallServer::RelayedCallServer(HttpRouter router, std::string public_url, int thread_count,
                                     RelayDirectory& directory)
    : router_(std::move(router)), public_url_(std::move(public_url)), directory_(directory) {
  for (int index = 0; index < thread_count; ++index) loops_.emplace_back("calls");
}

RelayedCallServer::~RelayedCallServer() {
  for (EventLoop& loop : loops_) loop.Stop();
}

RpcConnection::MessageHandler RelayedCallServer::OpenSession(
    const pb::NodeHello& hello, std::shared_ptr<RpcConnection> connection) {
  connection->Send(pb::RelayedResponse().SerializeAsString());
  auto session =
      std::make_shared<Session>(Session{router_, public_url_, hello, std::move(connection)});
  const EventLoop& loop = loops_[session_count_++ % loops_.size()];
  return std::bind_front(
      &SessionHandle::HandleMessage,
      std::make_shared<SessionHandle>(std::move(session), loop.executor(), directory_));
}

}  // namespace wavelength
