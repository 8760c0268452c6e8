#include "net/rpc_connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <boost/endian/buffers.hpp>
#include <cstring>
#include <mutex>

#include "net/async_event.h"
#include "net/async_socket.h"

namespace wavelength {
namespace {

// A frame is a message's size and then the message. A keepalive frame has only this header.
using FrameHeader = boost::endian::little_uint32_buf_t;
constexpr uint32_t kKeepaliveHeader = UINT32_MAX;
// A standby controller has thousands of idle connections, so keepalive frames are a real cost.
constexpr int kKeepalivesPerSilenceTimeout = 6;
constexpr size_t kMinInputSize = 64 * 1024;

void AppendFrameHeader(uint32_t value, std::string& output) {
  const FrameHeader header(value);
  output.append(reinterpret_cast<const char*>(header.data()), sizeof header);
}

// An exception ends only the connection whose message raised it.
Status HandleMessage(const RpcConnection::MessageHandler& handler, std::string_view message) {
  try {
    return handler(message);
  } catch (const std::exception& exception) {
    return MakeError(ErrorCode::kIo, "a message raised an exception: {}", exception.what());
  }
}

// Passes each complete message of `input` to `handler`, and returns the bytes consumed.
Result<size_t> DispatchFrames(std::string_view input, Bytes max_message_size,
                              const RpcConnection::MessageHandler& handler) {
  size_t offset = 0;
  for (FrameHeader header; input.size() - offset >= sizeof header;) {
    std::memcpy(header.data(), input.data() + offset, sizeof header);
    const size_t size = header.value() == kKeepaliveHeader ? 0 : header.value();
    if (std::cmp_greater(size, max_message_size.count())) {
      return MakeInvalidArgument("a received message has {} bytes; the limit is {}", size,
                                 max_message_size.count());
    }
    const std::string_view message = input.substr(offset + sizeof header, size);
    if (message.size() < size) break;
    if (header.value() != kKeepaliveHeader) WL_RETURN_IF_ERROR(HandleMessage(handler, message));
    offset += sizeof header + size;
  }
  return offset;
}

Task<Error> ReceiveMessages(AsyncSocket& socket, const RpcLimits& limits,
                            const RpcConnection::MessageHandler& handler) {
  std::string input(kMinInputSize, '\0');
  size_t end = 0;
  while (true) {
    if (end == input.size()) input.resize(end * 2);
    const std::span<char> free_space = std::span(input).subspan(end);
    const Instant deadline = ReadClock() + limits.silence_timeout;
    WL_CO_ASSIGN_OR_RETURN(const size_t size, co_await socket.ReadSome(free_space, deadline));
    if (size == 0) co_return MakePeerClosedError();
    end += size;
    WL_CO_ASSIGN_OR_RETURN(const size_t consumed_size,
                           DispatchFrames({input.data(), end}, limits.max_message_size, handler));
    end -= consumed_size;
    std::memmove(input.data(), input.data() + consumed_size, end);
  }
}

}  // namespace

struct RpcConnection::State {
  explicit State(const RpcLimits& limits) : limits(limits) {}

  // Records the first failure, and returns it.
  Error Fail(Error error) {
    const std::lock_guard lock(mutex);
    if (!failure) failure = std::move(error);
    queue = std::string();
    queue_changed.Notify();
    return *failure;
  }

  // Moves the queue to `frames`; returns false once the connection has failed.
  bool TakeFrames(std::string& frames) {
    const std::lock_guard lock(mutex);
    frames.clear();
    frames.swap(queue);
    return !failure;
  }

  static Task<> SendMessages(std::shared_ptr<State> state, std::shared_ptr<AsyncSocket> socket) {
    const Duration keepalive_interval =
        state->limits.silence_timeout / kKeepalivesPerSilenceTimeout;
    for (std::string frames;;) {
      const bool is_notified = co_await state->queue_changed.Wait(keepalive_interval);
      if (!state->TakeFrames(frames)) break;
      if (!is_notified) AppendFrameHeader(kKeepaliveHeader, frames);
      // A peer that stops reading is detected by the queue limit or by its silence.
      const Status status = co_await socket->WriteAll(frames, ReadClock() + 1h);
      if (!status) state->Fail(status.error());
    }
    shutdown(socket->stream().descriptor(), SHUT_RDWR);  // Ends ReceiveMessages.
  }

  const RpcLimits limits;
  AsyncEvent queue_changed;
  std::mutex mutex;
  std::string queue;
  std::optional<Error> failure;
  int descriptor = -1;  // Open until `failure` is set.
};

RpcConnection::RpcConnection(const RpcLimits& limits) : state_(std::make_shared<State>(limits)) {}

Task<Error> RpcConnection::Run(StreamSocket socket, const MessageHandler& handler) {
  const std::shared_ptr<State> state = state_;
  const Executor executor = co_await kCurrentExecutor;
  // With few segments in flight, only timeouts repair losses. This keeps them from doubling.
  const int is_enabled = 1;
  setsockopt(socket.descriptor(), IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, &is_enabled,
             sizeof is_enabled);
  {
    const std::lock_guard lock(state->mutex);
    state->descriptor = socket.descriptor();
  }
  const auto async_socket = std::make_shared<AsyncSocket>(executor, std::move(socket));
  SpawnTask(executor, State::SendMessages(state, async_socket));
  Error error = co_await ReceiveMessages(*async_socket, state->limits, handler);
  co_return state->Fail(std::move(error));
}

Duration RpcConnection::MeasureSilence() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  const std::lock_guard lock(state_->mutex);
  if (!state_->failure) getsockopt(state_->descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::milliseconds(info.tcpi_last_data_recv);
}

void RpcConnection::Send(std::string_view message) {
  std::unique_lock lock(state_->mutex);
  if (state_->failure) return;
  const Bytes size(std::ssize(message));
  const Bytes queue_size(std::ssize(state_->queue));
  if (size > state_->limits.max_message_size || queue_size + size > state_->limits.max_queue_size) {
    lock.unlock();
    state_->Fail(MakeError(ErrorCode::kIo,
                           "a message of {} bytes after {} queued bytes exceeds a limit",
                           size.count(), queue_size.count()));
    return;
  }
  AppendFrameHeader(static_cast<uint32_t>(message.size()), state_->queue);
  state_->queue += message;
  lock.unlock();
  if (queue_size == 0_B) state_->queue_changed.Notify();
}

}  // namespace wavelength
