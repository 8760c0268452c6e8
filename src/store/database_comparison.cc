#include "store/database_comparison.h"

#include <map>

namespace wavelength {
namespace {

enum class Relation { kUnknown, kEqual, kDifferent };

class DigestComparer {
 public:
  explicit DigestComparer(const DigestReader& read_digest) : read_digest_(read_digest) {}

  Result<Relation> CompareMembers(const StoreMemberState& first, const StoreMemberState& second,
                                  EtcdRevision revision) {
    if (revision == 0 || second.is_failing) return Relation::kUnknown;
    WL_ASSIGN_OR_RETURN(const auto first_digest, GetDigest(first, revision));
    if (!first_digest) return Relation::kUnknown;
    WL_ASSIGN_OR_RETURN(const auto second_digest, GetDigest(second, revision));
    if (!second_digest) return Relation::kUnknown;
    return first_digest == second_digest ? Relation::kEqual : Relation::kDifferent;
  }

  // Whether `witness` has the contents of `rival` in which `member` differs from it.
  Result<bool> IsOutvoted(const StoreMemberState& member, const StoreMemberState& rival,
                          const StoreMemberState& witness) {
    const EtcdRevision revision = std::min(rival.revision, witness.revision);
    WL_ASSIGN_OR_RETURN(const Relation support, CompareMembers(rival, witness, revision));
    if (support != Relation::kEqual) return false;
    if (revision >= std::min(member.revision, rival.revision)) return true;
    WL_ASSIGN_OR_RETURN(const Relation relation, CompareMembers(member, rival, revision));
    return relation == Relation::kDifferent;
  }

 private:
  Result<std::optional<EtcdDigest>> GetDigest(const StoreMemberState& member,
                                              EtcdRevision revision) {
    const std::pair key(member.name, revision);
    if (const auto known = digests_.find(key); known != digests_.end()) return known->second;
    WL_ASSIGN_OR_RETURN(digests_[key], read_digest_(member, revision));
    return digests_[key];
  }

  const DigestReader& read_digest_;
  std::map<std::pair<std::string, EtcdRevision>, std::optional<EtcdDigest>> digests_;
};

}  // namespace

Result<DatabaseVerdict> CompareDatabases(const StoreMemberState& member,
                                         std::span<const StoreMemberState> others,
                                         const DigestReader& read_digest) {
  DigestComparer comparer(read_digest);
  DatabaseVerdict verdict = DatabaseVerdict::kConsistent;
  for (const StoreMemberState& rival : others) {
    WL_ASSIGN_OR_RETURN(
        const Relation relation,
        comparer.CompareMembers(member, rival, std::min(member.revision, rival.revision)));
    if (relation != Relation::kDifferent) continue;
    verdict = DatabaseVerdict::kConflicting;
    for (const StoreMemberState& witness : others) {
      if (&witness == &rival) continue;
      WL_ASSIGN_OR_RETURN(const bool is_outvoted, comparer.IsOutvoted(member, rival, witness));
      if (is_outvoted) return DatabaseVerdict::kDamaged;
    }
  }
  return verdict;
}

}  // namespace wavelength
