#include "replication/publication_log.h"

#include <fcntl.h>
#include <xxhash.h>

#include <utility>

#include "base/file.h"
#include "replication/file_type.h"
#include "replication/rights_record.h"
#include "replication/title_record.h"

namespace wavelength {
namespace {

constexpr std::string_view kSignature = "wavelength-publications 1\n";
constexpr Bytes kMaxFileSize = 4_GiB;

// A TitleRecord message of `size` bytes follows it.
struct EntryHeader {
  uint64_t size;
  uint64_t checksum;
};

void AppendEntry(const pb::TitleRecord& record, std::string& output) {
  const std::string payload = record.SerializeAsString();
  const EntryHeader header{payload.size(), XXH3_64bits(payload.data(), payload.size())};
  output.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(payload);
}

// Removes the entry from `input`, unless it is damaged or incomplete.
std::optional<pb::TitleRecord> ConsumeEntry(std::string_view& input) {
  EntryHeader header{};
  if (input.copy(reinterpret_cast<char*>(&header), sizeof(header)) != sizeof(header))
    return std::nullopt;
  const std::string_view payload = input.substr(sizeof(header), header.size);
  pb::TitleRecord record;
  if (XXH3_64bits(payload.data(), payload.size()) != header.checksum ||
      !record.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return std::nullopt;
  }
  input.remove_prefix(sizeof(header) + payload.size());
  return record;
}

}  // namespace

PublicationLog::PublicationLog(const std::filesystem::path& data_directory)
    : path_(data_directory / "publications") {
  if (std::error_code ignored; !is_regular_file(path_, ignored)) return;
  const Result<std::string> contents = ReadFile(path_, kMaxFileSize);
  if (!contents || !contents->starts_with(kSignature)) return;
  std::string_view input = std::string_view(*contents).substr(kSignature.size());
  while (const auto record = ConsumeEntry(input)) records_[record->title_id()] = *record;
  file_size_ = contents->size() - input.size();
}

void PublicationLog::AddRecord(const pb::TitleRecord& record) {
  const std::scoped_lock lock(mutex_);
  const auto [entry, is_new] = records_.try_emplace(record.title_id());
  pb::TitleRecord& logged = entry->second;
  // A controller of release 0.1.1 changes the current version without raising the revision.
  const bool is_newer =
      record.revision() == logged.revision()
          ? record.current_version() != logged.current_version() || IsNewerRecord(record, logged)
          : record.revision() > logged.revision();
  if (!is_new && !is_newer) return;
  // A record of a store that is not restored yet lacks the rights that the lost store had.
  pb::TitleRecord former = std::exchange(logged, record);
  if (former.has_rights()) {
    logged.mutable_rights()->Swap(former.mutable_rights());
    SetRights(logged, record.rights());
  }
  AppendEntry(logged, pending_entries_);
}

Status PublicationLog::Sync() {
  const std::scoped_lock lock(mutex_);
  if (pending_entries_.empty() && (records_.empty() || HasExpectedSize())) return {};
  WL_RETURN_IF_ERROR(WritePendingEntries());
  pending_entries_ = std::string();
  return {};
}

std::optional<pb::TitleRecord> PublicationLog::FindNewerRecord(
    const pb::TitleRecord& record) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = records_.find(record.title_id());
  if (entry == records_.end() || !IsNewerRecord(entry->second, record)) return std::nullopt;
  return entry->second;
}

void PublicationLog::CopyRecords(pb::OriginInventory& inventory) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [title_id, record] : records_) *inventory.add_records() = record;
}

bool PublicationLog::HasExpectedSize() const {
  std::error_code ignored;
  return file_size_ > 0 && file_size(path_, ignored) == file_size_;
}

Status PublicationLog::WritePendingEntries() {
  if (HasExpectedSize()) {
    WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path_, O_WRONLY | O_APPEND | O_DSYNC));
    WL_RETURN_IF_ERROR(WriteAll(file.get(), pending_entries_));
    file_size_ += pending_entries_.size();
    return {};
  }
  std::string contents(kSignature);
  for (const auto& [title_id, record] : records_) AppendEntry(record, contents);
  WL_RETURN_IF_ERROR(RemoveIfOtherType(path_, std::filesystem::file_type::regular));
  WL_RETURN_IF_ERROR(WriteFileAtomically(path_, contents));
  file_size_ = contents.size();
  return {};
}

}  // namespace wavelength
