#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

struct nghttp2_session;

namespace wavelength {

// The client's state of one HTTP/2 connection that carries one unary gRPC call at a time. It does
// no I/O.
class GrpcSession {
 public:
  GrpcSession(std::string authority, bool is_encrypted);
  GrpcSession(const GrpcSession&) = delete;
  GrpcSession& operator=(const GrpcSession&) = delete;

  // False after a GOAWAY frame, or once the stream IDs are used up.
  bool CanStartCall() const;
  Status StartCall(std::string_view path, std::string_view request);
  // Returns the bytes to write to the connection.
  std::string TakeOutput();
  Status HandleInput(std::string_view data);

  bool is_call_finished() const { return is_call_finished_; }
  // Of a finished call; see GrpcClient::CallMethod.
  Result<std::string> TakeReply();

 private:
  struct Callbacks;

  const std::string authority_;
  const bool is_encrypted_;
  std::shared_ptr<nghttp2_session> session_;
  std::string request_body_;
  size_t sent_size_ = 0;
  std::string reply_body_;
  std::optional<int64_t> status_code_;
  std::string status_message_;
  bool is_call_finished_ = false;
};

}  // namespace wavelength
