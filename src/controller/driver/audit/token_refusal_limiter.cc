#include "controller/driver/audit/token_refusal_limiter.h"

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
  std::vector<pb::TokenRefusalRecord> summaries = ListSummaries();
  admitted_refusals_.clear();
  omitted_counts_by_token_.clear();
  return summaries;
}

std::vector<pb::TokenRefusalRecord> TokenRefusalLimiter::ListSummaries() const {
  std::vector<pb::TokenRefusalRecord> summaries;
  for (const auto& [token, count] : omitted_counts_by_token_) {
    pb::TokenRefusalRecord& summary = summaries.emplace_back();
    summary.set_token(token);
    summary.set_count(count);
  }
  return summaries;
}

}  // namespace wavelength
