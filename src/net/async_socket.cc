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

// The timeout of the waits in one direction. Nearly every wait ends early, so the timer stays armed
// between waits, and moves to the current deadline only when it expires.
class WaitTimeout : public std::enable_shared_from_this<WaitTimeout> {
 public:
  explicit WaitTimeout(const Executor& executor) : timer_(executor) {}

  // The result is signalled at `deadline`, unless EndWait is called first.
  asio::cancellation_slot BeginWait(Instant deadline) {
    deadline_ = deadline;
    if (!is_armed_ || deadline < timer_.expiry()) ArmTimer();
    return cancellation_.slot();
  }
  void EndWait() { deadline_.reset(); }

 private:
  void ArmTimer() {
    is_armed_ = true;
    timer_.expires_at(*deadline_);
    timer_.async_wait([owner = weak_from_this()](boost::system::error_code error) {
      if (const auto self = owner.lock(); self && !error) self->HandleExpiry();
    });
  }

  void HandleExpiry() {
    is_armed_ = false;
    if (!deadline_) return;
    if (ReadClock() < *deadline_) return ArmTimer();
    cancellation_.emit(asio::cancellation_type::all);
  }

  asio::steady_timer timer_;
  asio::cancellation_signal cancellation_;
  std::optional<Instant> deadline_;
  bool is_armed_ = false;
};

}  // namespace

struct AsyncSocket::Registration {
  explicit Registration(const Executor& executor) : descriptor(executor) {}

  Descriptor descriptor;  // Assigned at the first wait. It does not own the socket.
  // Each is created at its first wait.
  std::shared_ptr<WaitTimeout> read_timeout;
  std::shared_ptr<WaitTimeout> write_timeout;
  int consecutive_operation_count = 0;
};

AsyncSocket::AsyncSocket(const Executor& executor, StreamSocket socket)
    : socket_(std::move(socket)), registration_(std::make_unique<Registration>(executor)) {}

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
  auto& timeout = is_read ? registration_->read_timeout : registration_->write_timeout;
  if (!timeout) timeout = std::make_shared<WaitTimeout>(descriptor.get_executor());
  const auto wait_type = is_read ? Descriptor::wait_read : Descriptor::wait_write;
  auto token = asio::bind_cancellation_slot(timeout->BeginWait(deadline),
                                            asio::redirect_error(asio::use_awaitable, error));
  co_await descriptor.async_wait(wait_type, std::move(token));
  timeout->EndWait();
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
