#include "store/shard_log.h"

#include <algorithm>
#include <numeric>
#include <random>

#include "base/check.h"
#include "base/number_text.h"

namespace wavelength {
namespace {

// etcd applies no append while it deletes, so a trim proceeds in short steps.
constexpr uint64_t kTrimStepBatchCount = 256;
// etcd and the decoding each take about twice as long for a page as the core does.
constexpr size_t kPrefetchedPageCount = 6;

EtcdCondition RequirePresent(std::string key) {
  return {.keys = {std::move(key)}, .is_negated = true};
}

// A batch has about ten objects for each record, which another thread frees.
std::shared_ptr<pb::LogBatch> MakeBatchInArena(size_t serialized_size) {
  google::protobuf::ArenaOptions options;
  options.start_block_size = options.max_block_size =
      std::clamp<size_t>(2 * serialized_size, 512, 64 << 10);
  const auto arena = std::make_shared<google::protobuf::Arena>(options);
  return {arena, google::protobuf::Arena::CreateMessage<pb::LogBatch>(arena.get())};
}

}  // namespace

ShardLog::ShardLog(EtcdClient etcd, uint32_t shard)
    : etcd_(std::move(etcd)),
      keys_(EtcdKeyRange::FromPrefix(fmt::format("{}{}/", kLogKeyPrefix, shard))),
      replay_start_key_(fmt::format("/wavelength/replay-start/{}", shard)),
      id_key_(fmt::format("/wavelength/log-id/{}", shard)),
      page_size_(kMinEtcdPageSize) {}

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
  transaction.puts.push_back(MakeChecksummedEntry(FormatKey(sequence), batch->SerializeAsString()));
  return etcd_.CommitTransaction(std::move(transaction));
}

Task<Result<LogPage>> ShardLog::Read(uint64_t sequence) {
  return ReadKeys({FormatKey(sequence), keys_.end});
}

// etcd visits every key of a range, whatever the page size.
Task<Result<LogPage>> ShardLog::ReadRange(uint64_t begin, uint64_t end) {
  const uint64_t page_end = std::min(end, begin + kMaxEtcdPageSize);
  EtcdKeyRange keys;
  keys.begin = FormatKey(begin);
  keys.end = FormatKey(page_end);
  WL_CO_ASSIGN_OR_RETURN(LogPage page, co_await ReadKeys(keys));
  if (!page.batches.empty() || page_end == end) co_return page;
  // The start of the range is trimmed, or the log is shorter.
  WL_CO_ASSIGN_OR_RETURN(const auto first, co_await FindFirstBatch(page_end, end - 1));
  if (first) co_return co_await ReadRange(*first, end);
  keys.begin = keys.end;
  keys.end = FormatKey(end);
  co_return co_await ReadKeys(keys);
}

Task<Result<std::string>> ShardLog::ReadId() {
  EtcdQuery query;
  query.keys.begin = id_key_;
  WL_CO_ASSIGN_OR_RETURN(EtcdPage page, co_await etcd_.ReadPage(query));
  if (page.entries.empty()) {
    std::random_device random;
    EtcdTransaction creation;
    creation.conditions.push_back({.keys = query.keys});
    creation.puts.push_back(
        {id_key_, FormatHexWord(std::uniform_int_distribution<uint64_t>()(random))});
    std::ignore = co_await etcd_.CommitTransaction(creation);
    WL_CO_ASSIGN_OR_RETURN(page, co_await etcd_.ReadPage(query));
  }
  co_return page.entries.empty() ? std::string() : page.entries[0].value;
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
  if (!prefetches_.empty()) {
    LogPage page = co_await TakePrefetchedBatches(sequence);
    if (!page.batches.empty()) co_return page;
  }
  Result<LogPage> page = co_await Read(sequence);
  if (!page) co_return page;
  // A reader that is only one page behind gains nothing.
  if (page->has_more && !is_replay_current_) StartPrefetches(page->batches.back()->sequence() + 1);
  is_replay_current_ = !page->has_more;
  co_return page;
}

void ShardLog::StartPrefetches(uint64_t sequence) {
  while (prefetches_.size() < kPrefetchedPageCount) {
    const uint64_t begin = prefetches_.empty() ? sequence : prefetches_.back().end;
    const uint64_t end = begin + page_size_;
    const auto read_page = [this, begin, end] {
      pthread_setname_np(pthread_self(), "log-prefetch");
      return RunBlocking(ReadPage({FormatKey(begin), FormatKey(end)}, end - begin));
    };
    prefetches_.push_back({begin, end, std::async(std::launch::async, read_page)});
  }
}

Task<LogPage> ShardLog::TakePrefetchedBatches(uint64_t sequence) {
  LogPage result{.has_more = true};
  const std::function<void()> take_pages = [&] {
    // It waits only for the first page.
    while (!prefetches_.empty() &&
           (result.batches.empty() ||
            prefetches_.front().page.wait_for(0s) == std::future_status::ready)) {
      PrefetchedPage prefetch = std::move(prefetches_.front());
      prefetches_.pop_front();
      const Result<LogPage> page = prefetch.page.get();
      // Only a new read can tell a trim from the log's end, or show that the log still ends there.
      if (!page || prefetch.begin != sequence || page->batches.size() != prefetch.end - sequence) {
        return prefetches_.clear();
      }
      result.batches.insert(result.batches.end(), page->batches.begin(), page->batches.end());
      sequence = prefetch.end;
    }
    StartPrefetches(sequence);
  };
  co_await RunInBackground(take_pages);
  co_return result;
}

Task<Result<LogPage>> ShardLog::ReadKeys(EtcdKeyRange keys) {
  // The least size follows a timeout.
  return ReadPage(std::move(keys), page_size_.exchange(kMinEtcdPageSize));
}

Task<Result<LogPage>> ShardLog::ReadPage(EtcdKeyRange keys, size_t page_size) {
  EtcdQuery query;
  query.keys = std::move(keys);
  query.rejects_wrong_checksums = true;
  query.page_size = page_size;
  WL_CO_ASSIGN_OR_RETURN(const EtcdPage page, co_await etcd_.ReadPage(query));
  page_size_ = page.entries.empty() ? query.page_size : ChooseNextPageSize(page);
  co_return DecodePage(page);
}

Task<Result<bool>> ShardLog::HasBatch(uint64_t sequence) const {
  EtcdQuery query;
  query.keys.begin = FormatKey(sequence);
  query.omits_values = true;
  WL_CO_ASSIGN_OR_RETURN(const EtcdPage page, co_await etcd_.ReadPage(query));
  co_return !page.entries.empty();
}

// A binary search, because a read of the range would visit every key of a long log.
Task<Result<std::optional<uint64_t>>> ShardLog::FindFirstBatch(uint64_t begin,
                                                               uint64_t last) const {
  WL_CO_ASSIGN_OR_RETURN(const bool has_last, co_await HasBatch(last));
  if (!has_last) co_return std::nullopt;
  while (begin < last) {
    const uint64_t middle = std::midpoint(begin, last);
    WL_CO_ASSIGN_OR_RETURN(const bool has_middle, co_await HasBatch(middle));
    if (has_middle) {
      last = middle;
    } else {
      begin = middle + 1;
    }
  }
  co_return last;
}

Task<Status> ShardLog::TrimBefore(uint64_t sequence) {
  WL_CO_ASSIGN_OR_RETURN(const auto first, co_await FindFirstBatch(1, sequence));
  for (uint64_t end = first.value_or(sequence); end < sequence;) {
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
    const std::shared_ptr<pb::LogBatch> batch = MakeBatchInArena(entry.value.size());
    if (!batch->ParseFromString(entry.value) || entry.key != FormatKey(batch->sequence()) ||
        (!batches.empty() && batch->sequence() != batches.back()->sequence() + 1)) {
      return MakeError(ErrorCode::kDataLoss, "etcd key {} does not hold the next log batch",
                       entry.key);
    }
    batches.push_back(batch);
  }
  return log_page;
}

}  // namespace wavelength
