#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "base/result.h"
#include "net/stream_socket.h"
#include "net/task.h"

namespace wavelength {

struct RpcLimits {
  Bytes max_message_size = 64_MiB;
  Bytes max_queue_size = 128_MiB;  // Of messages that the peer has not yet accepted.
  // The connection fails if nothing arrives for this long. Idle peers send six keepalive frames in
  // that time, so the two ends need similar values.
  Duration silence_timeout = 5s;
};

// An ordered, two-way stream of length-prefixed messages. Share it through a shared_ptr between
// the task that awaits Run and the threads that send.
class RpcConnection {
 public:
  // The view is valid during the call. An error closes the connection.
  using MessageHandler = std::function<Status(std::string_view message)>;

  explicit RpcConnection(const RpcLimits& limits = {});

  // Transfers messages until the connection fails or is closed, and returns the cause. Call once.
  Task<Error> Run(StreamSocket socket, const MessageHandler& handler);

  // Both are thread-safe, never block, and may be called before, during and after Run. A message
  // that exceeds a limit closes the connection, so the peer never sees a gap.
  void Send(std::string_view message);

  // How long the kernel has received no data, also if this process was not running. 0 unless Run is
  // in progress. Thread-safe.
  Duration MeasureSilence() const;

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace wavelength
