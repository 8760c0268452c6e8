#pragma once

#include <string>
#include <string_view>

#include "replication/title_store.h"

// Backups of the title records, the only data in the store that cannot be recreated; see
// docs/store.md.
namespace wavelength {

std::string EncodeBackupFile(const pb::StoreBackup& backup);
// Checks the checksum and every manifest.
Result<pb::StoreBackup> DecodeBackupFile(std::string_view contents);

// Reads one revision. Blocks.
Result<pb::StoreBackup> ReadBackup(const TitleStore& store);

// Publishes each title of `backup` that has no current version, and returns their number. Blocks.
Result<int> RestoreBackup(const TitleStore& store, const pb::StoreBackup& backup);

}  // namespace wavelength
