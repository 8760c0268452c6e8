#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <unordered_map>

#include "protocol/log.pb.h"
#include "protocol/stream_id.h"

namespace wavelength {

// The newest record of each stream that the log has and the planner lacks, because this controller
// has not loaded the stream's title version, or is still reading a long log.
class UnloadedStreamTable {
 public:
  // Replaces the stream's record.
  void PutRecord(const pb::StreamRecord& record);
  // Erases the record. Empty for an unknown stream.
  std::optional<pb::StreamRecord> TakeRecord(StreamId id);
  pb::StreamRecord* FindRecord(StreamId id);

  const std::unordered_map<StreamId, pb::StreamRecord>& records() const { return records_; }
  const boost::unordered_flat_map<uint64_t, int>& counts_by_version() const {
    return counts_by_version_;
  }

 private:
  void CountRecord(const pb::StreamRecord& record, int sign);

  std::unordered_map<StreamId, pb::StreamRecord> records_;
  boost::unordered_flat_map<uint64_t, int> counts_by_version_;
};

}  // namespace wavelength
