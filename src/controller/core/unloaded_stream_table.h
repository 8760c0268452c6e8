#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <string>

#include "protocol/log.pb.h"
#include "protocol/stream_id.h"

namespace wavelength {

// The newest record of each stream that the log has and the planner lacks, because this controller
// has not loaded the stream's title version, or is still reading a long log.
class UnloadedStreamTable {
 public:
  struct Entry {
    void ParseRecord(pb::StreamRecord& record) const;

    std::string data;  // The serialized record takes a quarter of the memory, in one allocation.
    uint64_t title_version = 0;
    uint32_t relay = 0;  // 0 without a path.
  };

  // Replaces the stream's record.
  void PutRecord(const pb::StreamRecord& record);
  // These two ignore an unknown stream. `update` must keep the reservation.
  void UpdateRecord(StreamId id, const std::function<void(pb::StreamRecord&)>& update);
  void EraseRecord(StreamId id);
  // Erases the records of the versions that counts_by_version() has and `is_erased` accepts.
  void EraseVersions(const std::function<bool(uint64_t version)>& is_erased);
  bool Contains(StreamId id) const { return entries_.contains(id); }

  const boost::unordered_flat_map<StreamId, Entry>& entries() const { return entries_; }
  const boost::unordered_flat_map<uint64_t, int>& counts_by_version() const {
    return counts_by_version_;
  }

 private:
  void CountEntry(const Entry& entry, int sign);

  boost::unordered_flat_map<StreamId, Entry> entries_;
  boost::unordered_flat_map<uint64_t, int> counts_by_version_;
};

}  // namespace wavelength
