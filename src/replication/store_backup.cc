#include "replication/store_backup.h"

#include <xxhash.h>

#include "base/number_text.h"
#include "base/quoted_text.h"
#include "replication/title_manifest.h"

namespace wavelength {
namespace {

constexpr std::string_view kSignature = "wavelength-backup 1 ";

std::string FormatHeader(std::string_view payload) {
  return fmt::format("{}{}\n", kSignature,
                     FormatHexWord(XXH3_64bits(payload.data(), payload.size())));
}

Status ValidateBackup(const pb::StoreBackup& backup) {
  for (const pb::VersionRecord& title : backup.titles()) {
    WL_RETURN_IF_ERROR(ValidateManifest(title.manifest()));
  }
  return {};
}

}  // namespace

std::string EncodeBackupFile(const pb::StoreBackup& backup) {
  const std::string payload = backup.SerializeAsString();
  return FormatHeader(payload) + payload;
}

Result<pb::StoreBackup> DecodeBackupFile(std::string_view contents) {
  if (!contents.starts_with(kSignature)) {
    return MakeInvalidArgument("not a backup: the file does not start with {}",
                               QuoteText(kSignature));
  }
  const std::string_view payload = contents.substr(contents.find('\n') + 1);
  pb::StoreBackup backup;
  if (!contents.starts_with(FormatHeader(payload)) ||
      !backup.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return MakeError(ErrorCode::kDataLoss, "the backup is truncated or damaged: wrong checksum");
  }
  WL_RETURN_IF_ERROR(ValidateBackup(backup));
  return backup;
}

Result<pb::StoreBackup> ReadBackup(const TitleStore& store) {
  WL_ASSIGN_OR_RETURN(const TitleChanges changes, store.ReadChanges(std::nullopt));
  pb::StoreBackup backup;
  for (const pb::TitleRecord& record : changes.records) {
    for (const pb::VersionRecord& version : record.versions()) {
      if (version.manifest().version() == record.current_version()) *backup.add_titles() = version;
    }
  }
  return backup;
}

Result<int> RestoreBackup(const TitleStore& store, const pb::StoreBackup& backup) {
  WL_RETURN_IF_ERROR(ValidateBackup(backup));
  std::map<std::string, const pb::VersionRecord*> versions;
  for (const pb::VersionRecord& title : backup.titles())
    versions.emplace(title.manifest().title_id(), &title);
  std::set<std::string> restored_ids;
  const auto restore_record = [&](pb::TitleRecord& record) {
    if (record.current_version() != 0) return;
    SetCurrentVersion(record, *versions.at(record.title_id()));
    restored_ids.insert(record.title_id());
  };
  for (auto version = versions.begin(); version != versions.end();) {
    std::set<std::string> title_ids;
    for (; version != versions.end() && title_ids.size() < TitleStore::kMaxUpdatedRecordCount;
         ++version) {
      title_ids.insert(version->first);
    }
    WL_RETURN_IF_ERROR(store.UpdateRecords(title_ids, restore_record));
  }
  return static_cast<int>(restored_ids.size());
}

}  // namespace wavelength
