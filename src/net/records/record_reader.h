#pragma once

#include <functional>

#include "net/records/record_writer.h"
#include "net/records/remainder_buffer.h"

namespace wavelength {

// Receives the TLS 1.3 records of a connection after its handshake, many in each system call, and
// decrypts them into the caller's buffers. It receives no record that those do not need.
class RecordReader {
 public:
  // Takes a whole NewSessionTicket message, and returns false if it is malformed.
  using TicketHandler = std::function<bool(std::string_view message)>;

  // A read fails at more records without data, with which a peer could occupy the thread.
  static constexpr int kMaxControlRecordsPerRead = 1024;
  static constexpr int kMaxConsecutiveKeyUpdates = 32;
  // OpenSSL's limit for the body of a NewSessionTicket: the sum of its fields' maximum sizes.
  static constexpr size_t kMaxTicketSize = 131338;

  // Does not own `descriptor`. `writer` sends alerts and requested key updates. A server's
  // `handle_ticket` is null.
  RecordReader(int descriptor, const TrafficState& state, RecordWriter& writer,
               TicketHandler handle_ticket)
      : descriptor_(descriptor),
        cipher_(state),
        writer_(writer),
        handle_ticket_(std::move(handle_ticket)) {}

  // Has the contract of StreamSocket::ReadVector. After kFailed, TakeTlsError gives the cause.
  IoResult ReadData(IovecRange output);
  bool HasBufferedInput() const;

 private:
  bool is_open() const { return end_status_ == IoStatus::kOk; }

  // These remove the prefix of `output` that they have filled with authenticated data.
  void ReceiveRecords(IovecRange& output);
  // Returns the rest of `input`.
  std::string_view OpenRecords(std::string_view input, IovecRange& output);
  void OpenRecord(std::string_view record, IovecRange& output);
  void HandlePlaintext(std::string_view plaintext, IovecRange& output);

  void HandleAlert(std::string_view alert);
  void HandleHandshakeFragment(std::string_view fragment);
  void HandleKeyUpdate(char request, bool is_at_record_end);
  // `alert` is an SSL_AD_ code, and `reason` an SSL_R_ code or 0.
  void FailWithAlert(int alert, int reason);
  void SetFailure(int reason);

  const int descriptor_;
  RecordCipher cipher_;
  RecordWriter& writer_;
  const TicketHandler handle_ticket_;
  RemainderBuffer unread_data_;
  RemainderBuffer partial_record_;
  std::string partial_handshake_message_;
  int control_record_count_ = 0;         // In the current read.
  int key_update_count_ = 0;             // Since the last data in either direction.
  uint64_t key_update_write_count_ = 0;  // The writer's count at the last of them.
  IoStatus end_status_ = IoStatus::kOk;
  int failure_reason_ = 0;
};

}  // namespace wavelength
