#pragma once

#include <optional>
#include <string>

#include "net/async_socket.h"
#include "net/http_parser.h"

namespace wavelength {

// Reads and writes the HTTP messages of one connection, for HttpClient and the HTTP server.
// Operations fail with kTimeout when the current timeout ends; each block of a file restarts it.
class HttpConnection {
 public:
  HttpConnection(const Executor& executor, StreamSocket socket)
      : socket_(executor, std::move(socket)) {}

  void StartTimeout(Duration timeout);

  // Buffers more input, and returns its size: 0 at the end of the stream.
  Task<Result<size_t>> ReadInput();
  size_t buffered_size() const { return end_ - start_; }

  Task<Result<HttpHead>> ReadHead(HttpParser::Kind kind);
  // Each reads the rest of the message. A malformed or oversized body is kInvalidArgument.
  Task<Status> ReadBody(std::string& body, Bytes max_size);
  Task<Status> SaveBody(int descriptor, Bytes max_size);
  bool is_message_complete() const { return parser_->is_done(); }
  bool is_header_too_large() const { return parser_->is_header_too_large(); }
  // The declared size of the body, or else the size received so far.
  Bytes body_size() const { return std::max(declared_size_, received_size_); }

  // Writes `data`, then `file` if it is present. Calls `progress_listener` before each block of it.
  Task<Status> Write(std::string_view data, const std::optional<FileBody>& file,
                     std::function<void()> progress_listener = nullptr);

  AsyncSocket& socket() { return socket_; }

 private:
  Status ParseInput(const HttpParser::BodySink& sink);
  Task<Status> ConsumeBody(const std::function<Status(std::string_view)>& consumer, Bytes max_size);

  AsyncSocket socket_;
  Duration timeout_{};
  Instant deadline_;
  std::string input_;  // The bytes in [start_, end_) are not yet parsed.
  size_t start_ = 0;
  size_t end_ = 0;
  std::unique_ptr<HttpParser> parser_;
  Bytes declared_size_;
  Bytes received_size_;
};

// Appends the field lines and the empty line that ends a header.
void AppendHeaderFields(const HttpHeaders& headers, std::string& text);

}  // namespace wavelength
