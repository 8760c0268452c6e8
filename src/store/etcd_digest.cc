#include "store/etcd_digest.h"

#include <xxhash.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <span>

#include "protocol/etcd.pb.h"
#include "store/bolt_file.h"

namespace wavelength {
namespace {

// A revision on disk is two big-endian 64-bit numbers with a separator. A deletion has a suffix.
constexpr size_t kRevisionSize = 17;

uint64_t HashBytes(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

EtcdDigest HashEntry(std::string_view key, std::string_view value, EtcdRevision revision) {
  return HashBytes(value, HashBytes(key, revision));
}

uint64_t LoadBigEndian(std::string_view bytes) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data()));
}

Result<EtcdRevision> DecodeRevision(std::string_view bytes) {
  if (bytes.size() < kRevisionSize) {
    return MakeError(ErrorCode::kDataLoss, "the database has a revision of {} bytes", bytes.size());
  }
  return LoadBigEndian(bytes);
}

// The least key that follows all keys with `prefix`, or etcd's notation for no bound.
std::string GetPrefixEnd(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  ++prefix.back();
  return prefix;
}

}  // namespace

bool ContainsKey(const EtcdKeyRange& keys, std::string_view key) {
  if (keys.end.empty()) return key == keys.begin;
  return key >= keys.begin && (key < keys.end || keys.end == GetPrefixEnd(""));
}

Result<EtcdHistory> EtcdHistory::Load(const std::filesystem::path& etcd_directory) {
  EtcdHistory history;
  const Status status = VisitBoltFile(etcd_directory / "member" / "snap" / "db",
                                      std::bind_front(&EtcdHistory::AddBoltEntry, &history));
  if (!status && status.error().code != ErrorCode::kNotFound) return status.error();
  // A compaction at a deletion removes that revision from the file.
  if (history.finished_compaction_revision_ == history.compacted_revision_) {
    history.last_revision_ = std::max(history.last_revision_, history.compacted_revision_);
  }
  if (history.last_revision_ <= history.compacted_revision_) history.last_change_.reset();
  // etcd would raise its revision to a later compaction's.
  if (history.finished_compaction_revision_ > history.compacted_revision_ ||
      history.compacted_revision_ > history.last_revision_) {
    return MakeError(ErrorCode::kDataLoss, "the database has a compaction past its revision {}",
                     history.last_revision_);
  }
  std::ranges::stable_sort(history.changes_, {}, &Change::key_hash);
  return history;
}

Status EtcdHistory::AddBoltEntry(std::string_view bucket, std::string_view key,
                                 std::string_view value) {
  if (bucket == "meta" && key == "scheduledCompactRev") {
    WL_ASSIGN_OR_RETURN(compacted_revision_, DecodeRevision(value));
  }
  if (bucket == "meta" && key == "finishedCompactRev") {
    WL_ASSIGN_OR_RETURN(finished_compaction_revision_, DecodeRevision(value));
  }
  if (bucket == "meta" && key == "consistent_index" && value.size() == sizeof applied_index_) {
    applied_index_ = LoadBigEndian(value);
  }
  has_alarm_ |= bucket == "alarm";
  if (bucket != "key") return {};
  WL_ASSIGN_OR_RETURN(last_revision_, DecodeRevision(key));
  const bool is_deletion = key.substr(kRevisionSize) == "t";
  pb::etcd::Entry entry;
  if (!entry.ParseFromArray(value.data(), static_cast<int>(value.size())) ||
      (!is_deletion && entry.mod_revision() != last_revision_)) {
    return MakeError(ErrorCode::kDataLoss, "revision {} of the database is damaged",
                     last_revision_);
  }
  const bool is_new_revision = changes_.empty() || changes_.back().revision != last_revision_;
  changes_.push_back({entry.key(), HashBytes(entry.key(), 0), last_revision_,
                      is_deletion ? 0 : HashEntry(entry.key(), entry.value(), last_revision_)});
  if (!is_new_revision) return {};
  last_change_ = {entry.key()};
  if (!is_deletion) last_change_->value = std::move(*entry.mutable_value());
  return {};
}

std::vector<EtcdRevision> EtcdHistory::ListRevisions(const EtcdKeyRange& keys) const {
  std::span<const Change> candidates = changes_;
  if (keys.end.empty()) {
    candidates =
        std::ranges::equal_range(changes_, HashBytes(keys.begin, 0), {}, &Change::key_hash);
  }
  std::vector<EtcdRevision> revisions;
  for (auto change = candidates.begin(); change != candidates.end(); ++change) {
    const auto next = std::next(change);
    const bool is_replaced = next != candidates.end() && next->key_hash == change->key_hash;
    if (!is_replaced && change->entry_hash != 0 && ContainsKey(keys, change->key))
      revisions.push_back(change->revision);
  }
  return revisions;
}

std::optional<EtcdDigest> EtcdHistory::ComputeDigest(EtcdRevision revision) const {
  if (revision < compacted_revision_ || revision > last_revision_) return std::nullopt;
  EtcdDigest digest = 0;
  for (auto change = changes_.begin(); change != changes_.end(); ++change) {
    const auto next = std::next(change);
    const bool is_replaced =
        next != changes_.end() && next->key_hash == change->key_hash && next->revision <= revision;
    if (change->revision <= revision && !is_replaced) digest += change->entry_hash;
  }
  return digest;
}

// etcd visits every key of a range, whatever the page size, and applies no write meanwhile. Each
// range therefore ends with a prefix: that of the previous page, or a shorter one once that is
// read.
Result<EtcdDigest> ReadEtcdDigest(const EtcdClient& member, EtcdRevision revision,
                                  const std::stop_token& stop) {
  EtcdQuery query{
      .keys = {{'\0'}}, .page_size = kMinEtcdPageSize, .revision = revision, .is_local = true};
  EtcdDigest digest = 0;
  size_t prefix_size = 0;
  for (size_t step = 1; !stop.stop_requested();) {
    query.keys.end = GetPrefixEnd(query.keys.begin.substr(0, prefix_size));
    WL_ASSIGN_OR_RETURN(const EtcdPage page, RunBlocking(member.ReadPage(query)));
    for (const EtcdEntry& entry : page.entries) {
      digest += HashEntry(entry.key, entry.value, entry.revision);
    }
    if (!page.entries.empty()) query.page_size = ChooseNextPageSize(page);
    if (page.has_more && !page.entries.empty()) {
      const std::string& last_key = page.entries.back().key;
      prefix_size =
          std::ranges::mismatch(last_key, page.entries.front().key).in1 - last_key.begin();
      query.keys.begin = last_key + '\0';
      step = 1;
    } else {
      if (query.keys.end == GetPrefixEnd("")) return digest;
      query.keys.begin = query.keys.end;
      prefix_size -= std::min(prefix_size, std::exchange(step, 2 * step));
    }
  }
  return MakeError(ErrorCode::kUnavailable, "the supervisor is stopping");
}

}  // namespace wavelength
