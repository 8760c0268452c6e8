#include "controller/driver/audit/token_refusal_limiter.h"

#include <utility>

namespace wavelength {

bool TokenRefusalLimiter::AdmitRefusal(const pb::TokenRefusalRecord& refusal) {
  if (admitted_refusals_.size() < kMaxEventCount &&
      admitted_refusals_.insert(refusal.SerializeAsString()).second) {
    return true;
  }
  ++omitted_counts_by_token_[refusal.token()];
  return false;
}

std::vector<pb::TokenRefusalRecord> TokenRefusalLimiter::TakeSummaries() {
  admitted_refusals_.clear();
  std::vector<pb::TokenRefusalRecord> summaries;
  for (const auto& [token, count] : std::exchange(omitted_counts_by_token_, {})) {
    pb::TokenRefusalRecord& summary = summaries.emplace_back();
    summary.set_token(token);
    summary.set_count(count);
  }
  return summaries;
}

}  // namespace wavelength
