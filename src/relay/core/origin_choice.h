#pragma once

#include <algorithm>
#include <string>

#include "relay/core/relay_plan.h"

namespace wavelength {

// Which of its plan's two origins a stream reads from.
class OriginChoice {
 public:
  // `plan` is the stream's active plan, and must outlive this object.
  explicit OriginChoice(const RelayPlan& plan) : plan_(plan) {}

  const std::string& current() const { return uses_backup_ ? plan_.backup_origin : plan_.origin; }
  // Empty if there is none.
  const std::string& alternate() const { return uses_backup_ ? plan_.origin : plan_.backup_origin; }
  // The origin that the controller should plan.
  const std::string& GetRequestedOrigin() const {
    return requests_backup_ ? plan_.backup_origin : current();
  }
  void SelectPrimary() { uses_backup_ = requests_backup_ = false; }
  // Returns false if the stream only requests the alternate, because that is not reserved. A range
  // probe has no reservation on any origin.
  bool TrySelectAlternate() {
    requests_backup_ = plan_.is_backup_origin_unreserved && !plan_.is_range_probe;
    if (!requests_backup_) uses_backup_ = !uses_backup_;
    return !requests_backup_;
  }

  void RecordRefusal(Instant now) { refusal_start_time_ = std::min(refusal_start_time_, now); }
  void ClearRefusals() { refusal_start_time_ = Instant::max(); }
  // Whether reads have been refused since `time`, and none has succeeded.
  bool IsRefusedSince(Instant time) const { return refusal_start_time_ <= time; }

 private:
  const RelayPlan& plan_;
  bool uses_backup_ = false;
  bool requests_backup_ = false;
  Instant refusal_start_time_ = Instant::max();
};

}  // namespace wavelength
