#include "net/records/record_reader.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

namespace wavelength {
namespace {

constexpr size_t kHandshakeHeaderSize = 4;

size_t ParseBigEndian(std::string_view bytes) {
  size_t value = 0;
  for (const char byte : bytes) value = value << 8 | static_cast<uint8_t>(byte);
  return value;
}

// Requires a whole header at the start of `input`.
size_t GetRecordSize(std::string_view input) {
  return kRecordHeaderSize + ParseBigEndian(input.substr(3, 2));
}

// True if `input` starts with a whole record, or with the header of an oversized one.
bool CanOpenRecord(std::string_view input) {
  if (input.size() < kRecordHeaderSize) return false;
  const size_t size = GetRecordSize(input);
  return size <= input.size() || size > kMaxRecordSize;
}

// A lower bound on the size of the records that start with `partial_record` and hold `data_size`
// bytes. Receiving no more leaves each later record in the kernel, where a poller sees it.
size_t ComputeNeededSize(std::string_view partial_record, size_t data_size) {
  const size_t record_count = (data_size + kMaxRecordContentSize - 1) / kMaxRecordContentSize;
  return std::max(data_size + record_count * kRecordOverhead,
                  partial_record.size() < kRecordHeaderSize ? 0 : GetRecordSize(partial_record));
}

// Fills and removes a prefix of `output`, and returns the rest of `data`.
std::string_view DeliverData(std::string_view data, IovecRange& output) {
  const IovecRange destination = output.TakePrefix(data.size());
  destination.CopyFrom(data.begin());
  return data.substr(destination.size());
}

}  // namespace

IoResult RecordReader::ReadData(IovecRange output) {
  const size_t capacity = output.size();
  if (capacity == 0) return {};
  unread_data_.SetContent(DeliverData(unread_data_.content(), output));
  if (is_open() && !output.empty()) ReceiveRecords(output);
  unread_data_.FreeMemoryIfEmpty();
  partial_record_.FreeMemoryIfEmpty();
  if (output.size() < capacity) return {IoStatus::kOk, capacity - output.size()};
  if (is_open()) return {IoStatus::kWantRead};
  ERR_clear_error();
  if (failure_reason_ != 0) ERR_raise(ERR_LIB_SSL, failure_reason_);
  return {end_status_};
}

bool RecordReader::HasBufferedInput() const {
  return !unread_data_.content().empty() || !is_open();
}

void RecordReader::ReceiveRecords(IovecRange& output) {
  const std::span<char> buffer = GetBatchBuffer();
  const size_t capacity = output.size();
  control_record_count_ = 0;
  std::string_view input = partial_record_.content();
  while (is_open() && !output.empty()) {
    const size_t max_size =
        std::min(buffer.size(), ComputeNeededSize(input, output.size())) - input.size();
    std::char_traits<char>::move(buffer.data(), input.data(), input.size());
    const auto [status, size] = ConvertSystemResult(
        recv(descriptor_, &buffer[input.size()], max_size, 0), IoStatus::kWantRead);
    input = OpenRecords({buffer.data(), input.size() + size}, output);
    if (status == IoStatus::kWantRead) break;
    if (size == 0) SetFailure(status == IoStatus::kOk ? SSL_R_UNEXPECTED_EOF_WHILE_READING : 0);
    // Only EAGAIN may lead to kWantRead: an edge-triggered poller does not report a FIN again.
    if (size < max_size && output.size() < capacity) break;
  }
  partial_record_.SetContent(is_open() ? input : "");
}

std::string_view RecordReader::OpenRecords(std::string_view input, IovecRange& output) {
  while (is_open() && !output.empty() && CanOpenRecord(input)) {
    const size_t size = GetRecordSize(input);
    if (ContentType{input[0]} != ContentType::kApplicationData) {
      FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE, SSL_R_BAD_RECORD_TYPE);
    } else if (size > kMaxRecordSize) {
      FailWithAlert(SSL_AD_RECORD_OVERFLOW, SSL_R_ENCRYPTED_LENGTH_TOO_LONG);
    } else if (size < kRecordOverhead) {
      FailWithAlert(SSL_AD_BAD_RECORD_MAC, SSL_R_LENGTH_TOO_SHORT);
    } else {
      OpenRecord(input.substr(0, size), output);
      input.remove_prefix(size);
    }
  }
  return input;
}

// The content type is known only after decryption, which assumes unpadded application data.
void RecordReader::OpenRecord(std::string_view record, IovecRange& output) {
  const size_t content_size = record.size() - kRecordOverhead;
  const IovecRange head = output.GetPrefix(content_size);
  std::array<char, kMaxRecordContentSize + 1> plaintext;
  char* tail = &plaintext[head.size()];
  if (!cipher_.OpenRecord(record, head, tail)) {
    return FailWithAlert(SSL_AD_BAD_RECORD_MAC, SSL_R_DECRYPTION_FAILED_OR_BAD_RECORD_MAC);
  }
  if (ContentType{plaintext[content_size]} == ContentType::kApplicationData && content_size > 0 &&
      partial_handshake_message_.empty()) {
    output.TakePrefix(content_size);
    unread_data_.SetContent({tail, content_size - head.size()});
    key_update_count_ = 0;
    return;
  }
  head.CopyTo(plaintext.data());
  head.FillWithZeros();
  HandlePlaintext({plaintext.data(), content_size + 1}, output);
}

void RecordReader::HandlePlaintext(std::string_view plaintext, IovecRange& output) {
  const size_t type_index = plaintext.find_last_not_of('\0');
  if (type_index == std::string_view::npos) {
    return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE, SSL_R_BAD_RECORD_TYPE);
  }
  const ContentType type{plaintext[type_index]};
  const std::string_view content = plaintext.substr(0, type_index);
  const bool is_data = type == ContentType::kApplicationData;
  if (type != ContentType::kHandshake && !partial_handshake_message_.empty()) {
    return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE, SSL_R_MIXED_HANDSHAKE_AND_NON_HANDSHAKE_DATA);
  }
  if (!is_data && content.empty())
    return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE, SSL_R_BAD_LENGTH);
  if ((!is_data || content.empty()) && ++control_record_count_ > kMaxControlRecordsPerRead) {
    return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE, SSL_R_UNEXPECTED_RECORD);
  }
  switch (type) {
    case ContentType::kApplicationData:
      if (!content.empty()) key_update_count_ = 0;
      return unread_data_.SetContent(DeliverData(content, output));
    case ContentType::kHandshake:
      return HandleHandshakeFragment(content);
    case ContentType::kAlert:
      return HandleAlert(content);
  }
  FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE, SSL_R_BAD_RECORD_TYPE);
}

// RFC 8446, section 6: the level is ignored, and all but two descriptions are errors.
void RecordReader::HandleAlert(std::string_view alert) {
  if (alert.size() != 2) return FailWithAlert(SSL_AD_DECODE_ERROR, SSL_R_INVALID_ALERT);
  const int description = static_cast<uint8_t>(alert[1]);
  if (description == SSL_AD_CLOSE_NOTIFY) {
    end_status_ = IoStatus::kClosed;
  } else if (description != SSL_AD_USER_CANCELLED) {
    writer_.CloseWithoutAlert();
    SetFailure(SSL_AD_REASON_OFFSET + description);
  }
}

void RecordReader::HandleHandshakeFragment(std::string_view fragment) {
  std::string_view rest = partial_handshake_message_.append(fragment);
  while (is_open() && rest.size() >= kHandshakeHeaderSize) {
    const bool is_key_update = rest[0] == SSL3_MT_KEY_UPDATE;
    if (!is_key_update && (rest[0] != SSL3_MT_NEWSESSION_TICKET || !handle_ticket_)) {
      return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE, SSL_R_UNEXPECTED_MESSAGE);
    }
    const size_t body_size = ParseBigEndian(rest.substr(1, 3));
    if (is_key_update ? body_size != 1 : body_size > kMaxTicketSize) {
      return FailWithAlert(SSL_AD_DECODE_ERROR, SSL_R_BAD_LENGTH);
    }
    if (rest.size() < kHandshakeHeaderSize + body_size) break;
    const std::string_view message = rest.substr(0, kHandshakeHeaderSize + body_size);
    rest.remove_prefix(message.size());
    if (is_key_update) {
      HandleKeyUpdate(message.back(), /*is_at_record_end=*/rest.empty());
    } else if (!handle_ticket_(message)) {
      FailWithAlert(SSL_AD_DECODE_ERROR, SSL_R_BAD_PACKET);
    }
  }
  if (rest.size() < partial_handshake_message_.size()) {
    std::string(rest).swap(partial_handshake_message_);  // Frees the previous capacity.
  }
}

void RecordReader::HandleKeyUpdate(char request, bool is_at_record_end) {
  if (!is_at_record_end) {
    return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE, SSL_R_NOT_ON_RECORD_BOUNDARY);
  }
  if (request != SSL_KEY_UPDATE_NOT_REQUESTED && request != SSL_KEY_UPDATE_REQUESTED) {
    return FailWithAlert(SSL_AD_ILLEGAL_PARAMETER, SSL_R_BAD_KEY_UPDATE);
  }
  if (std::exchange(key_update_write_count_, writer_.write_count()) != writer_.write_count())
    key_update_count_ = 0;
  if (++key_update_count_ > kMaxConsecutiveKeyUpdates) {
    return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE, SSL_R_TOO_MANY_KEY_UPDATES);
  }
  cipher_.UpdateKey();
  if (request == SSL_KEY_UPDATE_REQUESTED) writer_.ScheduleKeyUpdate();
}

void RecordReader::FailWithAlert(int alert, int reason) {
  writer_.CloseWithAlert(alert);
  SetFailure(reason);
}

void RecordReader::SetFailure(int reason) {
  end_status_ = IoStatus::kFailed;
  failure_reason_ = reason;
}

}  // namespace wavelength
