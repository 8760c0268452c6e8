#include "controller/core/unloaded_stream_table.h"

#include "base/check.h"

namespace wavelength {

void UnloadedStreamTable::Entry::ParseRecord(pb::StreamRecord& record) const {
  WL_CHECK(record.ParseFromString(data));
}

void UnloadedStreamTable::PutRecord(const pb::StreamRecord& record) {
  const auto [position, is_new] = entries_.try_emplace(record.stream_id());
  Entry& entry = position->second;
  const uint64_t version = record.reservation().request().title_version();
  if (is_new || entry.title_version != version) {
    if (!is_new) CountEntry(entry, -1);
    entry.title_version = version;
    CountEntry(entry, 1);
  }
  entry.relay = record.reservation().path().relay();
  record.SerializeToString(&entry.data);
}

void UnloadedStreamTable::UpdateRecord(StreamId id,
                                       const std::function<void(pb::StreamRecord&)>& update) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return;
  pb::StreamRecord record;
  entry->second.ParseRecord(record);
  update(record);
  record.SerializeToString(&entry->second.data);
}

void UnloadedStreamTable::EraseRecord(StreamId id) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return;
  CountEntry(entry->second, -1);
  entries_.erase(entry);
}

void UnloadedStreamTable::EraseVersions(const std::function<bool(uint64_t version)>& is_erased) {
  boost::unordered::erase_if(counts_by_version_,
                             [&](const auto& entry) { return is_erased(entry.first); });
  // A new table, so that the memory of a long replay is freed.
  boost::unordered_flat_map<StreamId, Entry> kept_entries;
  for (auto& [id, entry] : entries_) {
    if (counts_by_version_.contains(entry.title_version))
      kept_entries.emplace(id, std::move(entry));
  }
  entries_ = std::move(kept_entries);
}

void UnloadedStreamTable::CountEntry(const Entry& entry, int sign) {
  int& count = counts_by_version_[entry.title_version];
  count += sign;
  if (count == 0) counts_by_version_.erase(entry.title_version);
}

}  // namespace wavelength
