#include "net/stream_socket.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/check.h"

namespace wavelength {
namespace {

tcp_info ReadTcpInfo(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

IoStatus ConvertTlsResult(SSL* session, int result) {
  switch (SSL_get_error(session, result)) {
    case SSL_ERROR_NONE:
      return IoStatus::kOk;
    case SSL_ERROR_WANT_READ:
      return IoStatus::kWantRead;
    case SSL_ERROR_WANT_WRITE:
      return IoStatus::kWantWrite;
    case SSL_ERROR_ZERO_RETURN:
      return IoStatus::kClosed;
    default:
      return IoStatus::kFailed;
  }
}

msghdr MakeMessageHeader(std::span<const iovec> buffers) {
  return {.msg_iov = const_cast<iovec*>(buffers.data()), .msg_iovlen = buffers.size()};
}

IoResult ReadRecords(SSL* session, std::span<const iovec> buffers) {
  size_t total_size = 0;
  for (const iovec& buffer : buffers) {
    for (std::span rest(static_cast<char*>(buffer.iov_base), buffer.iov_len); !rest.empty();) {
      size_t size = 0;
      ERR_clear_error();
      if (SSL_read_ex(session, rest.data(), rest.size(), &size) != 1) {
        return {total_size > 0 ? IoStatus::kOk : ConvertTlsResult(session, 0), total_size};
      }
      total_size += size;
      rest = rest.subspan(size);
    }
  }
  return {IoStatus::kOk, total_size};
}

// Copies the bytes of `buffers` from `offset` into `record`, and returns their number.
size_t GatherRecord(std::span<const iovec> buffers, size_t offset, std::span<char> record) {
  size_t size = 0;
  for (const iovec& buffer : buffers) {
    const std::string_view data(static_cast<const char*>(buffer.iov_base), buffer.iov_len);
    const size_t skipped_size = std::min(offset, data.size());
    offset -= skipped_size;
    size += data.copy(record.data() + size, record.size() - size, skipped_size);
  }
  return size;
}

// Gathering gives full records, and lets a repeated write divide its bytes differently.
IoResult WriteRecords(SSL* session, std::span<const iovec> buffers) {
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  size_t total_size = 0;
  while (size_t size = GatherRecord(buffers, total_size, record)) {
    ERR_clear_error();
    if (SSL_write_ex(session, record.data(), size, &size) != 1) {
      return {total_size > 0 ? IoStatus::kOk : ConvertTlsResult(session, 0), total_size};
    }
    total_size += size;
  }
  return {IoStatus::kOk, total_size};
}

}  // namespace

IoResult ConvertSystemResult(ssize_t size, IoStatus status_if_blocked) {
  if (size >= 0) return {IoStatus::kOk, static_cast<size_t>(size)};
  return {errno == EAGAIN || errno == EINTR ? status_if_blocked : IoStatus::kFailed};
}

StreamSocket::StreamSocket(FileDescriptor descriptor, TlsSession session)
    : descriptor_(std::move(descriptor)), session_(std::move(session)) {
  if (session_) WL_CHECK(SSL_set_fd(session_.get(), descriptor_.get()) == 1);
}

IoStatus StreamSocket::ContinueHandshake() {
  if (!session_) return IoStatus::kOk;
  ERR_clear_error();
  return ConvertTlsResult(session_.get(), SSL_do_handshake(session_.get()));
}

IoResult StreamSocket::Read(std::span<char> buffer) {
  const iovec vector{buffer.data(), buffer.size()};
  return ReadVector({&vector, 1});
}

IoResult StreamSocket::Write(std::string_view data) {
  const iovec vector{const_cast<char*>(data.data()), data.size()};
  return WriteVector({&vector, 1});
}

IoResult StreamSocket::ReadVector(std::span<const iovec> buffers) {
  if (session_) return ReadRecords(session_.get(), buffers);
  msghdr message = MakeMessageHeader(buffers);
  const ssize_t size = recvmsg(descriptor(), &message, 0);
  return size == 0 ? IoResult{IoStatus::kClosed} : ConvertSystemResult(size, IoStatus::kWantRead);
}

IoResult StreamSocket::WriteVector(std::span<const iovec> buffers) {
  if (session_) return WriteRecords(session_.get(), buffers);
  const msghdr message = MakeMessageHeader(buffers);
  return ConvertSystemResult(sendmsg(descriptor(), &message, MSG_NOSIGNAL), IoStatus::kWantWrite);
}

void StreamSocket::ShutdownWrite() {
  if (session_) SSL_shutdown(session_.get());
  shutdown(descriptor(), SHUT_WR);
}

Duration StreamSocket::GetReceiveIdleTime() const {
  return std::chrono::milliseconds(ReadTcpInfo(descriptor()).tcpi_last_data_recv);
}

Duration StreamSocket::GetMinRoundTrip() const {
  const tcp_info info = ReadTcpInfo(descriptor());
  return Duration(std::min(info.tcpi_min_rtt, info.tcpi_rtt));
}

bool StreamSocket::HasPeerClosed() const {
  pollfd request{.fd = descriptor(), .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

}  // namespace wavelength
