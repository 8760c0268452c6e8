#pragma once

#include <string>
#include <string_view>

#include "replication/title_store.h"

// Backups of the title records, the only data in the store that cannot be recreated; see
// docs/store.md.
namespace wavelength {

Status ValidateBackup(const pb::StoreBackup& backup);

std::string EncodeBackupFile(const pb::StoreBackup& backup);
// Checks the checksum and every manifest.
Result<pb::StoreBackup> DecodeBackupFile(std::string_view contents);

// Blocks.
Result<pb::StoreBackup> ReadBackup(const TitleStore& store);

}  // namespace wavelength
