#include "controller/core/unloaded_stream_table.h"

namespace wavelength {

void UnloadedStreamTable::PutRecord(const pb::StreamRecord& record) {
  EraseStream(record.stream_id());
  records_[record.stream_id()] = record;
  ids_by_version_[record.reservation().request().title_version()].insert(record.stream_id());
}

void UnloadedStreamTable::EraseStream(StreamId id) {
  const auto entry = records_.extract(id);
  if (!entry) return;
  const auto ids = ids_by_version_.find(entry.mapped().reservation().request().title_version());
  ids->second.erase(id);
  if (ids->second.empty()) ids_by_version_.erase(ids);
}

pb::StreamRecord* UnloadedStreamTable::FindRecord(StreamId id) {
  const auto entry = records_.find(id);
  return entry == records_.end() ? nullptr : &entry->second;
}

}  // namespace wavelength
