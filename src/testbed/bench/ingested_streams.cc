#include "testbed/bench/ingested_streams.h"

#include <algorithm>
#include <ranges>
#include <unordered_set>

namespace wavelength {
namespace {

constexpr uint32_t kFormatVersionWithoutPublications = 1;

// The versions that are not in `titles`, and that only viewers outside the load have played.
std::unordered_set<uint64_t> ListForeignVersions(const History& history,
                                                 const TitlesByVersion& titles) {
  std::unordered_set<uint64_t> load_stream_ids;
  for (const ViewerEvent& event : history.viewer_events) load_stream_ids.insert(event.stream_id);
  std::unordered_set<uint64_t> versions;
  std::unordered_set<uint64_t> load_versions;
  for (const TimedBatch& entry : std::views::join(history.shard_logs)) {
    for (const pb::LogRecord& record : entry.batch->records()) {
      const uint64_t version = record.stream().reservation().request().title_version();
      if (version == 0 || titles.contains(version)) continue;
      versions.insert(version);
      if (load_stream_ids.contains(record.stream().stream_id())) load_versions.insert(version);
    }
  }
  for (const uint64_t version : load_versions) versions.erase(version);
  return versions;
}

}  // namespace

size_t EraseIngestedStreams(History& history) {
  const auto batches = std::views::join(history.shard_logs);
  const TitlesByVersion titles = IndexTitles(history);
  const auto omits_publications = [](const TimedBatch& entry) {
    return entry.batch->format_version() == kFormatVersionWithoutPublications;
  };
  std::unordered_set<uint64_t> versions;
  if (std::ranges::any_of(batches, omits_publications))
    versions = ListForeignVersions(history, titles);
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
