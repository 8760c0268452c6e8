#include "controller/driver/log_statistics.h"

#include "protocol/api_codec.h"

namespace wavelength {

LogStatistics::LogStatistics(MetricRegistry& metrics) : metrics_(metrics) {
  for (int cause = 0; cause < pb::ChangeCause_ARRAYSIZE; ++cause) {
    change_counters_.push_back(
        &metrics.GetCounter("stream_changes_total", "Logged changes of streams",
                            {{"cause", GetCauseName(static_cast<pb::ChangeCause>(cause))}}));
  }
}

void LogStatistics::HandleBatch(const pb::LogBatch& batch) {
  if (Duration(batch.unix_time_us()) < start_time_) return;
  for (const pb::LogRecord& record : batch.records()) {
    if (record.has_refusal()) {
      CountRefusal(record.refusal());
    } else if (record.has_stream() && !record.is_snapshot() &&
               pb::ChangeCause_IsValid(record.stream().cause())) {
      change_counters_[record.stream().cause()]->Increment();
    }
  }
}

boost::json::array LogStatistics::DescribeRefusals() const {
  boost::json::array refusals;
  const std::lock_guard lock(mutex_);
  for (const auto& [key, counter] : refusal_counters_) {
    refusals.push_back(boost::json::object{{"name", key.first + ' ' + key.second},
                                           {"reason", key.first},
                                           {"resource", key.second},
                                           {"count", static_cast<int64_t>(counter->Value())}});
  }
  return refusals;
}

void LogStatistics::CountRefusal(const pb::RefusalRecord& refusal) {
  const std::lock_guard lock(mutex_);
  prometheus::Counter*& counter = refusal_counters_[{refusal.reason(), refusal.resource()}];
  if (!counter) {
    counter =
        &metrics_.GetCounter("refusals_total", "Logged refusals of play requests",
                             {{"reason", refusal.reason()}, {"resource", refusal.resource()}});
  }
  counter->Increment();
}

}  // namespace wavelength
