#pragma once

#include <string>
#include <string_view>

#include "net/stream_socket.h"
#include "node/driver/bbr_restarter.h"
#include "node/driver/traffic_meter.h"
#include "relay/core/relay_effects.h"
#include "relay/driver/pool_memory.h"

namespace wavelength {

// Writes one HTTP response to a viewer, without blocking. Destruction resets the connection unless
// the response has been ended. Used by one thread at a time.
class ViewerConnection {
 public:
  struct Options {
    bool is_head = false;
    bool is_http_1_0 = false;
    Bytes max_unsent_size;
  };

  ViewerConnection(StreamSocket socket, const Options& options, TrafficMeter& meter);

  int descriptor() const { return socket_.descriptor(); }

  void RefuseRequest(MediaRefusal refusal, std::string_view relay);
  void BeginResponse(const MediaResponse& response, std::string_view relay);
  // Returns the size accepted. A failed connection accepts nothing, and its poller reports it.
  Bytes WriteBody(const PoolMemory& memory, BufferRange range);
  // Writes the last chunk, by which a viewer knows that its last frame is complete.
  void EndBody();
  // Requires that the viewer has acknowledged the body, so that the socket has buffer space.
  void EndResponse();

  // For a FIN that has just been reported. One that precedes the response may only end the request
  // (RFC 9112, section 9.6); if the viewer is gone, the response draws a reset.
  bool IsHalfClosed();

  // Writes output that an earlier call accepted and the socket did not.
  void WritePendingOutput();

  ViewerBacklog PollBacklog();

 private:
  // These return the size accepted.
  Bytes WriteWithinChunk(const PoolMemory& memory, BufferRange range);
  Bytes CopyBody(const PoolMemory& memory, BufferRange range);
  // Moves up to one TLS record of `range` to pending_output_, and returns its size.
  Bytes CopyToPendingOutput(const PoolMemory& memory, BufferRange range);

  StreamSocket socket_;
  TrafficMeter::Flow flow_;
  BbrRestarter bbr_restarter_;
  const Options options_;
  bool is_probing_window_ = false;
  bool is_chunked_ = false;
  bool is_half_closed_ = false;
  Instant response_time_;
  std::string_view chunk_terminator_;  // Precedes the next chunk size; empty before the first.
  Bytes remaining_chunk_size_;
  std::string pending_output_;
};

}  // namespace wavelength
