#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "net/stream_socket.h"
#include "node/driver/bbr_restarter.h"
#include "node/driver/tcp_options.h"
#include "node/driver/traffic_meter.h"
#include "protocol/http_message.h"
#include "relay/core/relay_effects.h"
#include "relay/driver/cmaf_video_body.h"
#include "relay/driver/pool_memory.h"
#include "relay/driver/socket_loan.h"

namespace wavelength {

// Writes one HTTP response to a viewer, without blocking. Destruction resets the connection unless
// the response has been ended. Used by one thread at a time.
class ViewerConnection {
 public:
  struct Options {
    bool is_head = false;
    bool is_http_1_0 = false;
    Bytes max_unsent_size;
    // Writes nothing beyond the viewer's window, so that TCP sends keepalives while it is closed.
    // For a kernel that cannot limit the interval of window probes.
    bool writes_within_window = false;
    std::string peer_ip;
    // If set, the connection is persistent: a refusal or a complete response returns the socket.
    std::shared_ptr<SocketLoan> loan;
    std::optional<CmafVideoBody::Options> cmaf;  // If set, the segment is sent as CMAF video.
  };

  // The response also has `call_fields`.
  ViewerConnection(StreamSocket socket, const Options& options, TrafficMeter& meter,
                   HttpHeaders call_fields = {});
  ViewerConnection(ViewerConnection&&) = delete;
  ~ViewerConnection();

  bool is_persistent() const { return options_.loan != nullptr; }
  // Whether EndResponse should wait for input; see SocketLoan.
  bool awaits_next_request() const {
    return options_.loan && options_.loan->awaits_next_request && !has_next_request_;
  }
  int descriptor() const { return socket_.descriptor(); }
  const std::string& peer_ip() const { return options_.peer_ip; }

  void RefuseRequest(MediaRefusal refusal, std::string_view relay);
  // The header leaves with the next write, with WritePendingOutput, or at the destruction.
  void BeginResponse(MediaResponse response, std::string_view relay);
  // Returns the size accepted. A failed connection accepts nothing, and its poller reports it.
  // Once the last range is accepted, it calls EndBody.
  Bytes WriteBody(const PoolMemory& memory, BufferRange range, bool is_last = false);
  // Writes the last chunk, by which a viewer knows that its last frame is complete.
  void EndBody();
  // Requires that the viewer has acknowledged the body, so that the socket has buffer space. A
  // persistent connection requires instead that no poller has it, and permits no later call.
  void EndResponse();

  // For a FIN that has just been reported. One that precedes the response may only end the request
  // (RFC 9112, section 9.6); if the viewer is gone, the response draws a reset.
  bool IsHalfClosed();

  // Writes output that an earlier call accepted and the socket did not.
  void WritePendingOutput();
  // No poller reports the end of this wait, so call WritePendingOutput at GetWindowPollTime.
  bool awaits_window() const { return awaits_window_; }
  Instant GetWindowPollTime() const;

  // Reads what the viewer sends after its request, such as a TLS KeyUpdate. Returns the stream's
  // stop once that is complete, and discards anything else.
  std::optional<HttpRequest> ReadInput();
  // Ends the connection in order and without a last chunk, which tells the viewer that the leader
  // has executed its stop.
  void ConfirmStop();
  // Whether ReadInput has found the start of a seek, a pause or a locate; see kPipeliningOption.
  bool has_pipelined_call() const;
  // Returns the socket, whose input starts with that call, and the output that ends the response.
  // It requires that no poller has the socket, and permits no later call.
  std::pair<StreamSocket, std::string> AbandonResponse();

  ViewerBacklog PollBacklog();

 private:
  void ReturnSocket();
  // These return the size accepted.
  Bytes WriteCmafFrames(const PoolMemory& memory, BufferRange range, bool is_last);
  Bytes WriteWithinChunk(const PoolMemory& memory, BufferRange range, bool is_last);
  // `body_end` follows `range` in the same write. If none of it is accepted, EndBody writes it.
  Bytes CopyBody(const PoolMemory& memory, BufferRange range, std::string_view body_end);
  Bytes CopyBodyInParts(const PoolMemory& memory, BufferRange range);
  // Moves up to one TLS record of `range` to pending_output_, and returns its size.
  Bytes CopyToPendingOutput(const PoolMemory& memory, BufferRange range);
  // Returns how much of `size` may be written.
  Bytes LimitToWindow(Bytes size);
  // Returns the size written.
  size_t WriteToSocket(std::span<const iovec> buffers, Bytes size);

  StreamSocket socket_;
  std::optional<TrafficMeter::Flow> flow_;  // Until the socket is returned.
  BbrRestarter bbr_restarter_;
  Options options_;
  HttpHeaders call_fields_;  // Until the response has begun.
  Duration retransmission_timeout_limit_ = kDefaultRetransmissionTimeoutLimit;
  TcpSendState polled_state_;
  Bytes window_space_;  // A lower bound, in bytes before encryption.
  bool awaits_window_ = false;
  Instant write_time_;  // Only with Options::writes_within_window.
  int input_read_count_ = 0;
  std::string input_;                // At most kMaxStopRequestSize bytes.
  bool is_header_deferred_ = false;  // Until the first WritePendingOutput.
  bool is_chunked_ = false;
  bool is_half_closed_ = false;
  bool has_next_request_ = false;
  Instant response_time_;
  std::string_view chunk_terminator_;  // Precedes the next chunk size; empty before the first.
  Bytes remaining_chunk_size_;
  std::string pending_output_;
  std::unique_ptr<CmafVideoBody> cmaf_body_;  // Until its input has ended.
};

}  // namespace wavelength
