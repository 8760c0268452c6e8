#include "testbed/bench/ingested_streams.h"

#include <algorithm>
#include <ranges>
#include <unordered_set>

namespace wavelength {

size_t EraseIngestedStreams(History& history) {
  const auto batches = std::views::join(history.shard_logs);
  const TitlesByVersion titles = IndexTitles(history);
  std::unordered_set<uint64_t> versions;
  for (const TimedBatch& entry : batches) {
    for (const pb::LogRecord& record : entry.batch->records()) {
      const uint64_t version = record.publication().version();
      if (version != 0 && !titles.contains(version)) versions.insert(version);
    }
  }
  std::unordered_set<uint64_t> stream_ids;
  for (const TimedBatch& entry : batches) {
    for (const pb::LogRecord& record : entry.batch->records()) {
      if (!versions.contains(record.stream().reservation().request().title_version())) continue;
      stream_ids.insert(record.stream().stream_id());
    }
  }
  const auto is_ingested = [&](const pb::LogRecord& record) {
    return record.has_stream() && stream_ids.contains(record.stream().stream_id());
  };
  for (TimedBatch& entry : batches) {
    if (std::ranges::none_of(entry.batch->records(), is_ingested)) continue;
    auto batch = std::make_shared<pb::LogBatch>(*entry.batch);
    auto& records = *batch->mutable_records();
    records.erase(std::remove_if(records.begin(), records.end(), is_ingested), records.end());
    entry.batch = std::move(batch);
  }
  return stream_ids.size();
}

}  // namespace wavelength
