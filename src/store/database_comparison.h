#pragma once

#include <functional>

#include "store/etcd_digest.h"
#include "store/start_policy.h"

// Finds a damaged database by comparing it with those of the other members.
namespace wavelength {

// Absent if the member cannot provide the digest of that revision.
using DigestReader =
    std::function<Result<std::optional<EtcdDigest>>(const StoreMemberState&, EtcdRevision)>;

enum class DatabaseVerdict {
  kConsistent,   // It equals each database with which it shares a revision.
  kConflicting,  // It differs from another, and may be the intact one.
  kDamaged,      // It differs from two that are equal.
};

// Judges the database of `member`. Failing members are ignored, so a conflict ends once the damaged
// member has found that it is.
Result<DatabaseVerdict> CompareDatabases(const StoreMemberState& member,
                                         std::span<const StoreMemberState> others,
                                         const DigestReader& read_digest);

}  // namespace wavelength
