#pragma once

#include <optional>

#include "net/records/record_reader.h"

struct ssl_ctx_st;

namespace wavelength {

// The TLS side of a StreamSocket, whose methods state the contracts. OpenSSL performs the
// handshake. RecordReader and RecordWriter then take over a connection with TLS 1.3 and AES-GCM,
// and OpenSSL keeps any other; see journal/tls-record-layer.md.
//
// After a takeover the session is detached from the socket, and only creates and parses tickets.
// The records that it writes and reads for that repeat the connection's nonces, and so must never
// leave the process.
class TlsStream {
 public:
  // Sessions of other contexts are never taken over.
  static void ConfigureContext(ssl_ctx_st* context);

  // Does not own `descriptor`.
  TlsStream(int descriptor, TlsSession session, const TlsRecordOptions& options);
  TlsStream(TlsStream&&) = delete;

  ssl_st* session() const { return session_.get(); }

  IoStatus ContinueHandshake();
  IoResult ReadData(IovecRange output);
  IoResult WriteData(IovecRange data);
  void PrefetchWriteState() const;
  bool HasBufferedInput() const;
  void SendCloseNotify();

 private:
  // OpenSSL's callbacks, which are its only interface to secrets and sequence numbers.
  void HandleKeyLogLine(std::string_view line);
  void HandleProtocolMessage(bool is_outgoing, int type, std::string_view message);

  bool CanTakeOverRecords() const;
  void TakeOverRecords();
  bool PassTicketToSession(std::string_view message);

  IoResult ReadWithOpenSsl(IovecRange output);
  IoResult WriteWithOpenSsl(IovecRange data);

  const int descriptor_;
  const TlsRecordOptions options_;
  // The first application secrets, and the sequence numbers in the session's own record layer.
  TrafficState session_read_state_;
  TrafficState session_write_state_;
  uint64_t handshake_ticket_count_ = 0;  // Sent by the session itself.
  bool is_session_write_blocked_ = false;
  std::optional<RecordWriter> writer_;
  std::optional<RecordReader> reader_;
  TlsSession session_;
};

}  // namespace wavelength
