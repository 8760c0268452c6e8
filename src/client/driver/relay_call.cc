#include "client/driver/relay_call.h"

#include <algorithm>

#include "base/number_text.h"
#include "net/async_socket.h"
#include "protocol/header_names.h"

namespace wavelength {
namespace {

// It holds a usual response header. The media bytes that follow one in the same read are copied.
constexpr size_t kReadSize = 4096;
constexpr size_t kMaxResponseSize = 1 << 20;

}  // namespace

RelayCall::RelayCall(ClientContext& context, UrlParts url, RequestBuilder build_request,
                     Bytes media_offset)
    : context_(context),
      url_(std::move(url)),
      build_request_(std::move(build_request)),
      media_offset_(media_offset),
      timer_(context.loop.executor()) {}

RelayCall::~RelayCall() {
  // An orderly close would deliver the request after a partition ends.
  if (socket_ || ending_media_) SetResetOnClose(ReleaseSocket().descriptor(), true);
}

void RelayCall::Start(std::shared_ptr<RelayConnector> connector, Duration timeout,
                      Handler handler) {
  handler_ = std::move(handler);
  connector_ = std::move(connector);
  is_new_connection_ = !connector_->is_adopted();
  connector_->AwaitConnection([call = weak_from_this()](Result<StreamSocket> socket) {
    if (const auto self = call.lock()) self->SendRequest(std::move(socket));
  });
  StartTimer(timeout);
}

void RelayCall::Start(MediaConnection media, Duration timeout, Handler handler) {
  handler_ = std::move(handler);
  if (!WriteRequest(media.socket())) return StartTimer(0s);
  ending_media_ = std::move(media);
  StartTimer(timeout);
}

std::shared_ptr<RelayConnector> RelayCall::ReleaseConnector() {
  connector_->AwaitConnection(nullptr);
  return std::move(connector_);
}

void RelayCall::StartTimer(Duration timeout) {
  timer_.expires_after(timeout);
  timer_.async_wait([call = weak_from_this()](const boost::system::error_code& error) {
    const auto self = call.lock();
    if (!self || error) return;
    // If this process was delayed, the response may be waiting.
    if (self->socket_ || self->ending_media_) self->HandleReadable();
    self->FailCall({ErrorCode::kTimeout, "the call has timed out"});
  });
}

void RelayCall::SendRequest(Result<StreamSocket> socket) {
  connector_.reset();
  if (!socket) return FailCall(socket.error());
  if (const Status status = WriteRequest(*socket); !status) return FailCall(status.error());
  socket_ = *std::move(socket);
}

Status RelayCall::WriteRequest(StreamSocket& socket) {
  request_time_ = ReadClock();
  const HttpRequest request = build_request_();
  const std::string text =
      FormatRequestHeader(request, url_.address, GetPathPrefix(url_)) + request.body;
  // The send buffer of a connection without a pending request holds the whole request.
  const IoResult result = socket.Write(text);
  if (result.status != IoStatus::kOk || result.size != text.size()) {
    return MakePeerClosedError();
  }
  return context_.poller.AddSocket(socket.descriptor(), *this);
}

bool RelayCall::DiscardMedia() {
  using enum MediaRead::State;
  MediaRead::State state = kOpen;
  while (state == kOpen) state = ending_media_->Read(context_.read_buffer, SIZE_MAX).state;
  if (state == kEnded) {
    socket_ = std::exchange(ending_media_, std::nullopt)->ReleaseSocket();
  } else if (state != kDrained) {
    FailCall(MakePeerClosedError());
  }
  return state == kEnded;
}

void RelayCall::HandleReadable() {
  const auto self = shared_from_this();
  if (ending_media_ && !DiscardMedia()) return;
  const std::span<char> buffer = std::span(context_.read_buffer).first(kReadSize);
  while (true) {
    const IoResult result = socket_->Read(buffer);
    if (IsConnectionLost(result.status)) return FailCall(MakePeerClosedError());
    if (result.status != IoStatus::kOk) return;
    input_.append(buffer.data(), result.size);
    const Result<bool> is_complete = ParseInput();
    if (!is_complete) return FailCall(is_complete.error());
    if (*is_complete) return CompleteResponse();
  }
}

Result<bool> RelayCall::ParseInput() {
  if (interim_size_ + input_.size() > kMaxResponseSize) {
    return MakeInvalidArgument("the response exceeds {} bytes", kMaxResponseSize);
  }
  const HttpParser::BodySink sink = [this](std::string_view data) { body_ += data; };
  while (!parser_->is_done() && !is_media_response()) {
    if (parsed_size_ == input_.size()) return false;
    WL_ASSIGN_OR_RETURN(const size_t size,
                        parser_->Parse(std::string_view(input_).substr(parsed_size_), sink));
    if (size == 0) return false;
    parsed_size_ += size;
    if (parser_->is_header_done() && parser_->head().status < 200) {
      interim_size_ += parsed_size_;
      input_.erase(0, std::exchange(parsed_size_, 0));
      parser_ = HttpParser::Create(HttpParser::Kind::kResponse);
    }
  }
  return true;
}

bool RelayCall::is_media_response() const {
  return parser_->is_header_done() && parser_->head().headers.Count("Content-Location") > 0;
}

void RelayCall::CompleteResponse() {
  HttpHead& head = parser_->head();
  RelayResponse response{.request_time = request_time_};
  if (is_media_response()) {
    const Duration call_time(ParseNumber<int64_t>(head.headers.Get(kCallTimeHeader)).value_or(0));
    const Duration elapsed_time = ReadClock() - request_time_;
    response.media.emplace(ReleaseSocket(), std::move(input_), media_offset_,
                           request_time_ + std::clamp(call_time, Duration(), elapsed_time));
  } else if (StreamSocket socket = ReleaseSocket();
             head.keeps_alive && parsed_size_ == input_.size()) {
    response.idle_socket = std::move(socket);
  }
  response.message = {head.status, std::move(head.headers), std::move(body_)};
  std::exchange(handler_, nullptr)(std::move(response));
}

void RelayCall::FailCall(const Error& error) {
  if (!handler_) return;
  connector_.reset();
  if (socket_ || ending_media_) SetResetOnClose(ReleaseSocket().descriptor(), true);
  std::exchange(handler_, nullptr)(error.WithContext(url_.base_url));
}

StreamSocket RelayCall::ReleaseSocket() {
  if (ending_media_) socket_ = std::exchange(ending_media_, std::nullopt)->ReleaseSocket();
  context_.poller.RemoveSocket(socket_->descriptor(), *this);
  return *std::exchange(socket_, std::nullopt);
}

}  // namespace wavelength
