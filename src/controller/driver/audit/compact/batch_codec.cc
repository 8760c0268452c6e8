#include "controller/driver/audit/compact/batch_codec.h"

#include <boost/container/small_vector.hpp>

#include "controller/driver/audit/compact/field_predictor.h"
#include "controller/driver/audit/compact/varint.h"

namespace wavelength {
namespace {

enum WireType : uint8_t { kVarint = 0, kFixed64 = 1, kLengthDelimited = 2, kFixed32 = 5 };

// A field has a column of plain values, one of differences from each prediction, and one that says
// which of those has the next value.
constexpr uint32_t kChoiceVariant = Predictions::kMaxCount + 1;
static_assert(MakeFieldId(MessageType::kTokenRefusal, kFieldsPerMessage) * (kChoiceVariant + 1) <=
              kColumnCount);

ColumnId GetColumn(FieldId field, uint32_t variant = 0) {
  return field * (kChoiceVariant + 1) + variant;
}

FieldId GetTagsField(MessageType type) { return MakeFieldId(type, 0); }

FieldId GetFieldId(MessageType type, uint64_t tag) {
  return MakeFieldId(type, std::clamp<uint64_t>(tag >> 3, 1, kMaxFieldNumber));
}

// The parts of a schedule's array have columns of their own, after those of the message's fields.
// The last element of a send schedule is coded as the sum of all, which is a stored point.
struct ArrayFields {
  explicit ArrayFields(FieldId array) : size(array), first(array + kMaxFieldNumber) {}
  FieldId GetElementField(size_t index, size_t count) const {
    return first + 2 * (index == 0 ? 0 : index + 1 == count ? 3 : index == 1 ? 1 : 2);
  }
  bool IsSum(size_t index, size_t count) const {
    return index > 0 && index + 1 == count && size == MakeFieldId(MessageType::kSendSchedule, 1);
  }

  FieldId size;
  FieldId first;
};

class BlockEncoder {
 public:
  explicit BlockEncoder(ColumnEncoder& encoder) : encoder_(encoder) {}

  bool PutMessage(MessageType type, std::string_view message) {
    struct Field {
      uint64_t tag = 0;
      uint64_t number = 0;
      std::string_view bytes;
    };
    boost::container::small_vector<Field, 24> fields;
    tags_.clear();
    VarintReader reader(message);
    while (!reader.remaining_input().empty()) {
      Field& field = fields.emplace_back(Field{.tag = reader.TakeVarint()});
      AppendVarint(field.tag, tags_);
      const uint64_t wire_type = field.tag & 7;
      if (wire_type == kVarint) {
        field.number = reader.TakeVarint();
      } else if (wire_type == kLengthDelimited) {
        field.bytes = reader.TakeBytes(reader.TakeVarint());
      } else if (wire_type == kFixed64 || wire_type == kFixed32) {
        std::ranges::copy(reader.TakeBytes(wire_type == kFixed64 ? 8 : 4),
                          reinterpret_cast<char*>(&field.number));
      } else {
        return false;
      }
    }
    if (reader.has_failed()) return false;
    encoder_.PutString(GetColumn(GetTagsField(type)), tags_);
    predictor_.BeginMessage(type);
    return std::ranges::all_of(fields, [&](const Field& field) {
      const FieldId id = GetFieldId(type, field.tag);
      if ((field.tag & 7) == kLengthDelimited) return PutBytes(id, field.bytes);
      PutNumber(id, field.number);
      return true;
    });
  }

 private:
  bool PutBytes(FieldId field, std::string_view bytes) {
    const FieldFormat& format = GetFieldFormat(field);
    if (format.message_type != MessageType::kNone) return PutMessage(format.message_type, bytes);
    if (format.is_schedule_array) return PutArray(field, bytes);
    if (format.is_viewer) {
      const bool is_repeated = std::exchange(viewer_, bytes) == bytes;
      encoder_.PutNumber(GetColumn(field, kChoiceVariant), is_repeated);
      if (is_repeated) return true;
    }
    encoder_.PutString(GetColumn(field), bytes);
    return true;
  }

  void PutNumber(FieldId field, uint64_t number) {
    const FieldFormat& format = GetFieldFormat(field);
    if (format.has_counter_byte) {
      encoder_.PutNumber(GetColumn(field), number >> 8);
      encoder_.PutNumber(GetColumn(field, 1), number & 0xff);
      return;
    }
    const uint64_t value = format.is_signed ? DecodeZigzag(number) : number;
    PutPredicted(field, number, value, predictor_.PredictNumber(field));
    predictor_.RecordNumber(field, value);
  }

  bool PutArray(FieldId field, std::string_view bytes) {
    const ArrayFields fields(field);
    const size_t count = std::ranges::count_if(bytes, [](uint8_t byte) { return byte < 0x80; });
    encoder_.PutNumber(GetColumn(fields.size), count);
    predictor_.BeginArray(field);
    VarintReader reader(bytes);
    for (size_t index = 0; index < count; ++index) {
      const uint64_t delta = DecodeZigzag(reader.TakeVarint());
      const uint64_t value =
          delta + (fields.IsSum(index, count) ? predictor_.GetElementSum(field) : 0);
      PutPredicted(fields.GetElementField(index, count), EncodeZigzag(value), value,
                   predictor_.PredictElement(field, count));
      predictor_.RecordElement(field, delta);
    }
    return !reader.has_failed() && reader.remaining_input().empty();
  }

  // `number` is the plain form of `value`.
  void PutPredicted(FieldId field, uint64_t number, uint64_t value,
                    const Predictions& predictions) {
    // A prediction must save more bits than its choice costs.
    uint64_t limit = number / 16;
    uint32_t variant = 0;
    for (uint32_t index = 0; index < predictions.count; ++index) {
      const uint64_t difference = EncodeZigzag(value - predictions.values[index]);
      if (difference >= limit) continue;
      number = limit = difference;
      variant = index + 1;
    }
    if (predictions.count > 0) encoder_.PutNumber(GetColumn(field, kChoiceVariant), variant);
    encoder_.PutNumber(GetColumn(field, variant), number);
  }

  ColumnEncoder& encoder_;
  FieldPredictor predictor_;
  std::string tags_;
  std::string_view viewer_;  // The last one.
};

class BlockDecoder {
 public:
  BlockDecoder(const ColumnModel& model, std::string_view code, size_t total_size)
      : reader_(model, code), remaining_size_(total_size) {}

  std::string TakeBatch() {
    output_.clear();
    TakeMessage(MessageType::kBatch);
    if (output_.size() > remaining_size_) reader_.SetFailed();
    remaining_size_ -= std::min(remaining_size_, output_.size());
    return output_;
  }

  bool has_failed() const { return reader_.has_failed(); }
  bool IsAtEnd() const { return remaining_size_ == 0 && reader_.IsAtEnd(); }

 private:
  bool CanContinue() const { return !reader_.has_failed() && output_.size() <= remaining_size_; }

  void TakeMessage(MessageType type) {
    std::string buffer;
    VarintReader tags(reader_.TakeString(GetColumn(GetTagsField(type)), remaining_size_, buffer));
    predictor_.BeginMessage(type);
    while (!tags.remaining_input().empty() && CanContinue()) {
      const uint64_t tag = tags.TakeVarint();
      AppendVarint(tag, output_);
      const FieldId field = GetFieldId(type, tag);
      const uint64_t wire_type = tag & 7;
      if (wire_type == kLengthDelimited) {
        TakeLengthDelimited(field);
      } else if (const uint64_t number = TakeNumber(field); wire_type == kVarint) {
        AppendVarint(number, output_);
      } else {
        output_.append(reinterpret_cast<const char*>(&number), wire_type == kFixed64 ? 8 : 4);
      }
    }
  }

  void TakeLengthDelimited(FieldId field) {
    const size_t size_offset = output_.size();
    output_.push_back(0);
    const FieldFormat& format = GetFieldFormat(field);
    if (format.message_type != MessageType::kNone) {
      TakeMessage(format.message_type);
    } else if (format.is_schedule_array) {
      TakeArray(field);
    } else if (!format.is_viewer) {
      output_ += reader_.TakeString(GetColumn(field), remaining_size_, text_buffer_);
    } else {
      if (reader_.TakeNumber(GetColumn(field, kChoiceVariant)) == 0) {
        viewer_ = reader_.TakeString(GetColumn(field), remaining_size_, viewer_buffer_);
      }
      output_ += viewer_;
    }
    const size_t size = output_.size() - size_offset - 1;
    if (size < 0x80) {
      output_[size_offset] = static_cast<char>(size);
      return;
    }
    std::string size_bytes;
    AppendVarint(size, size_bytes);
    output_.replace(size_offset, 1, size_bytes);
  }

  uint64_t TakeNumber(FieldId field) {
    const FieldFormat& format = GetFieldFormat(field);
    if (format.has_counter_byte) {
      const uint64_t high_bits = reader_.TakeNumber(GetColumn(field));
      return high_bits << 8 | reader_.TakeNumber(GetColumn(field, 1));
    }
    const uint64_t value = TakePredicted(field, format.is_signed, predictor_.PredictNumber(field));
    predictor_.RecordNumber(field, value);
    return format.is_signed ? EncodeZigzag(value) : value;
  }

  void TakeArray(FieldId field) {
    const ArrayFields fields(field);
    const size_t count = reader_.TakeNumber(GetColumn(fields.size));
    predictor_.BeginArray(field);
    for (size_t index = 0; index < count && CanContinue(); ++index) {
      uint64_t delta = TakePredicted(fields.GetElementField(index, count), /*is_signed=*/true,
                                     predictor_.PredictElement(field, count));
      if (fields.IsSum(index, count)) delta -= predictor_.GetElementSum(field);
      predictor_.RecordElement(field, delta);
      AppendVarint(EncodeZigzag(delta), output_);
    }
  }

  uint64_t TakePredicted(FieldId field, bool is_signed, const Predictions& predictions) {
    const uint64_t variant =
        predictions.count > 0 ? reader_.TakeNumber(GetColumn(field, kChoiceVariant)) : 0;
    if (variant > predictions.count) {
      reader_.SetFailed();
      return 0;
    }
    const uint64_t number = reader_.TakeNumber(GetColumn(field, variant));
    if (variant == 0) return is_signed ? DecodeZigzag(number) : number;
    return predictions.values[variant - 1] + DecodeZigzag(number);
  }

  ValueReader reader_;
  FieldPredictor predictor_;
  size_t remaining_size_;  // Of the present batch and the later ones.
  std::string output_;
  std::string text_buffer_;
  std::string viewer_buffer_;
  std::string_view viewer_;  // The last one.
};

}  // namespace

Status EncodeBatches(std::span<const std::string> batches, ColumnEncoder& encoder) {
  BlockEncoder block(encoder);
  for (const std::string& batch : batches) {
    if (!block.PutMessage(MessageType::kBatch, batch)) {
      return MakeError(ErrorCode::kDataLoss, "a batch is not a well-formed message");
    }
  }
  return {};
}

Result<std::vector<std::string>> DecodeBatches(const ColumnModel& model, std::string_view code,
                                               size_t batch_count, size_t total_size) {
  BlockDecoder block(model, code, total_size);
  std::vector<std::string> batches;
  while (batches.size() < batch_count && !block.has_failed()) batches.push_back(block.TakeBatch());
  if (!block.has_failed() && block.IsAtEnd()) return batches;
  return MakeError(ErrorCode::kDataLoss, "a block does not decode to {} batches of {} bytes",
                   batch_count, total_size);
}

}  // namespace wavelength
