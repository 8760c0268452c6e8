#pragma once

#include <string>

#include "net/records/aes_gcm.h"

// The protection of TLS 1.3 records (RFC 8446, sections 5.2, 5.3, 7.2 and 7.3).
namespace wavelength {

enum class ContentType : char { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

inline constexpr size_t kRecordHeaderSize = 5;
inline constexpr size_t kMaxRecordContentSize = 16384;
// The header, the content type and the tag.
inline constexpr size_t kRecordOverhead = kRecordHeaderSize + 1 + AesGcm::kTagSize;
// Padding counts as content for this limit.
inline constexpr size_t kMaxRecordSize = kMaxRecordContentSize + kRecordOverhead;
// The full records of one system call: an origin's largest reply, with its header.
inline constexpr size_t kMaxBatchRecordCount = 33;

// The calling thread's buffer for kMaxBatchRecordCount records. Each read or write overwrites it.
std::span<char> GetBatchBuffer();

// The size selects the suite: 32 for TLS_AES_128_GCM_SHA256, and 48 for TLS_AES_256_GCM_SHA384.
struct TrafficSecret {
  ~TrafficSecret();

  std::array<uint8_t, 48> bytes{};
  size_t size = 0;
};

// The state of one direction of a connection.
struct TrafficState {
  TrafficSecret secret;
  uint64_t sequence_number = 0;  // Of the next record.
};

// Seals or opens consecutive records of one direction. Requires AesGcm::IsSupported().
class RecordCipher {
 public:
  explicit RecordCipher(const TrafficState& state);
  // A copy would repeat nonces.
  RecordCipher(const RecordCipher&) = delete;
  RecordCipher& operator=(const RecordCipher&) = delete;

  uint64_t sequence_number() const { return state_.sequence_number; }
  void PrefetchKey() const { key_.Prefetch(); }

  // Writes content.size() + kRecordOverhead bytes to `output`, and returns that size.
  size_t SealRecord(ContentType type, IovecRange content, char* output);
  // Appends as many records as `content` needs to `output`.
  void AppendRecords(ContentType type, std::string_view content, std::string& output);
  // Frees the nonces of the last `record_count` sealed records. No byte of those records may have
  // left the process, or leave it later.
  void DiscardRecords(size_t record_count);

  // Decrypts the content, type and padding of a whole `record`, as AesGcm::Decrypt does.
  [[nodiscard]] bool OpenRecord(std::string_view record, IovecRange head, char* tail);

  void UpdateKey();

 private:
  AesGcm::Nonce TakeNonce();

  TrafficState state_;
  AesGcm key_;
  AesGcm::Nonce iv_;
};

}  // namespace wavelength
