#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/units.h"
#include "protocol/log.pb.h"

namespace wavelength {

// Bounds the events that refused tokens cause, since anyone can send any number of them.
class TokenRefusalLimiter {
 public:
  static constexpr Duration kInterval = 10s;
  static constexpr size_t kMaxEventCount = 50;  // In each interval, apart from the summaries.

  // Returns whether `refusal` gets an event of its own. A repetition within an interval gets none.
  bool AdmitRefusal(const pb::TokenRefusalRecord& refusal);
  // For each kind of token, the count of the interval's refusals without an event.
  std::vector<pb::TokenRefusalRecord> ListSummaries() const;
  // Also ends the interval.
  std::vector<pb::TokenRefusalRecord> TakeSummaries();

 private:
  std::set<std::string> admitted_refusals_;  // Serialized.
  std::map<std::string, uint64_t> omitted_counts_by_token_;
};

}  // namespace wavelength
