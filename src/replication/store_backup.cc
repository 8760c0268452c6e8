#include "replication/store_backup.h"

#include <xxhash.h>

#include "base/number_text.h"
#include "base/quoted_text.h"
#include "replication/rights_record.h"
#include "replication/title_manifest.h"
#include "replication/title_record.h"

namespace wavelength {
namespace {

constexpr std::string_view kSignature = "wavelength-backup ";
// Version 1 has no labels and no revisions, version 2 no withdrawn titles, and version 3 no rights.
constexpr int kBackupFormatVersion = 4;
constexpr int kVersionWithoutRights = 3;

std::string FormatHeader(int format_version, std::string_view payload) {
  return fmt::format("{}{} {}\n", kSignature, format_version,
                     FormatHexWord(XXH3_64bits(payload.data(), payload.size())));
}

}  // namespace

Status ValidateBackup(const pb::StoreBackup& backup) {
  for (const pb::VersionRecord& title : backup.titles()) {
    WL_RETURN_IF_ERROR(ValidateManifest(title.manifest()));
  }
  for (const pb::TitleRecord& record : backup.withdrawn_titles()) {
    for (const pb::VersionRecord& version : record.versions())
      WL_RETURN_IF_ERROR(ValidateManifest(version.manifest()));
  }
  return {};
}

std::string EncodeBackupFile(const pb::StoreBackup& backup) {
  const std::string payload = backup.SerializeAsString();
  // Release 0.3.0 refuses a backup if and only if it would ignore rights.
  const bool has_rights =
      std::ranges::any_of(backup.titles(), HasRestriction, &pb::VersionRecord::rights) ||
      std::ranges::any_of(backup.withdrawn_titles(), HasRestriction, &pb::TitleRecord::rights);
  return FormatHeader(has_rights ? kBackupFormatVersion : kVersionWithoutRights, payload) + payload;
}

Result<pb::StoreBackup> DecodeBackupFile(std::string_view contents) {
  if (!contents.starts_with(kSignature)) {
    return MakeInvalidArgument("not a backup: the file does not start with {}",
                               QuoteText(kSignature));
  }
  const std::string_view fields = contents.substr(kSignature.size());
  const int format_version = ParseNumber<int>(fields.substr(0, fields.find(' '))).value_or(0);
  if (format_version < 1 || format_version > kBackupFormatVersion) {
    return MakeInvalidArgument("the backup has format version {}; this release reads 1 to {}",
                               format_version, kBackupFormatVersion);
  }
  const std::string_view payload = contents.substr(contents.find('\n') + 1);
  pb::StoreBackup backup;
  if (!contents.starts_with(FormatHeader(format_version, payload)) ||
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
    const pb::VersionRecord* current = FindVersion(record, record.current_version());
    if (current && !record.is_taken_down()) {
      // A higher revision than the restored one distinguishes this backup from the lost store's.
      pb::VersionRecord& title = *backup.add_titles() = *current;
      title.set_revision(record.revision() + IsRestoredRecord(record));
      if (record.has_rights()) *title.mutable_rights() = record.rights();
    } else {
      pb::TitleRecord& withdrawn = *backup.add_withdrawn_titles();
      withdrawn.set_title_id(record.title_id());
      withdrawn.set_revision(record.revision());
      if (record.has_rights()) SetRights(withdrawn, record.rights());
      if (record.has_restored_revision())
        withdrawn.set_restored_revision(record.restored_revision());
      // The record can lag behind the undo of a takedown.
      if (current) (*withdrawn.add_versions() = *current).set_revision(record.revision());
    }
  }
  return backup;
}

}  // namespace wavelength
