#pragma once

#include <gnutls/gnutls.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include "net/records/record_cipher.h"
#include "net/stream_socket.h"
#include "tests/net/transport_fixture.h"

namespace wavelength {

inline const TlsConfig& GetTestCertificate() {
  static const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  static const TlsConfig files = WriteSelfSignedCertificate(directory);
  return files;
}

inline const std::shared_ptr<const TlsContext>& GetTestContext() {
  const TlsConfig& files = GetTestCertificate();
  static const auto context =
      TlsContext::Load(files.ca_file, files.certificate_file, files.key_file).value();
  return context;
}

inline std::pair<FileDescriptor, FileDescriptor> CreateSocketPair() {
  std::array<int, 2> descriptors{};
  WL_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0);
  return {FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

inline void SetSendBufferSize(int descriptor, int size) {
  WL_CHECK(setsockopt(descriptor, SOL_SOCKET, SO_SNDBUF, &size, sizeof size) == 0);
}

inline StreamSocket MakeTlsSocket(FileDescriptor descriptor, bool is_server,
                                  const TlsRecordOptions& options,
                                  const TlsContext& context = *GetTestContext()) {
  StreamSocket socket(std::move(descriptor));
  socket.StartTls(
      is_server ? context.CreateServerSession() : context.CreateClientSession("127.0.0.1"),
      options);
  return socket;
}

inline bool IsTakenOver(const StreamSocket& socket) { return SSL_get_fd(socket.tls_session()) < 0; }

void CompleteHandshakes(auto& first, auto& second) {
  IoStatus first_status = IoStatus::kWantRead;
  IoStatus second_status = IoStatus::kWantRead;
  while (first_status != IoStatus::kOk || second_status != IoStatus::kOk) {
    if (first_status != IoStatus::kOk) first_status = first.ContinueHandshake();
    if (second_status != IoStatus::kOk) second_status = second.ContinueHandshake();
    WL_CHECK(!IsConnectionLost(first_status) && !IsConnectionLost(second_status));
  }
}

// A GnuTLS session with a subset of StreamSocket's interface.
class GnuTlsSocket {
 public:
  // `priorities` is appended to GnuTLS's default priority string.
  GnuTlsSocket(FileDescriptor descriptor, bool is_server, const std::string& priorities = "")
      : descriptor_(std::move(descriptor)), is_server_(is_server) {
    const TlsConfig& files = GetTestCertificate();
    gnutls_certificate_allocate_credentials(&credentials_);
    gnutls_certificate_set_x509_key_file(credentials_, files.certificate_file.c_str(),
                                         files.key_file.c_str(), GNUTLS_X509_FMT_PEM);
    gnutls_init(&session_, (is_server ? GNUTLS_SERVER : GNUTLS_CLIENT) | GNUTLS_NONBLOCK);
    WL_CHECK(gnutls_priority_set_direct(session_, ("NORMAL" + priorities).c_str(), nullptr) == 0);
    gnutls_credentials_set(session_, GNUTLS_CRD_CERTIFICATE, credentials_);
    gnutls_transport_set_int(session_, descriptor_.get());
    gnutls_session_set_ptr(session_, this);
    gnutls_session_set_keylog_function(session_, StoreSecret);
  }
  GnuTlsSocket(GnuTlsSocket&&) = delete;
  ~GnuTlsSocket() {
    gnutls_deinit(session_);
    gnutls_certificate_free_credentials(credentials_);
  }

  int descriptor() const { return descriptor_.get(); }
  gnutls_session_t session() const { return session_; }
  const TrafficSecret& write_secret() const { return write_secret_; }

  IoStatus ContinueHandshake() { return ConvertResult(gnutls_handshake(session_)).status; }
  void ShutdownWrite() { gnutls_bye(session_, GNUTLS_SHUT_WR); }

  IoResult ReadVector(std::span<const iovec> buffers) {
    const std::span<char> part = IovecRange(buffers).GetFirstPart();
    const ssize_t size = gnutls_record_recv(session_, part.data(), part.size());
    return size == 0 ? IoResult{IoStatus::kClosed} : ConvertResult(size);
  }

  // With TLS 1.3, pads each short record.
  IoResult WriteVector(std::span<const iovec> buffers) {
    const std::span<char> part = IovecRange(buffers).GetFirstPart();
    const bool is_padded =
        part.size() < 200 && gnutls_protocol_get_version(session_) == GNUTLS_TLS1_3;
    return ConvertResult(
        gnutls_record_send2(session_, part.data(), part.size(), is_padded ? part.size() : 0, 0));
  }

 private:
  static IoResult ConvertResult(ssize_t result) {
    if (result >= 0) return {IoStatus::kOk, static_cast<size_t>(result)};
    return {result == GNUTLS_E_AGAIN ? IoStatus::kWantRead : IoStatus::kFailed};
  }

  static int StoreSecret(gnutls_session_t session, const char* label, const gnutls_datum_t* value) {
    auto* self = static_cast<GnuTlsSocket*>(gnutls_session_get_ptr(session));
    if (label == fmt::format("{}_TRAFFIC_SECRET_0", self->is_server_ ? "SERVER" : "CLIENT")) {
      std::copy_n(value->data, value->size, self->write_secret_.bytes.data());
      self->write_secret_.size = value->size;
    }
    return 0;
  }

  FileDescriptor descriptor_;
  const bool is_server_;
  gnutls_certificate_credentials_t credentials_ = nullptr;
  gnutls_session_t session_ = nullptr;
  TrafficSecret write_secret_;
};

}  // namespace wavelength
