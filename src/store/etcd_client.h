#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "store/etcd_gateway.h"

namespace wavelength {

// etcd's counter of modifications.
using EtcdRevision = uint64_t;

// The keys in [begin, end), or only `begin` if `end` is empty.
struct EtcdKeyRange {
  // `prefix` must end in an ASCII character.
  static EtcdKeyRange FromPrefix(const std::string& prefix);

  std::string begin;
  std::string end;
};

struct EtcdEntry {
  std::string key;
  std::string value;
  EtcdRevision revision = 0;  // Of its last modification. Ignored in a put.
};

// For a put of a serialized protobuf message, with a checksum that reads verify and remove.
EtcdEntry MakeChecksummedEntry(std::string key, std::string message);

struct EtcdQuery {
  EtcdKeyRange keys;
  size_t page_size = 1000;
  EtcdRevision revision = 0;  // Reads the state at that revision; 0 for the current one.
  bool omits_values = false;
  bool is_local = false;  // Reads exactly what one member has, even without a quorum.
  // Release 0.2.0 never changes these values, so a wrong checksum is damage even on every member.
  bool rejects_wrong_checksums = false;

  Duration timeout = EtcdGateway::kDefaultTimeout;  // For each page.
};

struct EtcdPage {
  std::vector<EtcdEntry> entries;  // Sorted by key.
  bool has_more = false;
  EtcdRevision store_revision = 0;
};

// etcd limits a page by its entry count only, and a value has between 16 bytes and 1 MiB.
inline constexpr size_t kMinEtcdPageSize = 4;
inline constexpr size_t kMaxEtcdPageSize = 256;
// The entry count of a page of about 1 MiB, if its values are like those of `page`.
size_t ChooseNextPageSize(const EtcdPage& page);

// Holds if each key of the range has that revision, which is 0 for a missing key.
struct EtcdCondition {
  EtcdKeyRange keys;
  EtcdRevision revision = 0;
  bool is_negated = false;
};

struct EtcdTransaction {
  std::vector<EtcdCondition> conditions;
  std::vector<EtcdEntry> puts;
  std::vector<EtcdKeyRange> deletions;
};

// etcd's key-value operations. Thread-safe and tied to no executor; copies share their connections.
// Errors are those of EtcdGateway.
class EtcdClient {
 public:
  explicit EtcdClient(EtcdEndpoints endpoints);

  // Reads are linearizable, so they need a quorum. After a wrong or missing checksum, the page
  // comes from a member with correct ones, or from a majority.
  Task<Result<EtcdPage>> ReadPage(EtcdQuery query) const;
  // Passes every entry to `visit`, and stops at its first error. Without `query.revision`, each
  // page is current when it is read. With it, the call fails once etcd has compacted that revision.
  Task<Status> VisitEntries(EtcdQuery query, std::function<Status(EtcdEntry)> visit) const;

  // Applies the transaction atomically if all its conditions hold. Otherwise returns kConflict,
  // unless the key of every put already has its value, which means that an earlier execution
  // of the same transaction succeeded.
  Task<Status> CommitTransaction(EtcdTransaction transaction) const;

  // etcd deletes the entry after `lifetime`, or later if its leader changes.
  Task<Status> PutExpiring(EtcdEntry entry, std::chrono::seconds lifetime) const;

  // The bytes in use in one member's database, with the history that it has not compacted yet.
  Task<Result<Bytes>> ReadUsedSize() const;

 private:
  class ConfirmedEntries;

  EtcdGateway gateway_;
  std::shared_ptr<ConfirmedEntries> confirmed_entries_;
};

}  // namespace wavelength
