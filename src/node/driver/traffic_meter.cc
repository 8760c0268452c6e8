#include "node/driver/traffic_meter.h"

namespace wavelength {

TrafficMeter::Flow::Flow(TrafficMeter& meter, int descriptor)
    : meter_(meter), descriptor_(descriptor) {
  const std::scoped_lock lock(meter_.mutex_);
  index_ = meter_.flows_.size();
  meter_.flows_.push_back(this);
}

TrafficMeter::Flow::~Flow() {
  const std::scoped_lock lock(meter_.mutex_);
  meter_.flows_.back()->index_ = index_;
  meter_.flows_[index_] = meter_.flows_.back();
  meter_.flows_.pop_back();
}

}  // namespace wavelength
