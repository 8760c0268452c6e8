#pragma once

#include <memory>
#include <vector>

#include "protocol/log.pb.h"

namespace wavelength {

// The result of one read of a shard's log.
struct LogPage {
  std::vector<std::shared_ptr<const pb::LogBatch>> batches;  // Consecutive.
  bool has_more = false;
};

}  // namespace wavelength
