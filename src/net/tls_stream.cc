#include "net/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/check.h"
#include "base/prefetch.h"

namespace wavelength {
namespace {

TlsStream* FindStream(const SSL* session) {
  return static_cast<TlsStream*>(SSL_get_app_data(session));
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

// The result of a transfer that the session has ended after `size` bytes.
IoResult MakePartialResult(SSL* session, size_t size) {
  return {size > 0 ? IoStatus::kOk : ConvertTlsResult(session, 0), size};
}

}  // namespace

void TlsStream::ConfigureContext(SSL_CTX* context) {
  SSL_CTX_set_keylog_callback(context, [](const SSL* session, const char* line) {
    if (TlsStream* stream = FindStream(session)) stream->HandleKeyLogLine(line);
  });
}

TlsStream::TlsStream(int descriptor, TlsSession session, const TlsRecordOptions& options)
    : descriptor_(descriptor), options_(options), session_(std::move(session)) {
  WL_CHECK(SSL_set_fd(session_.get(), descriptor) == 1);
  WL_CHECK(SSL_set_app_data(session_.get(), this) == 1);
  SSL_set_msg_callback(session_.get(), [](int is_outgoing, int /*version*/, int type,
                                          const void* data, size_t size, SSL* source, void*) {
    FindStream(source)->HandleProtocolMessage(is_outgoing, type,
                                              {static_cast<const char*>(data), size});
  });
}

IoStatus TlsStream::ContinueHandshake() {
  if (writer_) return IoStatus::kOk;
  ERR_clear_error();
  const bool was_complete = SSL_is_init_finished(session());
  const int result = SSL_do_handshake(session());
  if (result == 1 && !was_complete && CanTakeOverRecords()) TakeOverRecords();
  return ConvertTlsResult(session(), result);
}

IoResult TlsStream::ReadData(IovecRange output) {
  return reader_ ? reader_->ReadData(output) : ReadWithOpenSsl(output);
}

IoResult TlsStream::WriteData(IovecRange data) {
  if (!writer_) return WriteWithOpenSsl(data);
  // After SSL_new_session_ticket, this passes the ticket to HandleProtocolMessage.
  if (SSL_in_init(session()) && SSL_do_handshake(session()) != 1) return {IoStatus::kFailed};
  return writer_->WriteData(data);
}

void TlsStream::PrefetchWriteState() const {
  PrefetchObject(writer_);
  PrefetchBytes(session(), 2 * kCacheLineSize);  // For SSL_in_init.
  if (writer_) writer_->PrefetchKey();
}

bool TlsStream::HasBufferedInput() const {
  if (reader_) return reader_->HasBufferedInput();
  return SSL_pending(session()) > 0 || (SSL_get_shutdown(session()) & SSL_RECEIVED_SHUTDOWN) != 0;
}

void TlsStream::SendCloseNotify() {
  if (writer_) return writer_->CloseWithAlert(SSL_AD_CLOSE_NOTIFY);
  SSL_shutdown(session());
}

// `line` is null-terminated: a label, the client's random value, and the secret in hexadecimal.
void TlsStream::HandleKeyLogLine(std::string_view line) {
  const bool is_server_secret = line.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_server_secret && !line.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  const bool is_outgoing = is_server_secret == (SSL_is_server(session()) == 1);
  TrafficSecret& secret = (is_outgoing ? session_write_state_ : session_read_state_).secret;
  if (OPENSSL_hexstr2buf_ex(secret.bytes.data(), secret.bytes.size(), &secret.size,
                            &line[line.rfind(' ') + 1], '\0') != 1) {
    secret = {};
  }
}

// OpenSSL reports a message after the headers of its records.
void TlsStream::HandleProtocolMessage(bool is_outgoing, int type, std::string_view message) {
  TrafficState& state = is_outgoing ? session_write_state_ : session_read_state_;
  if (type == SSL3_RT_HEADER) ++state.sequence_number;
  if (type != SSL3_RT_HANDSHAKE) return;
  if (message.starts_with(SSL3_MT_FINISHED)) state.sequence_number = 0;
  if (message.starts_with(SSL3_MT_KEY_UPDATE)) state = {};
  if (!message.starts_with(SSL3_MT_NEWSESSION_TICKET) || !is_outgoing) return;
  if (writer_) return writer_->QueueHandshakeMessage(message);
  ++handshake_ticket_count_;
}

bool TlsStream::CanTakeOverRecords() const {
  const uint32_t suite = SSL_CIPHER_get_id(SSL_get_current_cipher(session()));
  const bool is_aes_gcm =
      suite == TLS1_3_CK_AES_128_GCM_SHA256 || suite == TLS1_3_CK_AES_256_GCM_SHA384;
  const bool has_secrets =
      session_read_state_.secret.size > 0 && session_write_state_.secret.size > 0;
  // If a version of OpenSSL did not report a ticket's record, the writer would repeat its nonce.
  const bool has_counted_records = session_write_state_.sequence_number == handshake_ticket_count_;
  const bool has_small_records = SSL_SESSION_get_max_fragment_length(SSL_get_session(session())) !=
                                 TLSEXT_max_fragment_length_DISABLED;
  // The host's OpenSSL configuration can ask for a validated cipher, or for the kernel's.
  const bool has_configured_cipher = EVP_default_properties_is_fips_enabled(nullptr) ||
                                     BIO_get_ktls_send(SSL_get_wbio(session())) ||
                                     BIO_get_ktls_recv(SSL_get_rbio(session()));
  return options_.allows_takeover && is_aes_gcm && has_secrets && has_counted_records &&
         !has_small_records && !has_configured_cipher && !SSL_has_pending(session()) &&
         AesGcm::IsSupported();
}

void TlsStream::TakeOverRecords() {
  BIO* null_device = BIO_new(BIO_s_null());
  WL_CHECK(null_device != nullptr);
  SSL_set_bio(session(), null_device, null_device);
  SSL_free_buffers(session());
  RecordReader::TicketHandler handle_ticket;
  if (!SSL_is_server(session())) {
    handle_ticket = [this](std::string_view message) { return PassTicketToSession(message); };
  }
  writer_.emplace(descriptor_, session_write_state_, options_.records_per_key);
  reader_.emplace(descriptor_, session_read_state_, *writer_, std::move(handle_ticket));
}

// OpenSSL accepts a ticket only in a record with the key and sequence number that it expects.
bool TlsStream::PassTicketToSession(std::string_view message) {
  std::string records;
  RecordCipher(session_read_state_).AppendRecords(ContentType::kHandshake, message, records);
  BIO* input = BIO_new(BIO_s_mem());
  WL_CHECK(BIO_write(input, records.data(), static_cast<int>(records.size())) > 0);
  SSL_set0_rbio(session(), input);
  char byte = 0;
  ERR_clear_error();
  return ConvertTlsResult(session(), SSL_read(session(), &byte, 1)) == IoStatus::kWantRead;
}

IoResult TlsStream::ReadWithOpenSsl(IovecRange output) {
  const size_t capacity = output.size();
  while (!output.empty()) {
    const std::span<char> part = output.GetFirstPart();
    size_t size = 0;
    ERR_clear_error();
    if (SSL_read_ex(session(), part.data(), part.size(), &size) != 1) {
      return MakePartialResult(session(), capacity - output.size());
    }
    output.TakePrefix(size);
  }
  return {IoStatus::kOk, capacity};
}

// Gathering gives full records, and lets a repeated write divide its bytes differently.
IoResult TlsStream::WriteWithOpenSsl(IovecRange data) {
  const size_t total_size = data.size();
  std::array<char, kMaxRecordContentSize> buffer;
  while (!data.empty()) {
    if (session_write_state_.sequence_number >= options_.records_per_key &&
        !is_session_write_blocked_ && SSL_version(session()) >= TLS1_3_VERSION) {
      SSL_key_update(session(), SSL_KEY_UPDATE_NOT_REQUESTED);
    }
    const IovecRange content = data.GetPrefix(buffer.size());
    content.CopyTo(buffer.data());
    size_t size = 0;
    ERR_clear_error();
    is_session_write_blocked_ = SSL_write_ex(session(), buffer.data(), content.size(), &size) != 1;
    if (is_session_write_blocked_) return MakePartialResult(session(), total_size - data.size());
    data.TakePrefix(size);
  }
  return {IoStatus::kOk, total_size};
}

}  // namespace wavelength
