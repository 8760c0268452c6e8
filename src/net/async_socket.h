#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "base/result.h"
#include "net/stream_socket.h"
#include "net/task.h"

namespace wavelength {

// A StreamSocket registered with an executor, and used only on its thread. One read and one write
// may be pending together. An operation fails with kTimeout at `deadline`, and otherwise with kIo.
class AsyncSocket {
 public:
  AsyncSocket(const Executor& executor, StreamSocket socket);
  AsyncSocket(AsyncSocket&&) = delete;
  ~AsyncSocket();

  Task<Status> CompleteHandshake(Instant deadline);
  // Returns 0 at the end of the stream.
  Task<Result<size_t>> ReadSome(std::span<char> buffer, Instant deadline);
  Task<Status> ReadExactly(std::span<char> buffer, Instant deadline);
  Task<Status> WriteAll(std::string_view data, Instant deadline);

  // Waits until the operation that returned `status` can be repeated; fails if it cannot be.
  Task<Status> WaitUntilReady(IoStatus status, Instant deadline);

  // Deregisters and returns the socket. No operation may be pending, or follow without Attach.
  StreamSocket Release();
  void Attach(StreamSocket socket) { socket_ = std::move(socket); }

  StreamSocket& stream() { return socket_; }

 private:
  struct Registration;

  // Returns true if the caller must first yield to other tasks.
  bool CountOperation();

  StreamSocket socket_;
  std::unique_ptr<Registration> registration_;
};

Error MakePeerClosedError();

}  // namespace wavelength
