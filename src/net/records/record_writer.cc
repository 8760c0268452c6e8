#include "net/records/record_writer.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

namespace wavelength {

IoResult RecordWriter::WriteData(IovecRange data) {
  ++write_count_;
  const size_t total_size = data.size();
  IoStatus status = is_closed_ ? IoStatus::kFailed : ResumeBlockedRecord(data);
  for (size_t sent_count = 0; status == IoStatus::kOk && !data.empty();) {
    // Beyond the estimate, batches start at one record and double.
    const auto [low, high] = std::minmax(sent_count, socket_record_capacity_);
    const size_t previous_size = data.size();
    status = SendBatch(data, std::clamp<size_t>(high - low, 1, kMaxBatchRecordCount));
    sent_count += (previous_size - data.size()) / kMaxRecordContentSize;
    if (status != IoStatus::kOk || (data.empty() && sent_count >= socket_record_capacity_)) {
      socket_record_capacity_ = sent_count + 1;
    }
  }
  if (data.size() < total_size) return {IoStatus::kOk, total_size - data.size()};
  if (status == IoStatus::kFailed) ERR_clear_error();  // TakeTlsError must not find an older one.
  return {status};
}

void RecordWriter::QueueHandshakeMessage(std::string_view message) {
  cipher_.AppendRecords(ContentType::kHandshake, message, unsent_records_);
}

void RecordWriter::CloseWithAlert(int description) {
  if (std::exchange(is_closed_, true)) return;
  const char level = description == SSL_AD_CLOSE_NOTIFY ? SSL3_AL_WARNING : SSL3_AL_FATAL;
  const std::string alert{level, static_cast<char>(description)};
  cipher_.AppendRecords(ContentType::kAlert, alert, unsent_records_);
  SendRecords({});
}

IoStatus RecordWriter::ResumeBlockedRecord(IovecRange& data) {
  if (blocked_content_size_ == 0) return IoStatus::kOk;
  const IoStatus status = SendRecords({}).status;
  if (status != IoStatus::kOk) return status;
  blocked_content_size_ -= data.TakePrefix(blocked_content_size_).size();
  return status;
}

IoStatus RecordWriter::SendBatch(IovecRange& data, size_t max_record_count) {
  UpdateKeyIfDue();
  char* buffer = GetBatchBuffer().data();
  size_t batch_size = 0;
  size_t record_count = 0;
  IovecRange rest = data;
  for (; record_count < max_record_count && !rest.empty(); ++record_count) {
    batch_size += cipher_.SealRecord(ContentType::kApplicationData,
                                     rest.TakePrefix(kMaxRecordContentSize), buffer + batch_size);
  }
  const std::string_view batch(buffer, batch_size);
  const auto [status, sent_size] = SendRecords(batch);
  if (status == IoStatus::kOk) data = rest;
  if (status != IoStatus::kWantWrite) return status;

  // Only the last record of a batch can be shorter than kMaxRecordSize.
  const size_t sent_count = sent_size / kMaxRecordSize;
  data.TakePrefix(sent_count * kMaxRecordContentSize);
  blocked_content_size_ = std::min(data.size(), kMaxRecordContentSize);
  unsent_records_ += batch.substr(sent_size, kMaxRecordSize - sent_size % kMaxRecordSize);
  cipher_.DiscardRecords(record_count - sent_count - 1);
  return status;
}

void RecordWriter::UpdateKeyIfDue() {
  if (!is_key_update_scheduled_ && cipher_.sequence_number() < records_per_key_) return;
  is_key_update_scheduled_ = false;
  QueueHandshakeMessage(std::string{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED});
  cipher_.UpdateKey();
}

IoResult RecordWriter::SendRecords(std::string_view batch) {
  std::array parts{MakeIovec(unsent_records_), MakeIovec(batch)};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const IoResult result = ConvertSystemResult(sendmsg(descriptor_, &message, MSG_NOSIGNAL));
  if (result.status == IoStatus::kFailed) {
    is_closed_ = true;
    return result;
  }
  if (result.size < unsent_records_.size()) {
    unsent_records_.erase(0, result.size);
    return {IoStatus::kWantWrite};
  }
  const size_t sent_size = result.size - std::exchange(unsent_records_, {}).size();
  return {sent_size == batch.size() ? IoStatus::kOk : IoStatus::kWantWrite, sent_size};
}

}  // namespace wavelength
