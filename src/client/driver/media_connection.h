#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "net/http_parser.h"
#include "net/stream_socket.h"

namespace wavelength {

// What one read of a relay's response yielded, in the order of the members.
struct MediaRead {
  enum class State { kOpen, kDrained, kEnded, kRejected, kLost };

  std::optional<Duration> relay_clock;  // Present if the read completed the header.
  Bytes burst_end_offset;               // Of that header, or 0.
  boost::container::small_vector<std::string_view, 4> body;  // Points into the read buffer.
  State state = State::kOpen;
  bool is_orderly_close = false;  // With kLost: the relay has ended the connection without a reset.
};

// One HTTP request for a stream's bytes, on a non-blocking socket. Not thread-safe.
class MediaConnection {
 public:
  explicit MediaConnection(StreamSocket socket);
  // Continues a response from `offset`, of which the caller has already read `early_input`.
  MediaConnection(StreamSocket socket, std::string early_input, Bytes offset, Instant request_time);

  // Returns false if the connection has failed.
  bool SendRequest(const UrlParts& url, Bytes offset);
  // Reads once from the socket, at most `max_size` bytes. `buffer` must exceed kMaxHttpHeaderSize.
  MediaRead Read(std::span<char> buffer, size_t max_size);

  // After a read with State::kEnded. The socket's input is what followed the response.
  StreamSocket ReleaseSocket();
  // Whether the relay ends its response for a PATCH on this connection, and then answers that.
  bool accepts_pipelining() const;

  StreamSocket& socket() { return socket_; }
  // Whether Read can return data although the poller reports none.
  bool may_have_buffered_input() const { return socket_.is_encrypted() || !early_input_.empty(); }
  bool has_response_begun() const { return !early_input_.empty() || parser_->is_header_done(); }
  Instant request_time() const { return request_time_; }

 private:
  IoResult ReadInput(std::span<char> buffer);
  void ParseInput(std::string_view input, MediaRead& read);
  std::optional<Duration> ValidateHeader() const;

  StreamSocket socket_;
  std::unique_ptr<HttpParser> parser_;
  std::string early_input_;  // It precedes the socket's input.
  std::string unparsed_input_;
  Bytes offset_;
  Instant request_time_;
};

}  // namespace wavelength
