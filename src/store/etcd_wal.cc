#include "store/etcd_wal.h"

#include <fstream>
#include <optional>
#include <ranges>

#include "base/file.h"
#include "base/number_text.h"
#include "store/proto_fields.h"

namespace wavelength {
namespace {

// From etcd's walpb.Record, walpb.Snapshot and raftpb.Entry.
constexpr int kRecordTypeField = 1;
constexpr int kRecordDataField = 3;
constexpr uint64_t kEntryRecordType = 2;
constexpr uint64_t kSnapshotRecordType = 5;
constexpr int kSnapshotIndexField = 1;
constexpr int kTermField = 2;
constexpr int kEntryTypeField = 1;
constexpr int kEntryIndexField = 3;
constexpr int kEntryDataField = 4;
constexpr uint64_t kMaxRecordSize = 16 << 20;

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

// Visits the entries of one file. Returns the position of its last entry, or of a later snapshot.
RaftPosition ReadSegment(const std::filesystem::path& path, const RaftEntryVisitor& visit) {
  std::ifstream segment(path, std::ios::binary);
  RaftPosition position;
  while (const std::optional<std::string> bytes = ReadRecord(segment)) {
    ProtoFields record;
    if (!record.Parse(*bytes)) break;
    const uint64_t type = record.GetVarint(kRecordTypeField);
    if (type != kEntryRecordType && type != kSnapshotRecordType) continue;
    const std::string* data = record.FindBytes(kRecordDataField);
    ProtoFields fields;
    if (data == nullptr || !fields.Parse(*data)) break;
    const uint64_t term = fields.GetVarint(kTermField);
    if (type == kSnapshotRecordType) {
      position = std::max(position, RaftPosition{term, fields.GetVarint(kSnapshotIndexField)});
      continue;
    }
    position = {term, fields.GetVarint(kEntryIndexField)};
    const std::string* request = fields.FindBytes(kEntryDataField);
    const bool has_request = request != nullptr && fields.GetVarint(kEntryTypeField) == 0;
    visit(position.index, has_request ? *request : std::string());
  }
  return position;
}

// Oldest first. Each is named SEQUENCE-INDEX.wal, after the index of its first entry.
std::vector<std::filesystem::path> ListSegments(const std::filesystem::path& etcd_directory) {
  auto paths = ListDirectory(etcd_directory / "member" / "wal");
  if (!paths) return {};
  std::erase_if(*paths, [](const auto& path) { return path.extension() != ".wal"; });
  return *std::move(paths);
}

uint64_t GetFirstIndex(const std::filesystem::path& segment) {
  const std::string name = segment.stem();
  return ParseHexWord(name.substr(name.find('-') + 1)).value_or(0);
}

}  // namespace

RaftPosition ReadLastRaftPosition(const std::filesystem::path& etcd_directory) {
  const std::vector<std::filesystem::path> segments = ListSegments(etcd_directory);
  RaftPosition position;
  for (const std::filesystem::path& path : segments | std::views::reverse) {
    bool has_entry = false;
    position = std::max(position,
                        ReadSegment(path, [&](uint64_t, const std::string&) { has_entry = true; }));
    if (has_entry) break;
  }
  return position;
}

void VisitRaftEntries(const std::filesystem::path& etcd_directory, uint64_t index,
                      const RaftEntryVisitor& visit) {
  const std::vector<std::filesystem::path> segments = ListSegments(etcd_directory);
  for (auto path = segments.begin(); path != segments.end(); ++path) {
    const auto next = std::next(path);
    if (next == segments.end() || GetFirstIndex(*next) > index) ReadSegment(*path, visit);
  }
}

}  // namespace wavelength
