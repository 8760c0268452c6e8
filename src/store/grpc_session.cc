#include "store/grpc_session.h"

#include <nghttp2/nghttp2.h>

#include <algorithm>
#include <array>
#include <boost/endian/buffers.hpp>

#include "base/check.h"
#include "base/number_text.h"

namespace wavelength {
namespace {

struct MessagePrefix {
  uint8_t is_compressed = 0;
  boost::endian::big_uint32_buf_t size;
};

// INVALID_ARGUMENT, FAILED_PRECONDITION and OUT_OF_RANGE.
constexpr std::array kRefusalCodes{3, 9, 11};

std::string_view ViewAsText(const void* data, size_t size) {
  return {static_cast<const char*>(data), size};
}

std::string FormatMessagePrefix(size_t message_size) {
  MessagePrefix prefix;
  prefix.size = message_size;
  return std::string(ViewAsText(&prefix, sizeof prefix));
}

bool IsOneMessage(std::string_view body) {
  return body.size() >= sizeof(MessagePrefix) &&
         body.starts_with(FormatMessagePrefix(body.size() - sizeof(MessagePrefix)));
}

nghttp2_nv MakeField(std::string_view name, std::string_view value) {
  // nghttp2 copies the text, and does not modify it.
  const auto get_data = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  return {get_data(name), get_data(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

Status CheckHttp2Result(ssize_t result) {
  if (result >= 0) return {};
  return MakeError(ErrorCode::kIo, "HTTP/2: {}", nghttp2_strerror(static_cast<int>(result)));
}

}  // namespace

struct GrpcSession::Callbacks {
  static ssize_t ReadRequestBody(nghttp2_session* /*session*/, int32_t /*stream_id*/,
                                 uint8_t* buffer, size_t max_size, uint32_t* flags,
                                 nghttp2_data_source* /*source*/, void* context) {
    auto& self = *static_cast<GrpcSession*>(context);
    const size_t size =
        self.request_body_.copy(reinterpret_cast<char*>(buffer), max_size, self.sent_size_);
    self.sent_size_ += size;
    if (self.sent_size_ == self.request_body_.size()) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(size);
  }

  static int HandleField(nghttp2_session* /*session*/, const nghttp2_frame* /*frame*/,
                         const uint8_t* name_data, size_t name_size, const uint8_t* value_data,
                         size_t value_size, uint8_t /*flags*/, void* context) {
    auto& self = *static_cast<GrpcSession*>(context);
    const std::string_view name = ViewAsText(name_data, name_size);
    const std::string_view value = ViewAsText(value_data, value_size);
    if (name == "grpc-status") self.status_code_ = ParseNumber<int64_t>(value);
    if (name == "grpc-message") self.status_message_ = value;
    return 0;
  }

  static int HandleData(nghttp2_session* /*session*/, uint8_t /*flags*/, int32_t /*stream_id*/,
                        const uint8_t* data, size_t size, void* context) {
    static_cast<GrpcSession*>(context)->reply_body_ += ViewAsText(data, size);
    return 0;
  }

  static int HandleStreamClose(nghttp2_session* /*session*/, int32_t /*stream_id*/,
                               uint32_t /*error_code*/, void* context) {
    static_cast<GrpcSession*>(context)->is_call_finished_ = true;
    return 0;
  }
};

GrpcSession::GrpcSession(std::string authority, bool is_encrypted)
    : authority_(std::move(authority)), is_encrypted_(is_encrypted) {
  nghttp2_session_callbacks* callbacks = nullptr;
  WL_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0);
  nghttp2_session_callbacks_set_on_header_callback(callbacks, Callbacks::HandleField);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, Callbacks::HandleData);
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, Callbacks::HandleStreamClose);
  nghttp2_session* session = nullptr;
  WL_CHECK(nghttp2_session_client_new(&session, callbacks, this) == 0);
  nghttp2_session_callbacks_del(callbacks);
  session_.reset(session, nghttp2_session_del);

  // The whole reply is buffered, so flow control would only add round trips.
  const nghttp2_settings_entry window{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE,
                                      NGHTTP2_MAX_WINDOW_SIZE};
  nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, &window, 1);
  nghttp2_session_set_local_window_size(session, NGHTTP2_FLAG_NONE, 0, NGHTTP2_MAX_WINDOW_SIZE);
}

bool GrpcSession::CanStartCall() const {
  return nghttp2_session_check_request_allowed(session_.get()) != 0;
}

Status GrpcSession::StartCall(std::string_view path, std::string_view request) {
  request_body_.assign(FormatMessagePrefix(request.size())).append(request);
  sent_size_ = 0;
  reply_body_.clear();
  status_code_.reset();
  status_message_.clear();
  is_call_finished_ = false;

  const std::array fields{MakeField(":method", "POST"),
                          MakeField(":scheme", is_encrypted_ ? "https" : "http"),
                          MakeField(":authority", authority_),
                          MakeField(":path", path),
                          MakeField("content-type", "application/grpc"),
                          MakeField("te", "trailers")};
  const nghttp2_data_provider body{.read_callback = Callbacks::ReadRequestBody};
  return CheckHttp2Result(nghttp2_submit_request(session_.get(), nullptr, fields.data(),
                                                 fields.size(), &body, nullptr));
}

std::string GrpcSession::TakeOutput() {
  std::string output;
  const uint8_t* data = nullptr;
  while (const ssize_t size = nghttp2_session_mem_send(session_.get(), &data)) {
    WL_CHECK(size > 0);  // It fails only for lack of memory.
    output += ViewAsText(data, size);
  }
  return output;
}

Status GrpcSession::HandleInput(std::string_view data) {
  return CheckHttp2Result(nghttp2_session_mem_recv(
      session_.get(), reinterpret_cast<const uint8_t*>(data.data()), data.size()));
}

Result<std::string> GrpcSession::TakeReply() {
  if (status_code_.value_or(0) != 0) {
    const bool is_refusal = std::ranges::count(kRefusalCodes, *status_code_) > 0;
    return MakeError(is_refusal ? ErrorCode::kInvalidArgument : ErrorCode::kIo,
                     "gRPC status {}: {}", *status_code_, status_message_);
  }
  if (!status_code_ || !IsOneMessage(reply_body_)) {
    return MakeError(ErrorCode::kIo, "the gRPC call ended without a status or a complete message");
  }
  return std::move(reply_body_.erase(0, sizeof(MessagePrefix)));
}

}  // namespace wavelength
