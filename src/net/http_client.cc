#include "net/http_client.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <map>
#include <mutex>

#include "net/http_connection.h"
#include "net/idle_connections.h"
#include "net/tcp.h"
#include "net/tcp_socket.h"

namespace wavelength {
namespace {

// The timeout restarts with each write. Megabytes in the send buffer would hide the progress of a
// slow path, and use up the timeout of the response.
void LimitUnsentUploadSize(int descriptor) {
  constexpr int kMaxUnsentSize = 128 << 10;
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentSize, sizeof(int));
}

// One attempt to send a request and receive its response.
class HttpExchange {
 public:
  HttpExchange(const Executor& executor, StreamSocket socket, const HttpCallOptions& options,
               Instant deadline)
      : connection_(executor, std::move(socket)), options_(options), deadline_(deadline) {}

  Task<Result<HttpResponse>> Run(const HttpRequest& request, const UrlParts& url) {
    connection_.StartTimeout(options_.timeout);
    const std::string text =
        FormatRequestHeader(request, url.address, GetPathPrefix(url)) + request.body;
    if (request.file) LimitUnsentUploadSize(connection_.socket().stream().descriptor());
    const Status write_status = co_await connection_.Write(text, request.file);
    // A server that refuses an upload responds and closes before it has read the body.
    if (!write_status && !connection_.socket().stream().HasPeerClosed()) {
      co_return write_status.error();
    }
    if (request.file) deadline_ = ReadClock() + options_.timeout;
    WL_CO_RETURN_IF_ERROR(co_await WaitForResponse());
    has_response_begun_ = true;
    const auto kind =
        request.method == "HEAD" ? HttpParser::Kind::kResponseToHead : HttpParser::Kind::kResponse;
    co_return co_await ReadResponse(kind);
  }

  bool has_response_begun() const { return has_response_begun_; }
  bool is_reusable() const { return is_reusable_; }
  StreamSocket ReleaseSocket() { return connection_.socket().Release(); }

 private:
  Task<Status> WaitForResponse() {
    while (true) {
      Duration timeout = deadline_ - ReadClock();
      const bool is_last_wait = !options_.is_cancelled || timeout <= kCancellationPollInterval;
      if (!is_last_wait) timeout = kCancellationPollInterval;
      connection_.StartTimeout(timeout);
      const Result<size_t> size = co_await connection_.ReadInput();
      if (size && *size == 0) co_return MakePeerClosedError();
      if (size) co_return Status();
      if (size.error().code != ErrorCode::kTimeout || is_last_wait || options_.is_cancelled()) {
        co_return size.error();
      }
    }
  }

  Task<Result<HttpResponse>> ReadResponse(HttpParser::Kind kind) {
    connection_.StartTimeout(deadline_ - ReadClock());
    HttpHead head;
    while (head.status < 200) {
      WL_CO_ASSIGN_OR_RETURN(head, co_await connection_.ReadHead(kind));
    }
    HttpResponse response = MakeEmptyResponse(head.status);
    response.headers = std::move(head.headers);
    if (options_.output_descriptor >= 0 && head.status / 100 == 2) {
      connection_.StartTimeout(options_.timeout);
      WL_CO_RETURN_IF_ERROR(
          co_await connection_.SaveBody(options_.output_descriptor, Bytes(INT64_MAX)));
    } else {
      WL_CO_RETURN_IF_ERROR(co_await connection_.ReadBody(response.body, options_.max_body_size));
    }
    is_reusable_ = head.keeps_alive && connection_.buffered_size() == 0;
    co_return response;
  }

  HttpConnection connection_;
  const HttpCallOptions& options_;
  Instant deadline_;
  bool has_response_begun_ = false;
  bool is_reusable_ = false;
};

}  // namespace

class HttpClient::ConnectionPool {
 public:
  ConnectionPool(std::shared_ptr<const TlsContext> tls, IdleConnectionPolicy idle_policy)
      : keeps_alive_(idle_policy == IdleConnectionPolicy::kKeepAlive), tls_(std::move(tls)) {}

  // Returns the most recently used connection that is still open.
  std::optional<StreamSocket> TakeIdle(const UrlParts& url) {
    while (std::optional<StreamSocket> socket = PopNewest(url)) {
      if (!socket->HasPeerClosed()) return socket;
    }
    return std::nullopt;
  }

  void PutIdle(const UrlParts& url, StreamSocket socket) {
    const std::lock_guard lock(mutex_);
    idle_connections_[url.base_url].Add(std::move(socket), ReadClock());
  }

  Task<Result<StreamSocket>> Connect(const UrlParts& url, Instant deadline,
                                     std::optional<Duration> syn_timeout) {
    std::shared_ptr<const TlsContext> tls;
    if (url.is_https) {
      WL_CO_ASSIGN_OR_RETURN(tls, GetTlsContext());
    }
    Result<StreamSocket> socket =
        co_await ConnectTcp(url.address, tls, deadline - ReadClock(), {}, syn_timeout);
    if (socket && keeps_alive_) EnableIdleKeepalive(socket->descriptor());
    co_return socket;
  }

 private:
  static constexpr Duration kExpiryInterval = 100ms;

  std::optional<StreamSocket> PopNewest(const UrlParts& url) {
    const std::lock_guard lock(mutex_);
    // Covers every server, because a former leader may get no further call.
    if (const Instant now = ReadClock(); now >= next_expiry_time_) {
      next_expiry_time_ = now + kExpiryInterval;
      for (auto& [base_url, connections] : idle_connections_) {
        connections.CloseExpired(
            now, keeps_alive_ ? Duration(24h) : IdleConnections<StreamSocket>::kMaxIdleTime);
      }
    }
    return idle_connections_[url.base_url].TakeNewest();
  }

  Result<std::shared_ptr<const TlsContext>> GetTlsContext() {
    const std::lock_guard lock(mutex_);
    if (!tls_) {
      WL_ASSIGN_OR_RETURN(tls_, TlsContext::Load({}));
    }
    return tls_;
  }

  const bool keeps_alive_;
  std::mutex mutex_;
  std::shared_ptr<const TlsContext> tls_;
  std::map<std::string, IdleConnections<StreamSocket>> idle_connections_;
  Instant next_expiry_time_;
};

HttpClient::HttpClient(std::shared_ptr<const TlsContext> tls, IdleConnectionPolicy idle_policy)
    : pool_(std::make_unique<ConnectionPool>(std::move(tls), idle_policy)) {}

HttpClient::~HttpClient() = default;

Task<Result<HttpResponse>> HttpClient::Send(std::string_view base_url, const HttpRequest& request,
                                            const HttpCallOptions& options) {
  WL_CO_ASSIGN_OR_RETURN(const UrlParts url, SplitUrl(base_url));
  const Executor executor = co_await kCurrentExecutor;
  const Instant deadline = ReadClock() + options.timeout;
  for (bool is_retry = false;; is_retry = true) {
    std::optional<StreamSocket> socket;
    if (!is_retry) socket = pool_->TakeIdle(url);
    const bool is_pooled = socket.has_value();
    if (!is_pooled) {
      const Instant connect_deadline = std::min(deadline, ReadClock() + options.connect_timeout);
      Result<StreamSocket> connected =
          co_await pool_->Connect(url, connect_deadline, options.syn_timeout);
      // kUnavailable would be wrong after a first attempt, which may have been executed.
      if (!connected && is_retry) co_return MakePeerClosedError().WithContext(url.base_url);
      WL_CO_ASSIGN_OR_RETURN(socket, std::move(connected));
    }
    HttpExchange exchange(executor, std::move(*socket), options, deadline);
    Result<HttpResponse> response = co_await exchange.Run(request, url);
    if (exchange.is_reusable()) pool_->PutIdle(url, exchange.ReleaseSocket());
    if (response) co_return response;
    // An orderly close would deliver the request after a partition ends.
    SetResetOnClose(exchange.ReleaseSocket().descriptor(), true);
    if (!is_pooled || exchange.has_response_begun() || response.error().code != ErrorCode::kIo) {
      co_return response.error().WithContext(url.base_url);
    }
  }
}

Result<HttpResponse> HttpClient::SendBlocking(std::string_view base_url, const HttpRequest& request,
                                              const HttpCallOptions& options) {
  return RunBlocking(Send(base_url, request, options));
}

std::string FormatRequestHeader(const HttpRequest& request, std::string_view host,
                                std::string_view path_prefix) {
  std::string text = fmt::format("{} {}{} HTTP/1.1\r\nHost: {}\r\n", request.method, path_prefix,
                                 request.target, host);
  const int64_t size = request.file ? request.file->size.count() : std::ssize(request.body);
  if (size > 0 || request.method == "POST" || request.method == "PUT") {
    text += fmt::format("Content-Length: {}\r\n", size);
  }
  AppendHeaderFields(request.headers, text);
  return text;
}

}  // namespace wavelength
