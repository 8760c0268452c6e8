#pragma once

#include "store/etcd_digest.h"

namespace wavelength {

// Fails if the Raft log of a stopped member contradicts the applied index of its database. etcd
// would skip writes or repeat them, and the digests would differ only once it has started. The
// index is correct if it includes the entry that made the last revision, and no later one that
// would change the database.
Status VerifyAppliedIndex(const std::filesystem::path& etcd_directory, const EtcdHistory& history);

}  // namespace wavelength
