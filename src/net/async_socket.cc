#include "net/async_socket.h"

#include <boost/asio/bind_cancellation_slot.hpp>
#include <boost/asio/cancellation_signal.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace wavelength {
namespace {

namespace asio = boost::asio;
using Descriptor = asio::posix::stream_descriptor;

// A socket that is always ready yields to other tasks after this many operations.
constexpr int kMaxConsecutiveOperations = 32;

// The timeout of the waits in one direction.
struct WaitTimeout {
  explicit WaitTimeout(const Executor& executor) : timer(executor) {}

  asio::steady_timer timer;
  asio::cancellation_signal cancellation;
  uint64_t completed_wait_count = 0;
};

}  // namespace

struct AsyncSocket::Registration {
  explicit Registration(const Executor& executor)
      : descriptor(executor), read_timeout(executor), write_timeout(executor) {}

  Descriptor descriptor;  // Assigned at the first wait. It does not own the socket.
  WaitTimeout read_timeout;
  WaitTimeout write_timeout;
  int consecutive_operation_count = 0;
};

AsyncSocket::AsyncSocket(const Executor& executor, StreamSocket socket)
    : socket_(std::move(socket)), registration_(std::make_shared<Registration>(executor)) {}

AsyncSocket::~AsyncSocket() { registration_->descriptor.release(); }

Task<Status> AsyncSocket::CompleteHandshake(Instant deadline) {
  while (true) {
    const IoStatus status = socket_.ContinueHandshake();
    if (status == IoStatus::kOk) co_return Status();
    WL_CO_RETURN_IF_ERROR(co_await WaitUntilReady(status, deadline));
  }
}

Task<Result<size_t>> AsyncSocket::ReadSome(std::span<char> buffer, Instant deadline) {
  if (CountOperation()) co_await SleepFor(0s);
  while (true) {
    const IoResult result = socket_.Read(buffer);
    if (result.status == IoStatus::kOk || result.status == IoStatus::kClosed) co_return result.size;
    WL_CO_RETURN_IF_ERROR(co_await WaitUntilReady(result.status, deadline));
  }
}

Task<Status> AsyncSocket::ReadExactly(std::span<char> buffer, Instant deadline) {
  while (!buffer.empty()) {
    WL_CO_ASSIGN_OR_RETURN(const size_t size, co_await ReadSome(buffer, deadline));
    if (size == 0) co_return MakePeerClosedError();
    buffer = buffer.subspan(size);
  }
  co_return Status();
}

Task<Status> AsyncSocket::WriteAll(std::string_view data, Instant deadline) {
  if (CountOperation()) co_await SleepFor(0s);
  while (!data.empty()) {
    const IoResult result = socket_.Write(data);
    data.remove_prefix(result.size);
    if (result.status == IoStatus::kOk) continue;
    WL_CO_RETURN_IF_ERROR(co_await WaitUntilReady(result.status, deadline));
  }
  co_return Status();
}

Task<Status> AsyncSocket::WaitUntilReady(IoStatus status, Instant deadline) {
  if (status == IoStatus::kClosed) co_return MakePeerClosedError();
  if (status == IoStatus::kFailed) {
    if (socket_.is_encrypted()) co_return MakeError(ErrorCode::kIo, "TLS: {}", TakeTlsError());
    co_return MakeSystemError("connection");
  }
  Descriptor& descriptor = registration_->descriptor;
  boost::system::error_code error;
  if (!descriptor.is_open()) error = descriptor.assign(socket_.descriptor(), error);
  if (error) co_return MakeError(ErrorCode::kIo, "epoll: {}", error.message());

  const bool is_read = status == IoStatus::kWantRead;
  WaitTimeout& timeout = is_read ? registration_->read_timeout : registration_->write_timeout;
  timeout.timer.expires_at(deadline);
  timeout.timer.async_wait([owner = registration_, &timeout,
                            wait_index = timeout.completed_wait_count](boost::system::error_code) {
    if (timeout.completed_wait_count == wait_index) {
      timeout.cancellation.emit(asio::cancellation_type::all);
    }
  });
  const auto wait_type = is_read ? Descriptor::wait_read : Descriptor::wait_write;
  auto token = asio::bind_cancellation_slot(timeout.cancellation.slot(),
                                            asio::redirect_error(asio::use_awaitable, error));
  co_await descriptor.async_wait(wait_type, std::move(token));
  ++timeout.completed_wait_count;
  timeout.timer.cancel();
  registration_->consecutive_operation_count = 0;
  if (error) co_return MakeError(ErrorCode::kTimeout, "the peer did not respond in time");
  co_return Status();
}

StreamSocket AsyncSocket::Release() {
  registration_->descriptor.release();
  return std::move(socket_);
}

bool AsyncSocket::CountOperation() {
  return ++registration_->consecutive_operation_count % kMaxConsecutiveOperations == 0;
}

Error MakePeerClosedError() { return MakeError(ErrorCode::kIo, "the peer closed the connection"); }

}  // namespace wavelength
