#pragma once

#include <map>
#include <set>

#include "protocol/log.pb.h"
#include "protocol/stream_id.h"

namespace wavelength {

// The newest record of each stream that the log has and the planner lacks, because this controller
// has not loaded the stream's title version.
class UnloadedStreamTable {
 public:
  // Replaces the stream's record.
  void PutRecord(const pb::StreamRecord& record);
  // Ignores an unknown stream.
  void EraseStream(StreamId id);
  pb::StreamRecord* FindRecord(StreamId id);

  const std::map<StreamId, pb::StreamRecord>& records() const { return records_; }
  const std::map<uint64_t, std::set<StreamId>>& ids_by_version() const { return ids_by_version_; }

 private:
  std::map<StreamId, pb::StreamRecord> records_;
  std::map<uint64_t, std::set<StreamId>> ids_by_version_;
};

}  // namespace wavelength
