#include "controller/core/unloaded_stream_table.h"

namespace wavelength {

void UnloadedStreamTable::PutRecord(const pb::StreamRecord& record) {
  const auto [entry, is_new] = records_.try_emplace(record.stream_id());
  if (!is_new) CountRecord(entry->second, -1);
  entry->second = record;
  CountRecord(record, 1);
}

std::optional<pb::StreamRecord> UnloadedStreamTable::TakeRecord(StreamId id) {
  const auto entry = records_.extract(id);
  if (!entry) return std::nullopt;
  CountRecord(entry.mapped(), -1);
  return std::move(entry.mapped());
}

pb::StreamRecord* UnloadedStreamTable::FindRecord(StreamId id) {
  const auto entry = records_.find(id);
  return entry == records_.end() ? nullptr : &entry->second;
}

void UnloadedStreamTable::CountRecord(const pb::StreamRecord& record, int sign) {
  const uint64_t version = record.reservation().request().title_version();
  counts_by_version_[version] += sign;
  if (counts_by_version_[version] == 0) counts_by_version_.erase(version);
}

}  // namespace wavelength
