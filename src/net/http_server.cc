#include "net/http_server.h"

#include <fmt/chrono.h>
#include <google/protobuf/stubs/common.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <boost/beast/core/string.hpp>
#include <boost/url/grammar/hexdig_chars.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/rfc/pchars.hpp>

#include "base/quoted_text.h"
#include "net/connection_table.h"
#include "net/http_connection.h"
#include "net/session_tickets.h"
#include "net/tcp_socket.h"
#include "net/trusted_proxies.h"

namespace wavelength {
namespace {

// How long a closing connection discards input, so that a reset cannot destroy the response.
constexpr Duration kLingerTimeout = 1s;
// Every response starts with this.
constexpr std::string_view kResponsePrefix = "HTTP/1.1 ";
// A response with a smaller body takes no more memory than a request can.
constexpr Bytes kMinLargeBodySize = 64_KiB;
// A browser opens up to 6 connections to a server, so it is exempt from max_unsent_size.
constexpr uint64_t kMaxExemptConnectionCount = 8;

// Adds `size` to a server's total of unsent bytes for its lifetime.
class UnsentSizeScope {
 public:
  UnsentSizeScope(std::atomic<int64_t>& total, int64_t size) : total_(total), size_(size) {
    total_ += size_;
  }
  UnsentSizeScope(UnsentSizeScope&&) = delete;
  ~UnsentSizeScope() { total_ -= size_; }

 private:
  std::atomic<int64_t>& total_;
  const int64_t size_;
};

const std::string& GetHttpDate() {
  thread_local std::time_t cached_time = 0;
  thread_local std::string cached_date;
  if (const std::time_t now = std::time(nullptr); now != cached_time) {
    cached_time = now;
    cached_date = fmt::format("{:%a, %d %b %Y %T} GMT", fmt::gmtime(now));
  }
  return cached_date;
}

// Returns the header and, unless the request was HEAD, the in-memory body.
std::string SerializeResponse(HttpResponse& response, bool is_head) {
  if (response.status != 204 && response.status != 304) {
    const int64_t size = response.file ? response.file->size.count() : std::ssize(response.body);
    if (size > 0 || !is_head) response.headers.Add("Content-Length", std::to_string(size));
  }
  std::string text = FormatResponseHeader(response.status, response.headers);
  if (!is_head) text += response.body;
  return text;
}

bool IsValidHost(std::string_view host) {
  const auto authority = boost::urls::parse_authority(host);
  return authority && !authority->has_userinfo();
}

// RFC 9112, sections 3.2, 6.1 and 6.3.
Status ValidateFields(const HttpHead& head) {
  const int64_t host_count = head.headers.Count("Host");
  if (host_count > 1 || (host_count == 0 && !head.is_http_1_0)) {
    return MakeInvalidArgument("the request has {} Host fields, and needs one", host_count);
  }
  if (const std::string_view host = head.headers.Get("Host"); !host.empty() && !IsValidHost(host)) {
    return MakeInvalidArgument("Host must be HOST[:PORT], not {}", QuoteText(host));
  }
  if (head.headers.Count("Transfer-Encoding") == 0) return {};
  if (head.is_http_1_0) {
    return MakeInvalidArgument("an HTTP/1.0 request cannot have a Transfer-Encoding");
  }
  if (!head.is_chunked) return MakeInvalidArgument("Transfer-Encoding must end with chunked");
  return {};
}

bool HasUnknownTransferCoding(const HttpHead& head) {
  return head.is_chunked &&
         (head.headers.Count("Transfer-Encoding") > 1 ||
          !boost::beast::iequals(head.headers.Get("Transfer-Encoding"), "chunked"));
}

// Percent-encodes what browsers and curl send unescaped although RFC 3986 forbids it: `|`, `[` and
// the like, UTF-8, and a `%` that starts no escape. The brackets of an IPv6 host stay.
void EscapeRawCharacters(std::string& target) {
  constexpr boost::urls::grammar::lut_chars kValidCharacters = boost::urls::pchars + "/?#";
  const size_t start =
      target.starts_with('/') ? 0 : target.find_first_of("/?", target.find("//") + 2);
  if (start == std::string::npos) return;
  std::string escaped;
  size_t copied_size = 0;
  for (size_t index = start; index < target.size(); ++index) {
    if (kValidCharacters(target[index])) continue;
    const auto is_hex_digit = boost::urls::grammar::hexdig_chars;
    if (target[index] == '%' && is_hex_digit(target[index + 1]) && is_hex_digit(target[index + 2]))
      continue;
    escaped.append(target, copied_size, index - copied_size);
    escaped += fmt::format("%{:02X}", static_cast<unsigned char>(target[index]));
    copied_size = index + 1;
  }
  if (copied_size > 0) target.replace(0, copied_size, escaped);
}

// Converts the target to origin form, and checks that it decodes to UTF-8.
Status NormalizeTarget(std::string& target) {
  EscapeRawCharacters(target);
  if (!target.starts_with('/')) {
    if (const Result<UrlParts> parts = SplitUrl(target)) target = parts->target;
  }
  const auto url = boost::urls::parse_origin_form(target);
  if (!url ||
      !google::protobuf::internal::IsStructurallyValidUTF8(url->encoded_target().decode())) {
    return MakeInvalidArgument("the request target is not a percent-encoded UTF-8 path and query");
  }
  return {};
}

// Serves the requests of one connection in turn; its ServerRequest is the current one. The
// connection is evictable except while a handler runs.
class HttpSession final : ServerRequest {
 public:
  HttpSession(const HttpServerOptions& options, const HttpRouter& router,
              std::atomic<int64_t>& unsent_size, HttpConnection& connection, std::string peer,
              ConnectionSlot& slot)
      : options_(options),
        router_(router),
        unsent_size_(unsent_size),
        connection_(connection),
        slot_(slot),
        connection_ip_(std::move(peer)) {
    RestartPeerWait();
  }

  Task<> ServeRequests() {
    do {
      if (connection_.buffered_size() == 0) {
        connection_.StartTimeout(idle_timeout_);
        const Result<size_t> size = co_await connection_.ReadInput();
        if (size ? *size == 0 : size.error().code == ErrorCode::kTimeout)
          connection_.socket().stream().ShutdownWrite();
        if (connection_.buffered_size() == 0) co_return;
      }
      HttpResponse response;
      try {
        response = co_await HandleRequest();
      } catch (const std::exception& exception) {
        response = DescribeException(exception);
      }
      if (is_socket_taken_) co_return;
      RestartPeerWait();
      Status status;
      if (returned_output_) {
        status = co_await SendReturnedOutput();
      } else {
        status = co_await SendResponse(response);
      }
      if (!status) co_return;
      static_cast<HttpRequest&>(*this) = HttpRequest();
    } while (keeps_alive_);
    co_await CloseGracefully();
  }

 private:
  void RestartPeerWait() { evictable_.emplace(slot_, connection_.socket().stream().descriptor()); }

  Task<Result<Bytes>> SaveBody(int descriptor, Bytes max_size) override {
    connection_.StartTimeout(options_.transfer_timeout);
    co_await SendContinue(max_size);
    WL_CO_RETURN_IF_ERROR(co_await connection_.SaveBody(descriptor, max_size));
    co_return connection_.body_size();
  }

  StreamSocket TakeSocket() override {
    is_socket_taken_ = true;
    return connection_.socket().Release();
  }

  void ReturnSocket(StreamSocket socket, const std::optional<std::string>& unsent_output) override {
    is_socket_taken_ = false;
    connection_.socket().Attach(std::move(socket));
    returned_output_ = unsent_output;
  }

  Task<> SendFiller(Bytes size) override {
    if (is_http_1_0) co_return;
    const std::string text = fmt::format("HTTP/1.1 102 Processing\r\nWavelength-Filler: {}\r\n\r\n",
                                         std::string(size.count(), '0'));
    co_await connection_.Write(text, std::nullopt);
  }

  // A FIN may be a half-close (RFC 9112, section 9.6). A client that is gone answers data with a
  // reset, so each call sends one more byte of the response's start.
  bool IsAbandoned() override {
    StreamSocket& stream = connection_.socket().stream();
    if (!stream.HasPeerClosed()) return false;
    if (sent_prefix_size_ < kResponsePrefix.size()) {
      const IoResult result = stream.Write(kResponsePrefix.substr(sent_prefix_size_, 1));
      if (result.status == IoStatus::kOk) sent_prefix_size_ += result.size;
    }
    return stream.IsReset();
  }

  Task<bool> CheckAbandonment() override {
    if (!connection_.socket().stream().HasPeerClosed()) co_return false;
    if (!IsAbandoned()) co_await SleepFor(2 * GetRoundTrip());
    co_return connection_.socket().stream().IsReset();
  }

  bool HasStartedResponse() override { return sent_prefix_size_ > 0; }
  bool IsServerBusy() override { return slot_.IsServerBusy(); }
  Duration GetAge() override { return connection_.socket().stream().GetReceiveIdleTime(); }
  Duration GetRoundTrip() override { return connection_.socket().stream().GetMinRoundTrip(); }

  void SetIdleTimeout(Duration timeout) override {
    idle_timeout_ = timeout;
    // A peer that has vanished, or whose reset was lost, must not keep its connection for
    // `timeout`.
    if (!std::exchange(has_keepalive_probes_, true))
      EnableIdleKeepalive(connection_.socket().stream().descriptor());
  }

  void IssueTicket(TicketHolder holder) override {
    if (ssl_st* session = connection_.socket().stream().tls_session())
      IssueSessionTicket(session, holder);
  }

  Task<HttpResponse> HandleRequest() {
    keeps_alive_ = false;
    idle_timeout_ = options_.idle_timeout;
    connection_.StartTimeout(options_.transfer_timeout);
    Result<HttpHead> head = co_await connection_.ReadHead(HttpParser::Kind::kRequest);
    if (!head) co_return DescribeHeaderError(head.error());
    method = std::move(head->method);
    if (const Status status = ValidateFields(*head); !status) {
      co_return MakeErrorResponse(status.error());
    }
    if (HasUnknownTransferCoding(*head)) {
      co_return MakeProblemResponse(501, "not_implemented",
                                    "the only supported Transfer-Encoding is chunked");
    }
    target = std::move(head->target);
    headers = std::move(head->headers);
    is_http_1_0 = head->is_http_1_0;
    keeps_alive_ = head->keeps_alive;
    if (const Status status = NormalizeTarget(target); !status) {
      co_return MakeErrorResponse(status.error());
    }
    Result<std::string> client_ip =
        ResolveClientIp(connection_ip_, headers, options_.trusted_proxies);
    if (!client_ip) co_return MakeErrorResponse(client_ip.error());
    peer_ip = std::move(*client_ip);

    const HttpRouter::Route* route = router_.FindRoute(*this);
    if (!route) co_return HandleUnroutedRequest();
    if (!router_.AuthorizeRequest(*route, *this)) {
      co_return MakeErrorResponse(
          MakeError(ErrorCode::kPermissionDenied, "the bearer token is missing or wrong"));
    }
    co_return co_await CallHandler(*route);
  }

  // A failed precondition prevents a write. It replaces only the success of a read, because
  // redirects and errors take precedence (RFC 9110, section 13.2.1).
  Task<HttpResponse> CallHandler(const HttpRouter::Route& route) {
    std::optional<HttpResponse> precondition_failure = EvaluatePreconditions(*this);
    if (precondition_failure && !IsReadRequest(*this)) co_return std::move(*precondition_failure);
    if (!route.options.is_upload && !connection_.is_message_complete()) {
      co_await SendContinue(options_.max_body_size);
      const Status status = co_await connection_.ReadBody(body, options_.max_body_size);
      if (!status) co_return DescribeBodyError(status.error());
    }
    evictable_.reset();
    HttpResponse response = co_await route.handler(*this);
    if (precondition_failure && response.status / 100 == 2)
      co_return std::move(*precondition_failure);
    co_return response;
  }

  // The log omits the target, which may hold a credential.
  HttpResponse DescribeException(const std::exception& exception) {
    spdlog::error("A {} request raised an exception: {}", QuoteText(method), exception.what());
    keeps_alive_ = false;
    return MakeErrorResponse(
        {ErrorCode::kIo, "the request raised an exception; see the node's log"});
  }

  HttpResponse DescribeHeaderError(const Error& error) const {
    if (!connection_.is_header_too_large()) return DescribeReadError(error);
    return MakeProblemResponse(431, "request_too_large",
                               fmt::format("the header exceeds {} bytes or {} fields",
                                           kMaxHttpHeaderSize, kMaxHttpFieldCount));
  }

  HttpResponse DescribeBodyError(const Error& error) const {
    if (connection_.body_size() <= options_.max_body_size) return DescribeReadError(error);
    return MakeProblemResponse(413, "request_too_large", error.message);
  }

  HttpResponse DescribeReadError(const Error& error) const {
    if (error.code != ErrorCode::kTimeout) {
      return MakeErrorResponse({ErrorCode::kInvalidArgument, error.message});
    }
    return MakeProblemResponse(408, "request_timeout",
                               fmt::format("the request was not complete within {} s",
                                           ToSeconds(options_.transfer_timeout)));
  }

  HttpResponse HandleUnroutedRequest() const {
    const std::string methods = router_.ListAllowedMethods(target);
    if (methods.empty()) {
      return MakeErrorResponse(MakeError(ErrorCode::kNotFound, "{:.200} does not exist", target));
    }
    HttpResponse response = MakeEmptyResponse();
    if (method != "OPTIONS") {
      response =
          MakeProblemResponse(405, "method_not_allowed",
                              fmt::format("the method {:.20} is not one of {}", method, methods));
    } else if (options_.allows_cross_origin) {
      response.headers.Add("Access-Control-Allow-Methods", methods);
      response.headers.Add("Access-Control-Allow-Headers", "*, Authorization");
      response.headers.Add("Access-Control-Max-Age", "7200");
    }
    response.headers.Add("Allow", methods);
    return response;
  }

  // A failure of the write shows in the read that follows.
  Task<> SendContinue(Bytes max_size) {
    if (boost::beast::iequals(headers.Get("Expect"), "100-continue") && !is_http_1_0 &&
        connection_.body_size() <= max_size) {
      co_await connection_.Write("HTTP/1.1 100 Continue\r\n\r\n", std::nullopt);
    }
  }

  // Only a GET, because its client can repeat it.
  bool ExceedsUnsentLimit(const HttpResponse& response) const {
    return method == "GET" && Bytes(std::ssize(response.body)) >= kMinLargeBodySize &&
           Bytes(unsent_size_.load()) >= options_.max_unsent_size &&
           slot_.CountPeerConnections() > kMaxExemptConnectionCount;
  }

  Task<Status> SendResponse(HttpResponse& response) {
    if (ExceedsUnsentLimit(response)) {
      response = MakeOverloadResponse("the server has reached its limit of unsent response bytes");
    }
    keeps_alive_ = keeps_alive_ && connection_.is_message_complete();
    if (!keeps_alive_ || is_http_1_0) {
      response.headers.Add("Connection", keeps_alive_ ? "keep-alive" : "close");
    }
    // RFC 9110, section 15.1: a cache may otherwise reuse a 200 or a 404 heuristically.
    if (response.headers.Get("Cache-Control").empty()) {
      response.headers.Add("Cache-Control", "no-store");
    }
    if (options_.allows_cross_origin && !headers.Get("Origin").empty()) {
      AddCorsHeaders(response.headers);
    }
    std::string text = SerializeResponse(response, method == "HEAD");
    text.erase(0, std::exchange(sent_prefix_size_, 0));
    std::string().swap(response.body);
    const UnsentSizeScope unsent_scope(unsent_size_, std::ssize(text));
    if (method == "HEAD") response.file.reset();
    connection_.StartTimeout(options_.transfer_timeout);
    const std::function<void()> restart_wait = [this] { RestartPeerWait(); };
    co_return co_await connection_.Write(text, response.file, restart_wait);
  }

  Task<Status> SendReturnedOutput() {
    const std::string output = *std::exchange(returned_output_, std::nullopt);
    keeps_alive_ = keeps_alive_ && !is_http_1_0;
    if (output.empty()) co_return Status();
    connection_.StartTimeout(options_.transfer_timeout);
    co_return co_await connection_.Write(output, std::nullopt);
  }

  Task<> CloseGracefully() {
    connection_.socket().stream().ShutdownWrite();
    const Instant deadline = ReadClock() + kLingerTimeout;
    std::string discarded(kMaxHttpHeaderSize, '\0');
    for (Result<size_t> size = 1; size && *size > 0 && ReadClock() < deadline;) {
      size = co_await connection_.socket().ReadSome(discarded, deadline);
    }
  }

  const HttpServerOptions& options_;
  const HttpRouter& router_;
  std::atomic<int64_t>& unsent_size_;  // Of all connections of the server, in bytes.
  HttpConnection& connection_;
  ConnectionSlot& slot_;
  const std::string connection_ip_;
  std::optional<EvictableScope> evictable_;
  Duration idle_timeout_ = options_.idle_timeout;
  size_t sent_prefix_size_ = 0;
  bool keeps_alive_ = false;
  bool has_keepalive_probes_ = false;
  bool is_socket_taken_ = false;
  std::optional<std::string> returned_output_;  // See ReturnSocket.
};

Task<> ServeConnection(const HttpServerOptions& options, const HttpRouter& router,
                       std::atomic<int64_t>& unsent_size, StreamSocket socket, std::string peer_ip,
                       ConnectionSlot& slot) {
  const Executor executor = co_await kCurrentExecutor;
  HttpConnection connection(executor, std::move(socket));
  HttpSession session(options, router, unsent_size, connection, std::move(peer_ip), slot);
  co_await session.ServeRequests();
}

}  // namespace

Result<std::unique_ptr<TcpServer>> StartHttpServer(const HttpServerOptions& options,
                                                   HttpRouter router) {
  HttpResponse refusal = MakeOverloadResponse("the server has reached its connection limit");
  refusal.headers.Add("Connection", "close");
  return TcpServer::Start(
      options.listen,
      [options, router = std::move(router),
       unsent_size = std::make_shared<std::atomic<int64_t>>(0)](
          StreamSocket socket, std::string peer_ip, ConnectionSlot& slot) {
        return ServeConnection(options, router, *unsent_size, std::move(socket), std::move(peer_ip),
                               slot);
      },
      SerializeResponse(refusal, false));
}

std::string FormatResponseHeader(int status, const HttpHeaders& headers) {
  std::string text = fmt::format("{}{} {}\r\nDate: {}\r\n", kResponsePrefix, status,
                                 GetReasonPhrase(status), GetHttpDate());
  AppendHeaderFields(headers, text);
  return text;
}

void AddCorsHeaders(HttpHeaders& headers) {
  headers.Add("Access-Control-Allow-Origin", "*");
  headers.Add("Access-Control-Expose-Headers", "*");
}

}  // namespace wavelength
