#pragma once

#include <limits>

#include "net/records/record_cipher.h"
#include "net/stream_socket.h"

namespace wavelength {

// Sends the TLS 1.3 records of a connection after its handshake, many in each system call.
//
// When the kernel accepts part of a batch, the first incomplete record is kept as ciphertext and is
// never encrypted again. The later ones, of which the kernel took no byte, are discarded. So a
// connection holds at most one data record, and only one ciphertext for each nonce is ever sent.
class RecordWriter {
 public:
  // Does not own `descriptor`. The key is updated before the first batch that follows
  // `records_per_key` records.
  RecordWriter(int descriptor, const TrafficState& state, uint64_t records_per_key)
      : descriptor_(descriptor), records_per_key_(records_per_key), cipher_(state) {}

  // Has the contract of StreamSocket::WriteVector.
  IoResult WriteData(IovecRange data);

  void PrefetchKey() const { cipher_.PrefetchKey(); }
  uint64_t write_count() const { return write_count_; }  // Of WriteData.

  // These take effect before the next data record. Requests until then share one KeyUpdate.
  void QueueHandshakeMessage(std::string_view message);
  void ScheduleKeyUpdate() { is_key_update_scheduled_ = true; }

  // Sends an alert with an SSL_AD_ `description` if the socket has space. Later writes fail.
  void CloseWithAlert(int description);
  void CloseWithoutAlert() { is_closed_ = true; }

 private:
  // These remove the bytes from `data` whose records the kernel has accepted completely.
  IoStatus ResumeBlockedRecord(IovecRange& data);
  IoStatus SendBatch(IovecRange& data, size_t max_record_count);

  void UpdateKeyIfDue();
  // Sends unsent_records_ and then `batch`. The result's size counts only bytes of `batch`, and its
  // status is kOk only if both were sent completely.
  IoResult SendRecords(std::string_view batch);

  const int descriptor_;
  const uint64_t records_per_key_;
  RecordCipher cipher_;
  std::string unsent_records_;  // Ciphertext whose nonces are spent.
  // Bytes that are encrypted but not reported as written, and which the caller therefore repeats.
  size_t blocked_content_size_ = 0;
  // An estimate of the records that fill the socket, which limits the encryption that is discarded.
  size_t socket_record_capacity_ = std::numeric_limits<size_t>::max();
  uint64_t write_count_ = 0;
  bool is_key_update_scheduled_ = false;
  bool is_closed_ = false;
};

}  // namespace wavelength
