#include "store/shard_log.h"

#include <algorithm>

#include "base/check.h"
#include "base/number_text.h"

namespace wavelength {
namespace {

// etcd limits a page by its entry count only, and a batch has between 40 bytes and 1 MiB.
constexpr size_t kMinPageSize = 4;
constexpr size_t kMaxPageSize = 256;
constexpr Bytes kTargetPageBytes = 1_MiB;

// etcd applies no append while it deletes, so a trim proceeds in short steps.
constexpr uint64_t kTrimStepBatchCount = 256;

size_t ChooseNextPageSize(const EtcdPage& page) {
  size_t byte_count = 1;
  for (const EtcdEntry& entry : page.entries) byte_count += entry.value.size();
  return std::clamp(page.entries.size() * kTargetPageBytes.count() / byte_count, kMinPageSize,
                    kMaxPageSize);
}

EtcdCondition RequirePresent(std::string key) {
  return {.keys = {std::move(key)}, .is_negated = true};
}

}  // namespace

ShardLog::ShardLog(EtcdClient etcd, uint32_t shard)
    : etcd_(std::move(etcd)),
      keys_(EtcdKeyRange::FromPrefix(fmt::format("{}{}/", kLogKeyPrefix, shard))),
      replay_start_key_(fmt::format("/wavelength/replay-start/{}", shard)),
      page_size_(kMinPageSize) {}

Task<Status> ShardLog::Append(std::shared_ptr<const pb::LogBatch> batch) {
  const uint64_t sequence = batch->sequence();
  WL_CHECK(sequence > 0);
  EtcdTransaction transaction;
  if (sequence == 1) {
    transaction.conditions = {{.keys = keys_}};
  } else {
    transaction.conditions = {RequirePresent(FormatKey(sequence - 1)),
                              {.keys = {FormatKey(sequence)}}};
  }
  transaction.puts.push_back({FormatKey(sequence), batch->SerializeAsString()});
  return etcd_.CommitTransaction(std::move(transaction));
}

Task<Result<LogPage>> ShardLog::Read(uint64_t sequence) {
  return ReadKeys({FormatKey(sequence), keys_.end});
}

// etcd visits every key of a range, whatever the page size.
Task<Result<LogPage>> ShardLog::ReadRange(uint64_t begin, uint64_t end) {
  const uint64_t page_end = std::min(end, begin + kMaxPageSize);
  EtcdKeyRange keys;
  keys.begin = FormatKey(begin);
  keys.end = FormatKey(page_end);
  WL_CO_ASSIGN_OR_RETURN(LogPage page, co_await ReadKeys(keys));
  if (!page.batches.empty() || page_end == end) co_return page;
  // The start of the range is trimmed, or the log is shorter.
  keys.begin = keys.end;
  keys.end = FormatKey(end);
  co_return co_await ReadKeys(keys);
}

Task<Status> ShardLog::SetReplayStart(uint64_t sequence) {
  EtcdTransaction transaction;
  transaction.conditions.push_back(RequirePresent(FormatKey(sequence)));
  transaction.puts.push_back({replay_start_key_, std::to_string(sequence)});
  const Status status = co_await etcd_.CommitTransaction(transaction);
  // After a conflict, the log starts at a later snapshot.
  co_return status || status.error().code == ErrorCode::kConflict ? Status() : status;
}

Task<Result<LogPage>> ShardLog::ReadForReplay(uint64_t sequence) {
  if (!is_replay_current_ || sequence == 1) {
    EtcdQuery query;
    query.keys.begin = replay_start_key_;
    WL_CO_ASSIGN_OR_RETURN(const EtcdPage start, co_await etcd_.ReadPage(query));
    for (const EtcdEntry& entry : start.entries) {
      sequence = std::max<uint64_t>(sequence, ParseNumber<int64_t>(entry.value).value_or(1));
    }
  }
  Result<LogPage> page = co_await Read(sequence);
  if (page) is_replay_current_ = !page->has_more;
  co_return page;
}

Task<Result<LogPage>> ShardLog::ReadKeys(EtcdKeyRange keys) {
  EtcdQuery query;
  query.keys = std::move(keys);
  query.page_size = page_size_.exchange(kMinPageSize);  // The size that follows a timeout.
  WL_CO_ASSIGN_OR_RETURN(const EtcdPage page, co_await etcd_.ReadPage(query));
  page_size_ = page.entries.empty() ? query.page_size : ChooseNextPageSize(page);
  co_return DecodePage(page);
}

Task<Status> ShardLog::TrimBefore(uint64_t sequence) {
  WL_CO_ASSIGN_OR_RETURN(const LogPage first_page, co_await Read(1));
  if (first_page.batches.empty()) co_return Status();
  for (uint64_t end = first_page.batches.front()->sequence(); end < sequence;) {
    EtcdTransaction transaction;
    transaction.conditions.push_back(RequirePresent(FormatKey(sequence)));
    EtcdKeyRange& deletion = transaction.deletions.emplace_back();
    deletion.begin = FormatKey(end);
    end = std::min(end + kTrimStepBatchCount, sequence);
    deletion.end = FormatKey(end);
    const Status status = co_await etcd_.CommitTransaction(transaction);
    if (status) continue;
    if (status.error().code != ErrorCode::kConflict) co_return status;
    break;
  }
  co_return Status();
}

std::string ShardLog::FormatKey(uint64_t sequence) const {
  return fmt::format("{}{:016x}", keys_.begin, sequence);
}

Result<LogPage> ShardLog::DecodePage(const EtcdPage& page) const {
  LogPage log_page{.has_more = page.has_more};
  auto& batches = log_page.batches;
  for (const EtcdEntry& entry : page.entries) {
    auto batch = std::make_shared<pb::LogBatch>();
    if (!batch->ParseFromString(entry.value) || entry.key != FormatKey(batch->sequence()) ||
        (!batches.empty() && batch->sequence() != batches.back()->sequence() + 1)) {
      return MakeError(ErrorCode::kDataLoss, "etcd key {} does not hold the next log batch",
                       entry.key);
    }
    batches.push_back(std::move(batch));
  }
  return log_page;
}

}  // namespace wavelength
