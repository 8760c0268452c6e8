#pragma once

#include <boost/json/object.hpp>
#include <map>
#include <string>

#include "testbed/cluster/process_table.h"

namespace wavelength {

// Measures the CPU and memory that each role uses from construction on.
class UsageMeter {
 public:
  UsageMeter();

  // `group_roles` names the role of each process group. For each role, the result has the mean
  // cores and the summed peak resident bytes of the processes that are still running.
  boost::json::object MeasureRoles(const std::map<pid_t, std::string>& group_roles) const;

 private:
  Instant start_time_ = ReadClock();
  std::map<pid_t, Duration> initial_cpu_times_;
};

}  // namespace wavelength
