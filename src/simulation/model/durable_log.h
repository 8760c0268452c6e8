#pragma once

#include <map>
#include <set>

#include "base/result.h"
#include "protocol/log_page.h"
#include "protocol/stream_id.h"

namespace wavelength {

// What etcd has committed, for all shards. Trimmed batches remain available to the checks.
class DurableLog {
 public:
  // Has the contract of ControllerEffects::AppendBatch. A complete snapshot trims the log at once.
  Status Append(const std::shared_ptr<const pb::LogBatch>& batch);
  LogPage Read(uint32_t shard, uint64_t sequence, size_t max_batch_count);

  bool HasGeneration(StreamId id, uint64_t generation) const {
    return generations_.contains({id, generation});
  }
  // The newest record of each stream, ended ones included.
  const std::map<StreamId, const pb::StreamRecord*>& streams() const { return streams_; }
  // In the order of their commits.
  const std::vector<std::shared_ptr<const pb::LogBatch>>& batches() const { return batches_; }

 private:
  struct Shard {
    std::vector<std::shared_ptr<const pb::LogBatch>> batches;  // From sequence number 1.
    uint64_t first_retained_sequence = 1;
  };

  std::map<uint32_t, Shard> shards_;
  std::vector<std::shared_ptr<const pb::LogBatch>> batches_;
  std::set<std::pair<StreamId, uint64_t>> generations_;
  std::map<StreamId, const pb::StreamRecord*> streams_;
};

}  // namespace wavelength
