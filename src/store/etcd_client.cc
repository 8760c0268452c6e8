#include "store/etcd_client.h"

#include <xxhash.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <set>
#include <unordered_set>

#include "net/async_event.h"
#include "protocol/etcd.pb.h"
#include "store/etcd_json.h"
#include "store/value_checksum.h"

namespace wavelength {
namespace {

using namespace etcd_json;

void EncodeKeys(const EtcdKeyRange& keys, auto& message) {
  message.set_key(keys.begin);
  message.set_range_end(keys.end);
}

pb::etcd::TransactionRequest EncodeTransaction(const EtcdTransaction& transaction) {
  using pb::etcd::Comparison;
  pb::etcd::TransactionRequest request;
  for (const EtcdCondition& condition : transaction.conditions) {
    Comparison& comparison = *request.add_comparisons();
    EncodeKeys(condition.keys, comparison);
    comparison.set_target(Comparison::MOD_REVISION);
    comparison.set_relation(condition.is_negated ? Comparison::NOT_EQUAL : Comparison::EQUAL);
    comparison.set_revision(condition.revision);
  }
  for (const EtcdEntry& entry : transaction.puts) {
    pb::etcd::PutRequest& put = *request.add_on_success()->mutable_put();
    put.set_key(entry.key);
    put.set_value(entry.value);
    request.add_on_failure()->mutable_read()->set_key(entry.key);
  }
  for (const EtcdKeyRange& keys : transaction.deletions) {
    EncodeKeys(keys, *request.add_on_success()->mutable_deletion());
  }
  return request;
}

EtcdPage DecodePage(pb::etcd::RangeReply reply) {
  EtcdPage page{.has_more = reply.has_more_entries(), .store_revision = reply.header().revision()};
  for (pb::etcd::Entry& entry : *reply.mutable_entries()) {
    page.entries.push_back({entry.key(), std::move(*entry.mutable_value()), entry.mod_revision()});
  }
  return page;
}

bool MatchesChecksums(const pb::etcd::RangeReply& reply) {
  return std::ranges::all_of(reply.entries(), [](const pb::etcd::Entry& entry) {
    return MatchesChecksum(entry.key(), entry.value());
  });
}

bool HasAllChecksums(const pb::etcd::RangeReply& reply) {
  return std::ranges::all_of(reply.entries(), HasChecksum, &pb::etcd::Entry::value);
}

std::string SerializeEntries(const pb::etcd::RangeReply& reply) {
  std::string contents;
  for (const pb::etcd::Entry& entry : reply.entries()) entry.AppendToString(&contents);
  return contents;
}

// The members that have recently failed their last read for a comparison. Thread-safe.
class SilentMembers {
 public:
  bool Contains(size_t index) const {
    const std::scoped_lock lock(mutex_);
    const auto entry = failure_times_.find(index);
    return entry != failure_times_.end() && ReadClock() - entry->second < kFailureLifetime;
  }

  void RecordResult(size_t index, bool has_answered) {
    const std::scoped_lock lock(mutex_);
    if (has_answered) {
      failure_times_.erase(index);
    } else {
      failure_times_[index] = ReadClock();
    }
  }

 private:
  // A member that has recovered can take longer than kSilentMemberTimeout for every reply.
  static constexpr Duration kFailureLifetime = 30s;

  mutable std::mutex mutex_;
  std::map<size_t, Instant> failure_times_;  // By index.
};

// How long a comparison without a sign of damage waits for the members of SilentMembers.
constexpr Duration kSilentMemberTimeout = 100ms;

struct MemberReplies {
  std::shared_ptr<SilentMembers> silent_members;
  std::set<size_t> awaited_indexes;  // The members that are not silent and have yet to reply.
  std::vector<Result<pb::etcd::RangeReply>> results;  // In the order of arrival.
  AsyncEvent arrival;
};

Task<> ReadMemberReply(EtcdGateway gateway, size_t index, pb::etcd::RangeRequest request,
                       Duration timeout, std::shared_ptr<MemberReplies> replies) {
  auto reply = co_await gateway.ReadRangeFromMember(index, request, timeout);
  replies->silent_members->RecordResult(index, reply.has_value());
  replies->awaited_indexes.erase(index);
  replies->results.push_back(std::move(reply));
  replies->arrival.Notify();
}

// Replaces `first_reply`, in which a checksum is missing or wrong. One is wrong on a damaged disk,
// or on all disks if release 0.2.0 has changed the value.
Task<Result<pb::etcd::RangeReply>> ReadIntactRange(const EtcdGateway& gateway,
                                                   const pb::etcd::RangeRequest& request,
                                                   const EtcdQuery& query,
                                                   pb::etcd::RangeReply first_reply,
                                                   std::shared_ptr<SilentMembers> silent_members) {
  // A silent member must not delay the others' replies.
  const auto replies = std::make_shared<MemberReplies>();
  replies->silent_members = silent_members;
  const Executor executor = co_await kCurrentExecutor;
  for (size_t index = 0; index < gateway.GetMemberCount(); ++index) {
    if (!silent_members->Contains(index)) replies->awaited_indexes.insert(index);
    SpawnTask(executor, ReadMemberReply(gateway, index, request, query.timeout, replies));
  }
  std::map<std::string, size_t> counts_by_contents;
  const auto is_first_reply_undisputed = [&] {
    return counts_by_contents.size() == counts_by_contents.count(SerializeEntries(first_reply)) &&
           MatchesChecksums(first_reply);
  };
  for (size_t index = 0; index < gateway.GetMemberCount(); ++index) {
    while (index == replies->results.size()) {
      if (!replies->awaited_indexes.empty() || !is_first_reply_undisputed()) {
        co_await replies->arrival.WaitIndefinitely();
        continue;
      }
      const bool has_arrived = co_await replies->arrival.Wait(kSilentMemberTimeout);
      if (!has_arrived) co_return first_reply;
    }
    Result<pb::etcd::RangeReply> reply = std::move(replies->results[index]);
    if (!reply) continue;
    const bool matches_checksums = MatchesChecksums(*reply);
    if (!matches_checksums && query.rejects_wrong_checksums) continue;
    // Damage can also remove a key from the range.
    const bool is_intact =
        matches_checksums && HasAllChecksums(*reply) && !reply->entries().empty();
    if (is_intact || ++counts_by_contents[SerializeEntries(*reply)] > gateway.GetMemberCount() / 2)
      co_return reply;
  }
  // The endpoints can be outdated or cut off, and nothing indicates damage.
  if (is_first_reply_undisputed()) co_return first_reply;
  co_return MakeError(
      ErrorCode::kUnavailable,
      "no member of the store has answered with an intact value of the keys from {}",
      request.key());
}

bool IsCommitted(const EtcdTransaction& transaction, const pb::etcd::TransactionReply& reply) {
  if (reply.succeeded()) return true;
  const auto is_applied = [](const EtcdEntry& put, const pb::etcd::OperationReply& operation) {
    const auto& entries = operation.read().entries();
    return !entries.empty() && entries[0].value() == put.value;
  };
  return !transaction.puts.empty() &&
         std::ranges::equal(transaction.puts, reply.replies(), is_applied);
}

}  // namespace

// The hashes of entries without a checksum that have passed a comparison of the members, so that a
// poll of an unchanged entry takes one request. Thread-safe.
class EtcdClient::ConfirmedEntries {
 public:
  const std::shared_ptr<SilentMembers>& silent_members() const { return silent_members_; }

  void AddEntries(const pb::etcd::RangeReply& reply) {
    const std::scoped_lock lock(mutex_);
    if (hashes_.size() > kMaxEntryCount) hashes_.clear();
    for (const pb::etcd::Entry& entry : reply.entries()) {
      if (!HasChecksum(entry.value())) hashes_.insert(HashEntry(entry));
    }
  }

  // Whether each entry has a checksum or was added.
  bool CoversEntries(const pb::etcd::RangeReply& reply) const {
    const std::scoped_lock lock(mutex_);
    return std::ranges::all_of(reply.entries(), [this](const pb::etcd::Entry& entry) {
      return HasChecksum(entry.value()) || hashes_.contains(HashEntry(entry));
    });
  }

 private:
  static constexpr size_t kMaxEntryCount = 4096;

  static uint64_t HashEntry(const pb::etcd::Entry& entry) {
    const std::string bytes = entry.SerializeAsString();
    return XXH3_64bits(bytes.data(), bytes.size());
  }

  const std::shared_ptr<SilentMembers> silent_members_ = std::make_shared<SilentMembers>();
  mutable std::mutex mutex_;
  std::unordered_set<uint64_t> hashes_;
};

EtcdKeyRange EtcdKeyRange::FromPrefix(const std::string& prefix) {
  EtcdKeyRange keys{prefix, prefix};
  ++keys.end.back();
  return keys;
}

EtcdEntry MakeChecksummedEntry(std::string key, std::string message) {
  std::string value = AppendChecksum(key, std::move(message));
  return {std::move(key), std::move(value)};
}

size_t ChooseNextPageSize(const EtcdPage& page) {
  constexpr Bytes kTargetPageBytes = 1_MiB;
  size_t byte_count = 1;
  for (const EtcdEntry& entry : page.entries) byte_count += entry.value.size();
  return std::clamp(page.entries.size() * kTargetPageBytes.count() / byte_count, kMinEtcdPageSize,
                    kMaxEtcdPageSize);
}

EtcdClient::EtcdClient(EtcdEndpoints endpoints)
    : gateway_(std::move(endpoints)), confirmed_entries_(std::make_shared<ConfirmedEntries>()) {}

Task<Result<EtcdPage>> EtcdClient::ReadPage(EtcdQuery query) const {
  pb::etcd::RangeRequest request;
  EncodeKeys(query.keys, request);
  request.set_limit(query.page_size);
  request.set_revision(query.revision);
  request.set_keys_only(query.omits_values);
  request.set_serializable(query.is_local);
  WL_CO_ASSIGN_OR_RETURN(auto reply, co_await gateway_.ReadRange(request, query.timeout));
  if (query.is_local) co_return DecodePage(std::move(reply));
  const EtcdRevision store_revision = reply.header().revision();
  const bool has_unchecked_values = !query.omits_values && gateway_.GetMemberCount() > 1 &&
                                    !confirmed_entries_->CoversEntries(reply);
  if (has_unchecked_values || !MatchesChecksums(reply)) {
    if (query.revision == 0) request.set_revision(store_revision);
    WL_CO_ASSIGN_OR_RETURN(reply,
                           co_await ReadIntactRange(gateway_, request, query, std::move(reply),
                                                    confirmed_entries_->silent_members()));
    confirmed_entries_->AddEntries(reply);
  }
  EtcdPage page = DecodePage(std::move(reply));
  page.store_revision = store_revision;
  for (EtcdEntry& entry : page.entries) RemoveChecksum(entry.value);
  co_return page;
}

Task<Status> EtcdClient::VisitEntries(EtcdQuery query,
                                      std::function<Status(EtcdEntry)> visit) const {
  for (bool has_more = true; has_more;) {
    WL_CO_ASSIGN_OR_RETURN(EtcdPage page, co_await ReadPage(query));
    has_more = page.has_more;
    for (EtcdEntry& entry : page.entries) {
      query.keys.begin = entry.key + '\0';
      WL_CO_RETURN_IF_ERROR(visit(std::move(entry)));
    }
  }
  co_return Status();
}

Task<Status> EtcdClient::CommitTransaction(EtcdTransaction transaction) const {
  const pb::etcd::TransactionRequest request = EncodeTransaction(transaction);
  WL_CO_ASSIGN_OR_RETURN(const auto reply, co_await gateway_.ExecuteTransaction(request));
  if (IsCommitted(transaction, reply)) co_return Status();
  co_return MakeError(ErrorCode::kConflict, "another writer changed a key of the transaction");
}

Task<Status> EtcdClient::PutExpiring(EtcdEntry entry, std::chrono::seconds lifetime) const {
  boost::json::object grant;
  grant["TTL"] = lifetime.count();
  WL_CO_ASSIGN_OR_RETURN(const auto lease, co_await gateway_.CallMethod("lease/grant", grant));
  boost::json::object put;
  put["key"] = EncodeBytes(entry.key);
  put["value"] = EncodeBytes(entry.value);
  put["lease"] = GetString(lease, "ID");
  WL_CO_RETURN_IF_ERROR(co_await gateway_.CallMethod("kv/put", put));
  co_return Status();
}

Task<Result<Bytes>> EtcdClient::ReadUsedSize() const {
  const boost::json::object request;
  WL_CO_ASSIGN_OR_RETURN(const auto status,
                         co_await gateway_.CallMethod("maintenance/status", request));
  co_return Bytes(static_cast<int64_t>(GetInteger(status, "dbSizeInUse")));
}

}  // namespace wavelength
