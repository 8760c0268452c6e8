#include "simulation/model/durable_log.h"

#include <algorithm>

namespace wavelength {

Status DurableLog::Append(const std::shared_ptr<const pb::LogBatch>& batch) {
  Shard& shard = shards_[batch->shard()];
  const uint64_t index = batch->sequence() - 1;
  if (index < shard.batches.size() && shard.batches[index] == batch) return {};
  if (index != shard.batches.size()) {
    return MakeError(ErrorCode::kConflict, "the log ends at sequence {}", shard.batches.size());
  }
  shard.batches.push_back(batch);
  batches_.push_back(batch);
  shard.first_retained_sequence =
      std::max(shard.first_retained_sequence, batch->snapshot_start_sequence());
  for (const pb::LogRecord& record : batch->records()) {
    if (!record.has_stream()) continue;
    generations_.emplace(record.stream().stream_id(), record.stream().generation());
    streams_[record.stream().stream_id()] = &record.stream();
  }
  return {};
}

LogPage DurableLog::Read(uint32_t shard, uint64_t sequence, size_t max_batch_count) {
  const auto& [batches, first_retained_sequence] = shards_[shard];
  const size_t begin = std::min(std::max(sequence, first_retained_sequence) - 1, batches.size());
  const size_t end = std::min(begin + max_batch_count, batches.size());
  return {{batches.begin() + begin, batches.begin() + end}, end < batches.size()};
}

}  // namespace wavelength
