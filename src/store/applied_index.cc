#include "store/applied_index.h"

#include <algorithm>
#include <ranges>

#include "protocol/etcd.pb.h"
#include "store/etcd_wal.h"
#include "store/proto_fields.h"

namespace wavelength {
namespace {

using pb::etcd::Comparison;
using pb::etcd::Operation;

// From etcd's InternalRaftRequest.
constexpr int kPutField = 4;
constexpr int kDeletionField = 5;
constexpr int kTransactionField = 6;
constexpr int kLeaseRevocationField = 9;
constexpr int kAlarmField = 10;

struct LogEntry {
  uint64_t index = 0;
  pb::etcd::TransactionRequest transaction;  // Without the values of its puts.
  bool may_be_last_change = false;
  bool is_alarm = false;
};

EtcdKeyRange GetKeys(const auto& message) { return {message.key(), message.range_end()}; }

// A single put or deletion is a transaction without comparisons.
pb::etcd::TransactionRequest ParseTransaction(const ProtoFields& request) {
  pb::etcd::TransactionRequest transaction;
  bool is_valid = true;
  if (const std::string* bytes = request.FindBytes(kTransactionField))
    is_valid = transaction.ParseFromString(*bytes);
  if (const std::string* bytes = request.FindBytes(kPutField))
    is_valid = transaction.add_on_success()->mutable_put()->ParseFromString(*bytes);
  if (const std::string* bytes = request.FindBytes(kDeletionField))
    is_valid = transaction.add_on_success()->mutable_deletion()->ParseFromString(*bytes);
  if (!is_valid) transaction.Clear();
  return transaction;
}

bool MakesChange(const Operation& operation, const EtcdHistory::LastChange& change) {
  if (change.value)
    return operation.put().key() == change.key && operation.put().value() == *change.value;
  return operation.has_deletion() && ContainsKey(GetKeys(operation.deletion()), change.key);
}

LogEntry ParseEntry(uint64_t index, const std::string& bytes,
                    const EtcdHistory::LastChange& last_change) {
  ProtoFields request;
  if (!request.Parse(bytes)) return {.index = index};
  LogEntry entry{
      .index = index,
      .transaction = ParseTransaction(request),
      .may_be_last_change = !last_change.value && request.FindBytes(kLeaseRevocationField),
      .is_alarm = request.FindBytes(kAlarmField) != nullptr};
  for (auto* branch :
       {entry.transaction.mutable_on_success(), entry.transaction.mutable_on_failure()}) {
    for (Operation& operation : *branch) {
      entry.may_be_last_change |= MakesChange(operation, last_change);
      if (operation.has_put()) std::string().swap(*operation.mutable_put()->mutable_value());
    }
  }
  return entry;
}

// False for the kinds of comparison that EtcdClient does not use.
bool IsSatisfied(const Comparison& comparison, const EtcdHistory& history) {
  const bool is_negated = comparison.relation() == Comparison::NOT_EQUAL;
  if (comparison.target() != Comparison::MOD_REVISION) return false;
  if (!is_negated && comparison.relation() != Comparison::EQUAL) return false;
  std::vector<EtcdRevision> revisions = history.ListRevisions(GetKeys(comparison));
  if (revisions.empty()) revisions.push_back(0);
  return std::ranges::all_of(revisions, [&](EtcdRevision revision) {
    return (revision == comparison.revision()) != is_negated;
  });
}

// Whether the transaction would certainly add a revision to `history`.
bool WouldChangeDatabase(const pb::etcd::TransactionRequest& transaction,
                         const EtcdHistory& history) {
  const auto is_satisfied = [&](const Comparison& test) { return IsSatisfied(test, history); };
  const auto has_effect = [&](const Operation& operation) {
    if (operation.has_deletion())
      return !history.ListRevisions(GetKeys(operation.deletion())).empty();
    // A put with a lease, which is an unknown field, fails if that has expired.
    const pb::etcd::PutRequest& put = operation.put();
    return operation.has_put() && put.GetReflection()->GetUnknownFields(put).empty();
  };
  return std::ranges::all_of(transaction.comparisons(), is_satisfied) &&
         std::ranges::any_of(transaction.on_success(), has_effect);
}

}  // namespace

Status VerifyAppliedIndex(const std::filesystem::path& etcd_directory, const EtcdHistory& history) {
  if (!history.last_change()) return {};
  const uint64_t applied_index = history.applied_index();
  std::vector<LogEntry> entries;  // Consecutive.
  VisitRaftEntries(etcd_directory, applied_index, [&](uint64_t index, const std::string& request) {
    while (!entries.empty() && entries.back().index + 1 != index) entries.pop_back();
    entries.push_back(ParseEntry(index, request, *history.last_change()));
  });
  // The log lacks that entry if the database has come with a snapshot.
  if (entries.empty() || entries.back().index < applied_index ||
      entries.front().index > std::max<uint64_t>(applied_index, 1)) {
    return {};
  }
  const auto unapplied = std::ranges::upper_bound(entries, applied_index, {}, &LogEntry::index);
  for (auto entry = unapplied; entry != entries.begin();) {
    if ((--entry)->may_be_last_change) return {};
    if (!WouldChangeDatabase(entry->transaction, history)) continue;
    if (history.has_alarm() || std::any_of(entry, entries.end(), std::mem_fn(&LogEntry::is_alarm)))
      return {};
    return MakeError(ErrorCode::kDataLoss, "its applied index is {}, but it contradicts entry {}",
                     applied_index, entry->index);
  }
  const auto source =
      std::ranges::find(unapplied, entries.end(), true, &LogEntry::may_be_last_change);
  if (source == entries.end()) return {};
  return MakeError(ErrorCode::kDataLoss, "its applied index is {}, but it has applied entry {}",
                   applied_index, source->index);
}

}  // namespace wavelength
