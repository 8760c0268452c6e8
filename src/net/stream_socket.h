#pragma once

#include <sys/uio.h>

#include <span>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/units.h"
#include "net/tls.h"

namespace wavelength {

enum class IoStatus {
  kOk,
  kWantRead,   // Repeat the call when the descriptor is readable.
  kWantWrite,  // Repeat the call when the descriptor is writable.
  kClosed,     // The peer ended its stream.
  kFailed,
};

constexpr bool IsConnectionLost(IoStatus status) {
  return status == IoStatus::kClosed || status == IoStatus::kFailed;
}

struct IoResult {
  IoStatus status = IoStatus::kOk;
  size_t size = 0;  // The bytes transferred, if kOk.
};

// Converts the result of a non-blocking system call, with errno.
IoResult ConvertSystemResult(ssize_t size, IoStatus status_if_blocked = IoStatus::kWantWrite);

// If enabled, closing the socket, also by a crash, drops its unsent bytes and resets the peer.
void SetResetOnClose(int descriptor, bool is_enabled);

class TlsStream;

struct TlsRecordOptions {
  // If false, OpenSSL protects the records even where RecordReader and RecordWriter could.
  bool allows_takeover = true;
  // TLS 1.3 updates the sending key after this many records. RFC 8446, section 5.5, allows 2^24.5.
  uint64_t records_per_key = uint64_t{1} << 23;
};

// A connected, non-blocking TCP socket with optional TLS, registered with no event loop, so it can
// be moved to any thread and polled by any means. Used by one thread at a time.
//
// Unless is_encrypted(), the descriptor may also be used directly (splice, sendfile).
// With TLS:
// - After a read that filled its buffers, poll only if HasBufferedInput() is false. It is false
//   after a read that ends where a write of the peer ended.
// - A read may overwrite its buffers beyond the size that it returns.
// - After a write that was not complete, the next one must start with the unwritten bytes, and
//   with at least as many of them, up to 16 KiB. Their address may differ.
// - Kernel counters include record overhead, so `written - SIOCOUTQ` slightly underestimates the
//   acknowledged payload until the send queue is empty.
class StreamSocket {
 public:
  StreamSocket();
  explicit StreamSocket(FileDescriptor descriptor, TlsSession session = nullptr);
  StreamSocket(StreamSocket&&) noexcept;
  StreamSocket& operator=(StreamSocket&&) noexcept;
  ~StreamSocket();

  int descriptor() const { return descriptor_.get(); }
  bool is_encrypted() const { return tls_ != nullptr; }
  // Null without TLS. It must not be used to read or write.
  ssl_st* tls_session() const;

  // For a plaintext socket. The handshake must follow.
  void StartTls(TlsSession session, const TlsRecordOptions& options = {});
  // Advances the TLS handshake. Sockets obtained from this module have completed it. Returns kOk
  // once it is complete.
  IoStatus ContinueHandshake();

  IoResult Read(std::span<char> buffer);
  IoResult Write(std::string_view data);
  IoResult ReadVector(std::span<const iovec> buffers);
  IoResult WriteVector(std::span<const iovec> buffers);
  // Starts loading the memory that a write reads.
  void PrefetchWriteState() const;
  // Makes the next reads return `input` first.
  void UnreadInput(std::string_view input) { unread_input_.insert(0, input); }
  // Makes a poller wait until the kernel holds `size` received bytes, which count before
  // decryption. A read still returns fewer.
  void SetMinReadableSize(size_t size);
  // True if a read would return data or the end of the stream that a poller cannot see.
  bool HasBufferedInput() const;

  // Ends the outgoing stream in order: TLS close_notify, then FIN.
  void ShutdownWrite();

  // True once a FIN or a reset has arrived, even if unread bytes precede it.
  bool HasPeerClosed() const;
  // If false, a poller reports when that changes.
  bool IsWritable() const;
  // True once the connection can carry nothing in either direction.
  bool IsReset() const;
  // The time since the kernel last received data, whether or not that has been read.
  Duration GetReceiveIdleTime() const;
  // The least round trip that TCP has measured.
  Duration GetMinRoundTrip() const;

 private:
  FileDescriptor descriptor_;
  std::unique_ptr<TlsStream> tls_;
  std::string unread_input_;
};

}  // namespace wavelength
