#include "store/etcd_wal.h"

#include <google/protobuf/unknown_field_set.h>

#include <fstream>
#include <optional>
#include <ranges>

#include "base/file.h"

namespace wavelength {
namespace {

using google::protobuf::UnknownField;
using google::protobuf::UnknownFieldSet;

// From etcd's walpb.Record and raftpb.Entry.
constexpr int kRecordTypeField = 1;
constexpr int kRecordDataField = 3;
constexpr uint64_t kEntryRecordType = 2;
constexpr int kEntryTermField = 2;
constexpr int kEntryIndexField = 3;
constexpr uint64_t kMaxRecordSize = 16 << 20;

const UnknownField* FindField(const UnknownFieldSet& message, int number, UnknownField::Type type) {
  for (int index = 0; index < message.field_count(); ++index) {
    const UnknownField& field = message.field(index);
    if (field.number() == number && field.type() == type) return &field;
  }
  return nullptr;
}

uint64_t GetVarint(const UnknownFieldSet& message, int number) {
  const UnknownField* field = FindField(message, number, UnknownField::TYPE_VARINT);
  return field != nullptr ? field->varint() : 0;
}

// A frame is a 56-bit size, a byte that holds the padding size, the record and the padding.
std::optional<std::string> ReadRecord(std::istream& segment) {
  uint64_t header = 0;
  if (!segment.read(reinterpret_cast<char*>(&header), sizeof header)) return std::nullopt;
  header = le64toh(header);
  const uint64_t size = header & ((uint64_t{1} << 56) - 1);
  if (size == 0 || size > kMaxRecordSize) return std::nullopt;
  std::string record(size, '\0');
  if (!segment.read(record.data(), std::ssize(record))) return std::nullopt;
  segment.ignore(static_cast<std::streamsize>(header >> 56 & 7));
  return record;
}

std::optional<RaftPosition> ReadLastEntry(const std::filesystem::path& path) {
  std::ifstream segment(path, std::ios::binary);
  std::optional<RaftPosition> position;
  while (const std::optional<std::string> bytes = ReadRecord(segment)) {
    UnknownFieldSet record;
    if (!record.ParseFromString(*bytes)) break;
    if (GetVarint(record, kRecordTypeField) != kEntryRecordType) continue;
    const auto* data = FindField(record, kRecordDataField, UnknownField::TYPE_LENGTH_DELIMITED);
    UnknownFieldSet entry;
    if (data == nullptr || !entry.ParseFromString(data->length_delimited())) break;
    position = {GetVarint(entry, kEntryTermField), GetVarint(entry, kEntryIndexField)};
  }
  return position;
}

}  // namespace

RaftPosition ReadLastRaftPosition(const std::filesystem::path& etcd_directory) {
  const auto paths = ListDirectory(etcd_directory / "member" / "wal");
  if (!paths) return {};
  for (const std::filesystem::path& path : *paths | std::views::reverse) {
    if (path.extension() != ".wal") continue;
    if (const std::optional<RaftPosition> position = ReadLastEntry(path)) return *position;
  }
  return {};
}

}  // namespace wavelength
