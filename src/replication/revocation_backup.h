#pragma once

#include <mutex>
#include <set>

#include "replication/replication_context.h"

// The origins' copies of the revocations, from which a restore recovers them.
namespace wavelength {

inline constexpr char kRevocationsPath[] = "/v1/revocations";

// An origin's copy; docs/replication.md has the format. Thread-safe, and its methods block.
class RevocationFile {
 public:
  explicit RevocationFile(const std::filesystem::path& data_directory)
      : path_(data_directory / "revocations") {}

  // A missing or damaged file has none.
  pb::Revocations ReadRevocations() const;
  // Keeps the nodes that `revocations` lacks, as it does after a loss of the store.
  Status MergeRevocations(const pb::Revocations& revocations);

 private:
  const std::filesystem::path path_;
  std::mutex mutex_;
};

// Omits the revoked origins, and fails unless one of the others has stored them. Blocks.
Status SendRevocationsToOrigins(ReplicationContext& context, const OriginAddressMap& origins,
                                const pb::Revocations& revocations, Duration timeout);

// The nodes that `backup` or another origin has as revoked, unless the origins that are not among
// those agree on an undo, and `backup` has no later revocation. Empty if there are origins and none
// answers. Blocks.
std::set<std::string> CollectRevokedNodes(ReplicationContext& context,
                                          const OriginAddressMap& origins,
                                          const pb::Revocations& backup);

}  // namespace wavelength
