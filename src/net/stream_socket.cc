#include "net/stream_socket.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include "net/tls_stream.h"

namespace wavelength {
namespace {

tcp_info ReadTcpInfo(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

msghdr MakeMessageHeader(std::span<const iovec> buffers) {
  return {.msg_iov = const_cast<iovec*>(buffers.data()), .msg_iovlen = buffers.size()};
}

}  // namespace

IoResult ConvertSystemResult(ssize_t size, IoStatus status_if_blocked) {
  if (size >= 0) return {IoStatus::kOk, static_cast<size_t>(size)};
  return {errno == EAGAIN || errno == EINTR ? status_if_blocked : IoStatus::kFailed};
}

void SetResetOnClose(int descriptor, bool is_enabled) {
  const linger option{.l_onoff = is_enabled, .l_linger = 0};
  setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

StreamSocket::StreamSocket() = default;
StreamSocket::StreamSocket(StreamSocket&&) noexcept = default;
StreamSocket& StreamSocket::operator=(StreamSocket&&) noexcept = default;
StreamSocket::~StreamSocket() = default;

StreamSocket::StreamSocket(FileDescriptor descriptor, TlsSession session)
    : descriptor_(std::move(descriptor)) {
  if (session) StartTls(std::move(session));
}

ssl_st* StreamSocket::tls_session() const { return tls_ ? tls_->session() : nullptr; }

void StreamSocket::StartTls(TlsSession session, const TlsRecordOptions& options) {
  tls_ = std::make_unique<TlsStream>(descriptor(), std::move(session), options);
}

IoStatus StreamSocket::ContinueHandshake() {
  return tls_ ? tls_->ContinueHandshake() : IoStatus::kOk;
}

IoResult StreamSocket::Read(std::span<char> buffer) {
  const iovec vector{buffer.data(), buffer.size()};
  return ReadVector({&vector, 1});
}

IoResult StreamSocket::Write(std::string_view data) {
  const iovec vector = MakeIovec(data);
  return WriteVector({&vector, 1});
}

IoResult StreamSocket::ReadVector(std::span<const iovec> buffers) {
  if (!unread_input_.empty()) {
    const size_t size =
        unread_input_.copy(static_cast<char*>(buffers[0].iov_base), buffers[0].iov_len);
    unread_input_ = unread_input_.substr(size);
    return {IoStatus::kOk, size};
  }
  if (tls_) return tls_->ReadData(IovecRange(buffers));
  msghdr message = MakeMessageHeader(buffers);
  const ssize_t size = recvmsg(descriptor(), &message, 0);
  return size == 0 ? IoResult{IoStatus::kClosed} : ConvertSystemResult(size, IoStatus::kWantRead);
}

IoResult StreamSocket::WriteVector(std::span<const iovec> buffers) {
  if (tls_) return tls_->WriteData(IovecRange(buffers));
  const msghdr message = MakeMessageHeader(buffers);
  return ConvertSystemResult(sendmsg(descriptor(), &message, MSG_NOSIGNAL), IoStatus::kWantWrite);
}

void StreamSocket::PrefetchWriteState() const {
  if (tls_) tls_->PrefetchWriteState();
}

bool StreamSocket::HasBufferedInput() const {
  return !unread_input_.empty() || (tls_ && tls_->HasBufferedInput());
}

void StreamSocket::ShutdownWrite() {
  if (tls_) tls_->SendCloseNotify();
  shutdown(descriptor(), SHUT_WR);
}

Duration StreamSocket::GetReceiveIdleTime() const {
  return std::chrono::milliseconds(ReadTcpInfo(descriptor()).tcpi_last_data_recv);
}

Duration StreamSocket::GetMinRoundTrip() const {
  const tcp_info info = ReadTcpInfo(descriptor());
  return Duration(std::min(info.tcpi_min_rtt, info.tcpi_rtt));
}

void StreamSocket::SetMinReadableSize(size_t size) {
  const int value = static_cast<int>(size);
  setsockopt(descriptor(), SOL_SOCKET, SO_RCVLOWAT, &value, sizeof value);
}

bool StreamSocket::IsWritable() const {
  pollfd request{.fd = descriptor(), .events = POLLOUT};
  return poll(&request, 1, 0) > 0;
}

bool StreamSocket::IsReset() const {
  pollfd request{.fd = descriptor()};  // POLLERR and POLLHUP need no request.
  return poll(&request, 1, 0) > 0;
}

bool StreamSocket::HasPeerClosed() const {
  pollfd request{.fd = descriptor(), .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

}  // namespace wavelength
