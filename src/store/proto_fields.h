#pragma once

#include <google/protobuf/unknown_field_set.h>

#include <string>

namespace wavelength {

// The top-level fields of a Protocol Buffers message that this project has no type for.
class ProtoFields {
 public:
  bool Parse(const std::string& bytes) { return fields_.ParseFromString(bytes); }

  // 0 if the field is absent.
  uint64_t GetVarint(int number) const {
    const Field* field = FindField(number, Field::TYPE_VARINT);
    return field != nullptr ? field->varint() : 0;
  }

  // The contents of a string or a nested message, or null.
  const std::string* FindBytes(int number) const {
    const Field* field = FindField(number, Field::TYPE_LENGTH_DELIMITED);
    return field != nullptr ? &field->length_delimited() : nullptr;
  }

 private:
  using Field = google::protobuf::UnknownField;

  const Field* FindField(int number, Field::Type type) const {
    for (int index = 0; index < fields_.field_count(); ++index) {
      const Field& field = fields_.field(index);
      if (field.number() == number && field.type() == type) return &field;
    }
    return nullptr;
  }

  google::protobuf::UnknownFieldSet fields_;
};

}  // namespace wavelength
