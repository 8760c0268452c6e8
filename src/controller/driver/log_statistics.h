#pragma once

#include <boost/json/array.hpp>
#include <map>
#include <mutex>
#include <vector>

#include "base/units.h"
#include "net/metrics.h"
#include "protocol/log.pb.h"

namespace wavelength {

// Counts the decisions that the shard has logged since this controller started. Thread-safe.
class LogStatistics {
 public:
  explicit LogStatistics(MetricRegistry& metrics);

  void HandleBatch(const pb::LogBatch& batch);

  // One object for each pair of reason and resource.
  boost::json::array DescribeRefusals() const;

 private:
  void CountRefusal(const pb::RefusalRecord& refusal);

  MetricRegistry& metrics_;
  const Duration start_time_ = ReadUnixTime();
  std::vector<prometheus::Counter*> change_counters_;  // By pb::ChangeCause.
  mutable std::mutex mutex_;
  std::map<std::pair<std::string, std::string>, prometheus::Counter*> refusal_counters_;
};

}  // namespace wavelength
